"""Finding an aquifer's heads, and its water budget.

The tolerance depends on the flows and on the rounding of the heads, neither of which is known beforehand. So a rough
solve finds them, and another goes on from there.
"""

import re
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from .. import command
from ..cluster import Cluster
from ..embedded import solve
from ..errors import BadInput
from ..files import Files, temporary_files
from ..records import Certificate, Vector
from .aquifer import Aquifer, Mask
from .stresses import Stresses
from .tables import first_guess, save

SCOUTING_RTOL = 1e-4
"""Enough to see how large the flows and the heads are."""
FLOOR = 3.0
"""A residual within this factor of its own bound on rounding is as small as float64 heads allow."""
TINY = float(np.finfo(np.float64).tiny)


class Flow(NamedTuple):
    """Volumes for each unit of time, into the aquifer and out of it. Neither is negative."""

    inflow: float
    outflow: float


@dataclass(frozen=True, eq=False)
class State:
    """An aquifer in balance: a steady state, or the end of a time step."""

    heads: Vector = field(repr=False)
    """NaN where a cell is inactive."""
    dry: Mask = field(repr=False)
    """Where a head is not above the bottom of its cell."""
    failing: Mask = field(repr=False)
    """Where a cell is too dry to give all that is withdrawn from it. The budget has what it gave."""
    budget: dict[str, Flow]
    """By kind of boundary."""
    residual: float
    """A certified bound on the 2-norm of the flows that the cells fail to balance."""
    relative_residual: float
    """That over the 2-norm of the cells' outer flows, or itself if there are none."""
    certificate: Certificate = field(repr=False)
    """Of these very heads, in the nonlinear equations."""


@dataclass(frozen=True)
class Solver:
    rtol: float = 1e-8
    max_error: float | None = None
    time_limit_s: float | None = None
    cluster: Cluster | None = None
    progress: bool | None = None

    def __post_init__(self) -> None:
        if not 0 <= self.rtol < 1:
            raise BadInput(f"rtol is {self.rtol}, but must be at least 0 and less than 1")

    def settle(self, aquifer: Aquifer, stresses: Stresses, start: Vector, duration: float | None = None) -> State:
        """The steady state, or with a `duration` one implicit time step."""
        with temporary_files() as files:
            save(files.folder, aquifer, stresses, start, duration)
            try:
                return self._settle(files, aquifer, stresses, first_guess(aquifer, stresses, start))
            except BadInput as error:
                if not (named := re.search(r"cell (\d+) \(counting from 0\) (.*)", str(error))):
                    raise
                raise BadInput(f"the cell at {aquifer.name(int(named[1]))} {named[2]}") from None

    def _settle(self, files: Files, aquifer: Aquifer, stresses: Stresses, heads: Vector) -> State:
        account = _account(files, heads)
        limit = max(max(self.rtol, SCOUTING_RTOL) * account["outer_flows"], account["attainable_residual"], TINY)
        max_error = None  # It is asked for last.
        while True:
            result = (self.cluster.solve if self.cluster else solve)(
                files.folder,
                rtol=0.0,
                atol=limit,
                max_error=max_error,
                x0=heads,
                time_limit_s=self.time_limit_s,
                progress=self.progress,
            )
            # No other cell's equation reads the unknown of a fixed one, so making that exact can only lower the residual.
            heads = np.where(np.isnan(stresses.fixed_heads), result.x, stresses.fixed_heads)
            certificate = result.certificate
            account, residual = _account(files, heads), certificate.absolute_residual + certificate.rounding_bound
            enough = max(self.rtol * account["outer_flows"], FLOOR * certificate.rounding_bound, TINY)
            if residual <= enough and max_error == self.max_error:
                break
            # The next solve asks for less than is enough, since it will change the flows a little.
            limit, max_error = 0.75 * enough, self.max_error if residual <= enough else None
        dry, failing = (np.isin(np.arange(heads.size), account[cells]) for cells in ("dry_cells", "failing_cells"))
        budget = {kind: Flow(**flow) for kind, flow in account["budget"].items()}
        relative_residual = residual / (account["outer_flows"] or 1.0)
        return State(
            np.where(aquifer.active, heads, np.nan), dry, failing, budget, residual, relative_residual, certificate
        )


def _account(files: Files, heads: Vector) -> Any:
    return command.run("budget", aquifer=files.folder, heads=files.vector("heads", heads))
