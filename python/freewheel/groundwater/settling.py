"""Finding an aquifer's heads. The solver certifies the nonlinear equations, so only two things are left to do here.

Cells that fall dry are taken out, and the rest solved again. And the tolerance depends on the flows and on the
rounding of the heads, neither of which is known beforehand. So a rough solve finds them, and another goes on from there.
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
"""Enough to see which cells fall dry, and how large the flows and the heads are."""
ROUNDING = 64 * float(np.finfo(np.float64).eps)
"""A cell's residual can be certified down to this much of its conductances times its heads."""
FLOOR = 3.0
"""A residual within this factor of its own bound on rounding is as small as float64 heads allow."""
TINY = float(np.finfo(np.float64).tiny)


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
    """Of these very heads, in the nonlinear equations of the cells that are wet."""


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
        _warn_of_perching(aquifer, state.heads)
        return state

    def _settle_wet(self, setting: Setting, wet: Mask, start: Vector) -> tuple[Mask, State | None]:
        """The cells that are still wet, and their state if all are."""
        aquifer, heads, equations = setting.aquifer, start, Equations(setting, wet, start)
        (system, rhs), free = equations.system(), equations.free
        thickness, scale = aquifer.top - aquifer.bottom, Balance(setting, wet, heads).exchange_norm()
        floor = float(np.linalg.norm(ROUNDING * equations.diagonal[free] * (abs(heads) + thickness)[free]))
        limit = max(max(self.rtol, SCOUTING_RTOL) * scale, floor, TINY)
        max_error = None  # It is asked for last, once no more cells fall dry.
        while True:
            result = (self.cluster.solve if self.cluster else solve)(
                system,
                rhs,
                rtol=0.0,
                atol=limit,
                max_error=max_error,
                x0=np.where(free, heads, 0.0),
                time_limit_s=self.time_limit_s,
                progress=self.progress,
            )
            heads, certificate = np.where(free, result.x, heads), result.certificate
            # Failing wells go first, since their neighbours may recover once they stop.
            failing = equations.pumped & (heads < aquifer.bottom + NEARLY_DRY * thickness)
            if (dry := failing if failing.any() else free & _has_fallen(aquifer, heads)).any():
                return wet & ~dry, None
            balance, residual = Balance(setting, wet, heads), certificate.absolute_residual + certificate.rounding_bound
            scale = balance.exchange_norm()
            enough = max(self.rtol * scale, FLOOR * certificate.rounding_bound, TINY)
            if residual <= enough and max_error == self.max_error:
                shown = np.where(wet, heads, np.nan)
                return wet, State(shown, balance.budget(), residual, residual / (scale or 1.0), certificate)
            # The next solve asks for less than is enough, since it will change the flows a little.
            limit, max_error = 0.75 * enough, self.max_error if residual <= enough else None


def _has_fallen(aquifer: Aquifer, heads: Vector) -> Mask:
    return aquifer.convertible & (heads <= aquifer.bottom + LEAST_WET * (aquifer.top - aquifer.bottom))


def _warn_of_drying(aquifer: Aquifer, dried: Mask) -> None:
    if dried.any():
        first = aquifer.name(int(dried.argmax()))
        message = f"cells went dry ({dried.sum()}, the first at {first}); they stay dry, and their wells stop"
        warnings.warn(message, RuntimeWarning, stacklevel=4)


def _warn_of_perching(aquifer: Aquifer, heads: Vector) -> None:
    """A cell that stands wet over a lower water table would be as consistent dry, and MODFLOW often ends that way."""
    upper, lower = (cells[aquifer.faces.vertical] for cells in (aquifer.faces.first, aquifer.faces.second))
    perched = upper[aquifer.convertible[upper] & ~np.isnan(heads[upper]) & (heads[lower] < aquifer.bottom[upper])]
    if perched.size:
        message = (
            f"water is perched in cells ({perched.size}, the first at {aquifer.name(int(perched.min()))}); the equations "
            "also hold with such cells dry, and MODFLOW dries them if an early iteration overshoots, so it may differ"
        )
        warnings.warn(message, RuntimeWarning, stacklevel=4)
