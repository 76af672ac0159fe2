"""What the IMS file says of MODFLOW's outer iterations. They decide which cells dry."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from ..groundwater.aquifer import Mask
from ..records import Vector
from . import lists
from .text import Block, Folder, Line


@dataclass(frozen=True)
class Settings:
    """The fields are MODFLOW's keywords, and the defaults are those of `COMPLEXITY SIMPLE`."""

    outer_dvclose: float = 1e-3
    outer_maximum: int = 25
    under_relaxation: str = "none"
    under_relaxation_theta: float = 1.0
    under_relaxation_kappa: float = 0.0
    under_relaxation_gamma: float = 1.0
    under_relaxation_momentum: float = 0.0
    backtracking_number: int = 0
    backtracking_tolerance: float = 0.0
    backtracking_reduction_factor: float = 0.0
    backtracking_residual_limit: float = 0.0


COMPLEXITIES = {
    "simple": Settings(),
    "moderate": Settings(1e-2, 50, "dbd", 0.9, 1e-4, 0.0),
    "complex": Settings(1e-1, 100, "dbd", 0.8, 1e-4, 0.0, 0.0, 20, 1.05, 0.1, 2e-3),
}


def read(blocks: list[Block], folder: Folder) -> Settings:
    settings, given = Settings(), dict[str, Any]()
    for line in (line for block in blocks if block.name != "linear" for line in lists.lines(block, folder)):
        name = line.keyword.replace("outer_hclose", "outer_dvclose")
        if name == "complexity":
            settings = COMPLEXITIES[_choice(line, *COMPLEXITIES)]
        elif name == "under_relaxation":
            given[name] = _choice(line, "none", "simple", "cooley", "dbd")
        elif name in vars(settings):
            number = line.integer if isinstance(vars(settings)[name], int) else line.real
            given[name] = number(line.word(1, "its value"))
    return replace(settings, **given)


def _choice(line: Line, *choices: str) -> str:
    if (word := line.word(1, "its value").lower()) not in choices:
        raise line.refusal(f"{line.keyword.upper()} must be one of {', '.join(choices).upper()}")
    return word


class UnderRelaxation:
    """Shortens the change that each outer iteration makes. As in MODFLOW, a dry cell's weight outlasts the time step."""

    def __init__(self, settings: Settings, cells: int) -> None:
        self._settings = settings
        self._weights, self._last, self._mean = np.zeros((3, cells))
        self._factor, self._mean_largest = 1.0, 0.0

    def shorten(self, change: Vector, free: Mask, iteration: int) -> Vector:
        """Iterations count from 1."""
        match self._settings.under_relaxation:
            case "simple":
                return self._settings.under_relaxation_gamma * change
            case "cooley":
                return min(self._cooley(float(change[abs(change).argmax()]), iteration), 1.0) * change
            case "dbd":
                return self._delta_bar_delta(change, free, iteration)
        return change

    def _cooley(self, largest: float, iteration: int) -> float:
        if iteration == 1 or self._mean_largest == 0:
            self._factor, self._mean_largest = 1.0, largest
        else:
            ratio, gamma = largest / (self._mean_largest * self._factor), self._settings.under_relaxation_gamma
            self._factor = 0.5 / abs(ratio) if ratio < -1 else (3 + ratio) / (3 + abs(ratio))
            self._mean_largest = (1 - gamma) * largest + gamma * self._mean_largest
        return self._factor

    def _delta_bar_delta(self, change: Vector, free: Mask, iteration: int) -> Vector:
        settings, weights, mean = self._settings, np.ones(change.size), change
        if iteration > 1:
            theta, gamma = max(settings.under_relaxation_theta, 1e-3), settings.under_relaxation_gamma
            has_turned = self._last * change < 0
            weights[:] = np.where(has_turned, theta * self._weights, self._weights + settings.under_relaxation_kappa)
            mean = (1 - gamma) * change + gamma * self._mean
        self._weights[free], self._last[free], self._mean[free] = weights[free].clip(max=1), change[free], mean[free]
        momentum = settings.under_relaxation_momentum if iteration > 4 else 0.0
        return np.where(free, self._weights * change + momentum * self._mean, 0.0)
