"""Finding an aquifer's heads. The solver certifies the nonlinear equations, so only two things are left to do here.

Cells that fall dry are taken out, and the rest solved again. And since the tolerance is relative to flows that are not
known beforehand, a solve whose flows turn out smaller than expected is carried further.
"""

import warnings
from dataclasses import dataclass, field

import numpy as np

from ..cluster import Cluster
from ..embedded import solve
from ..errors import BadInput
from ..records import Certificate, Vector
from .aquifer import Aquifer, Mask
from .balance import Balance, Flow, Past, Setting
from .equations import LEAST_WET, NEARLY_DRY, Equations
from .stresses import Stresses

SCOUTING_RTOL = 1e-4
"""Enough to see which cells fall dry. More would be wasted if any does."""
ROUNDING = 64 * float(np.finfo(np.float64).eps)
"""A cell's residual can always be certified down to this much of its conductances times its heads."""


@dataclass(frozen=True, eq=False)
class State:
    """An aquifer in balance: a steady state, or the end of a time step."""

    heads: Vector = field(repr=False)
    """NaN where a cell is inactive or dry."""
    budget: dict[str, Flow]
    """By kind of boundary."""
    residual: float
    """A certified bound on the 2-norm of the flows that the cells fail to balance."""
    relative_residual: float
    """That over the 2-norm of the flows through boundaries and from storage, or itself if there are none."""
    certificate: Certificate = field(repr=False)
    """Of the nonlinear equations of the cells that are wet."""


@dataclass(frozen=True)
class Solver:
    rtol: float
    max_error: float | None
    time_limit_s: float | None
    cluster: Cluster | None
    progress: bool | None

    def __post_init__(self) -> None:
        if not 0 <= self.rtol < 1:
            raise BadInput(f"rtol is {self.rtol}, but must be at least 0 and less than 1")

    def settle(self, aquifer: Aquifer, stresses: Stresses, start: Vector, duration: float | None = None) -> State:
        """The steady state, or with a `duration` one implicit time step. Cells where `start` is NaN stay dry."""
        stresses.check(aquifer)
        heads = np.where(np.isnan(stresses.fixed_heads), start, stresses.fixed_heads)
        was_wet = aquifer.active & ~np.isnan(heads)
        heads = np.where(was_wet, heads, 0.0)
        setting = Setting(
            aquifer, stresses, stresses.walls(aquifer), None if duration is None else Past(heads, duration)
        )
        wet, state = was_wet & ~_has_fallen(aquifer, heads), None
        while state is None:
            wet, state = self._settle_wet(setting, wet, heads)
        _warn_of_drying(aquifer, was_wet & ~wet)
        return state

    def _settle_wet(self, setting: Setting, wet: Mask, start: Vector) -> tuple[Mask, State | None]:
        """The cells that are still wet, and their state if all are."""
        aquifer, heads, equations = setting.aquifer, start, Equations(setting, wet, start)
        (system, rhs), free, datum = equations.system(), equations.free, equations.datum
        thickness, scale = aquifer.top - aquifer.bottom, Balance(setting, wet, heads).exchange_norm()

        def limit(rtol: float) -> float:
            rounding = ROUNDING * equations.diagonal[free] * (abs(heads - datum) + thickness)[free]
            return max(rtol * scale, float(np.linalg.norm(rounding)), float(np.finfo(np.float64).tiny))

        rtol = max(self.rtol, SCOUTING_RTOL) if aquifer.convertible[free].any() else self.rtol
        max_error = None  # It is asked for last, once no more cells fall dry.
        while True:
            result = (self.cluster.solve if self.cluster else solve)(
                system,
                rhs,
                rtol=0.0,
                atol=limit(rtol) / 2,
                max_error=max_error,
                x0=np.where(free, heads - datum, 0.0),
                time_limit_s=self.time_limit_s,
                progress=self.progress,
            )
            heads, rtol, certificate = np.where(free, result.x + datum, heads), self.rtol, result.certificate
            # Failing wells go first, since their neighbours may recover once they stop.
            failing = equations.pumped & (heads < aquifer.bottom + NEARLY_DRY * thickness)
            if (dry := failing if failing.any() else free & _has_fallen(aquifer, heads)).any():
                return wet & ~dry, None
            balance, residual = Balance(setting, wet, heads), certificate.absolute_residual + certificate.rounding_bound
            scale = balance.exchange_norm()
            if residual <= limit(rtol) and max_error != self.max_error:
                max_error = self.max_error
            elif residual <= limit(rtol):
                shown = np.where(wet, heads, np.nan)
                return wet, State(shown, balance.budget(), residual, residual / (scale or 1.0), certificate)


def _has_fallen(aquifer: Aquifer, heads: Vector) -> Mask:
    return aquifer.convertible & (heads <= aquifer.bottom + LEAST_WET * (aquifer.top - aquifer.bottom))


def _warn_of_drying(aquifer: Aquifer, dried: Mask) -> None:
    if dried.any():
        first = aquifer.name(int(dried.argmax()))
        message = f"cells went dry ({dried.sum()}, the first at {first}); they stay dry, and their wells stop"
        warnings.warn(message, RuntimeWarning, stacklevel=4)
