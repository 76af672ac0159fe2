"""The outer loop. The solver takes linear systems only, and water tables, drains and rivers are not linear.

So each iteration freezes the conductances and switches at the present heads, and has the solver find a correction
(Picard iteration, as in MODFLOW). Only these linear solves are certified. The loop ends on the residual of the
nonlinear equations, which is recomputed here, in float64, at the heads that are returned.
"""

import warnings
from dataclasses import dataclass, field

import numpy as np

from ..cluster import Cluster
from ..embedded import solve
from ..errors import BadInput, NotCertified
from ..progress import Descent
from ..records import Certificate, Vector
from .aquifer import Aquifer, Mask
from .balance import Balance, Flow, Past
from .stresses import Stresses

CORRECTION_RTOL = 1e-6
"""Each correction is found afresh from a true residual, so none needs digits that rounding might deny it."""


@dataclass(frozen=True, eq=False)
class State:
    """An aquifer in balance: a steady state, or the end of a time step."""

    heads: Vector = field(repr=False)
    """NaN where a cell is inactive or dry."""
    budget: dict[str, Flow]
    """By kind of boundary."""
    residual: float
    """The 2-norm of the flows that the cells fail to balance at these heads. It is recomputed, not certified."""
    relative_residual: float
    """That over the 2-norm of the flows through boundaries and from storage, or itself if there are none."""
    head_change: float
    """The largest change of a head in the last iteration."""
    certificates: list[Certificate] = field(repr=False)
    """One for each iteration's linear solve."""


@dataclass(frozen=True)
class Picard:
    rtol: float
    max_iterations: int
    cluster: Cluster | None
    progress: bool | None

    def __post_init__(self) -> None:
        if not 0 <= self.rtol < 1:
            raise BadInput(f"rtol is {self.rtol}, but must be at least 0 and less than 1")

    def settle(self, aquifer: Aquifer, stresses: Stresses, start: Vector, duration: float | None = None) -> State:
        """The steady state, or with a `duration` one implicit time step. Cells where `start` is NaN stay dry."""
        stresses.check(aquifer)
        walls = stresses.walls(aquifer)
        heads = np.where(np.isnan(stresses.fixed_heads), start, stresses.fixed_heads)
        wet = was_wet = aquifer.active & ~np.isnan(heads)
        heads = first_heads = np.where(wet, heads, 0.0)
        past = None if duration is None else Past(aquifer.stored(heads)[0], duration)
        certificates: list[Certificate] = []
        change = 0.0
        with Descent(self.progress, self.rtol) as descent:
            while True:
                wet = wet & ~(aquifer.convertible & (heads <= aquifer.bottom))
                balance = Balance(aquifer, stresses, walls, past, wet, heads)
                residual, scale = float(np.linalg.norm(balance.residual)), balance.exchange_norm()
                relative = residual / (scale or 1.0)
                descent.show(f"iteration {len(certificates)}, imbalance", relative)
                # Heads in float64 can do no better than this, however little water flows.
                rounding = np.linalg.norm(balance.diagonal() * np.spacing(np.maximum(abs(heads), abs(first_heads))))
                if residual <= (limit := max(self.rtol * scale, float(rounding))):
                    break
                if len(certificates) >= self.max_iterations:
                    worst = aquifer.name(int(abs(balance.residual).argmax()))
                    raise NotCertified(
                        f"the heads have not settled in {self.max_iterations} iterations: the last moved one by "
                        f"{change:.1e}, and the relative residual is {relative:.1e}, worst at {worst}"
                    )
                correction = (self.cluster.solve if self.cluster else solve)(
                    balance.matrix(), balance.residual, rtol=CORRECTION_RTOL, atol=limit / 2, progress=False
                )
                # An identity row's answer is 0 only to within the tolerance, and a fixed head must stay exact.
                step = np.where(wet & np.isnan(stresses.fixed_heads), correction.x, 0.0)
                heads, change = heads + step, float(abs(step).max())
                certificates.append(correction.certificate)
        _warn_of_drying(aquifer, was_wet & ~wet)
        return State(np.where(wet, heads, np.nan), balance.budget(), residual, relative, change, certificates)


def _warn_of_drying(aquifer: Aquifer, dried: Mask) -> None:
    if dried.any():
        first = aquifer.name(int(dried.argmax()))
        message = f"cells went dry ({dried.sum()}, the first at {first}); they stay dry, and their wells stop"
        warnings.warn(message, RuntimeWarning, stacklevel=4)
