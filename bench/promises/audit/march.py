"""The heads of every step of a transient aquifer, by the equations of equations.py."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .equations import make

Heads = NDArray[np.float64]
LAST_CHANGE = 1e-9
"""In metres. Those who compare with these heads allow 1e-5, so doubles will do."""


def march(recipe: dict[str, Any], start: Heads | None = None) -> list[Heads]:
    """Factors only steer the search, so a step takes those of the last one of its length for as long as they serve."""
    model, factors, found = make(recipe), {}, []
    past = model.initial * model.active.ravel() if start is None else start
    for step, duration in enumerate(model.durations):
        system = model.asked({"time_step": step, "past": 0, "start": 0}, [past])
        system.precision = float
        x, size, rate = past, np.inf, 0.0
        for _ in range(80):
            if duration not in factors or rate > 1 / 3:
                factors[duration] = system.factors(x)
            change = factors[duration].solve(system.residual(x))
            x, rate, size = x + change, abs(change).max() / size, abs(change).max()
            if size < LAST_CHANGE:
                break
        else:
            raise ArithmeticError(f"the judge's own heads of step {step} of {recipe} still move by {size:.1e}")
        found.append(past := x)
    return found
