"""The heads of every step of a transient aquifer, by the equations of equations.py."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .equations import make

Heads = NDArray[np.float64]
LAST_CHANGE = 1e-8
"""In metres. Those who compare with these heads allow 1e-5, so doubles will do."""


def march(recipe: dict[str, Any], start: Heads | None = None) -> list[Heads]:
    """Factors only steer the search, so a step takes those of the last one of its length for as long as they serve."""
    model, factors, found = make(recipe), {}, []
    past = model.initial * model.active.ravel() if start is None else start
    confined = None if model.convertible.any() else model.conductances(past)
    for step, duration in enumerate(model.durations):
        system = model.asked({"time_step": step, "past": 0, "start": 0}, [past])
        system.precision = float
        if confined is not None:
            system.conductances = lambda _: confined
        x, size, rate = past, np.inf, 0.0
        tries: list[tuple[Heads, Heads]] = []
        for _ in range(80):
            if duration not in factors or rate > 1 / 2:
                factors[duration], tries = system.factors(x), []
            change = factors[duration].solve(system.residual(x))
            rate, size = abs(change).max() / size, abs(change).max()
            if size < LAST_CHANGE:
                break
            x = _mixed(tries := [*tries[-3:], (x + change, change)])
        else:
            raise ArithmeticError(f"the judge's own heads of step {step} of {recipe} still move by {size:.1e}")
        found.append(past := x + change)
    return found


def _mixed(tries: list[tuple[Heads, Heads]]) -> Heads:
    """Anderson's acceleration, of the latest heads and the changes that led to them."""
    heads, changes = map(np.array, zip(*tries, strict=True))
    turns = np.diff(changes, axis=0)
    weights = np.linalg.lstsq(turns @ turns.T, turns @ changes[-1])[0] if len(turns) else np.zeros(0)
    return np.asarray(heads[-1] - weights @ np.diff(heads, axis=0))
