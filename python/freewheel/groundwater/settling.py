"""Finding an aquifer's heads, and its water budget."""

import contextlib
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from .. import command
from ..cluster import Cluster
from ..embedded import solve
from ..errors import BadInput
from ..files import temporary_files
from ..records import Certificate, Shortfall, Vector
from .aquifer import Aquifer, Mask
from .stresses import Stresses
from .tables import first_guess, save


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
    shortfall: Shortfall = field(repr=False)
    """The wells that got less than they asked for. Each one's `unknown` is its place in `heads.flat`."""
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
    rtol: float | None = None
    max_error: float | None = None
    time_limit_s: float | None = None
    cluster: Cluster | None = None
    progress: bool | None = None

    def settle(
        self,
        aquifer: Aquifer,
        stresses: Stresses,
        start: Vector,
        duration: float | None = None,
        past: Vector | None = None,
    ) -> State:
        """The steady state, or with a `duration` one implicit time step, from the `past` heads or else from `start`."""
        with temporary_files() as files, _naming_cells(aquifer):
            save(files.folder, aquifer, stresses, start, duration, past)
            result = (self.cluster.solve if self.cluster else solve)(
                files.folder,
                rtol=self.rtol,
                max_error=self.max_error,
                x0=first_guess(aquifer, stresses, start),
                time_limit_s=self.time_limit_s,
                progress=self.progress,
            )
            # No other cell's equation reads the unknown of a fixed one, so making that exact can only lower the residual.
            heads = np.where(np.isnan(stresses.fixed_heads), result.x, stresses.fixed_heads)
            account = command.run("budget", aquifer=files.folder, heads=files.vector("heads", heads))
        # The assembler has fixed these too.
        heads[account["resting_cells"]] = np.where(np.isfinite(start), start, aquifer.top)[account["resting_cells"]]
        certificate, cells = result.certificate, np.arange(heads.size)
        residual = certificate.absolute_residual + certificate.rounding_bound
        return State(
            heads=np.where(aquifer.active, heads, np.nan),
            dry=np.isin(cells, account["dry_cells"]),
            failing=np.isin(cells, account["failing_cells"]),
            shortfall=Shortfall.of_cells([(it["unknown"], it["asked"], it["got"]) for it in account["short_wells"]]),
            budget={kind: Flow(**flow) for kind, flow in account["budget"].items()},
            residual=residual,
            relative_residual=residual / (certificate.outer_flows or 1.0),
            certificate=certificate,
        )


def check(aquifer: Aquifer, stresses: Stresses, start: Vector, duration: float | None) -> None:
    """Raises what the assembler has against a model, and solves nothing."""
    with temporary_files() as files, _naming_cells(aquifer):
        save(files.folder, aquifer, stresses, start, duration)
        command.run("budget", aquifer=files.folder, heads=files.vector("heads", first_guess(aquifer, stresses, start)))


@contextlib.contextmanager
def _naming_cells(aquifer: Aquifer) -> Iterator[None]:
    """The assembler knows a cell only by its number."""
    try:
        yield
    except BadInput as error:
        if not (flaw := re.search(r"cell (\d+) \(counting from 0\) (.*)", str(error))):
            raise
        raise BadInput(f"the cell at {aquifer.name(int(flaw[1]))} {flaw[2]}") from None
