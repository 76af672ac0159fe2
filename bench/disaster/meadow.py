"""A confined aquifer with a river, whose heads, flows and derivatives SciPy finds by itself."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from scipy import sparse
from scipy.sparse.linalg import spsolve

Values = NDArray[np.float64]

SIDE, WIDTH, THICKNESS, STORAGE, INITIAL_HEAD = 48, 100.0, 50.0, 1e-4, 25.0
CENTRES = WIDTH * (np.arange(SIDE) + 0.5)
IS_RIVER = np.broadcast_to(np.arange(SIDE) == 3, (SIDE, SIDE))
ROW, COLUMN = 30, 35
"""Where the head is observed."""


@dataclass(frozen=True)
class Meadow:
    k: float = 20.0
    stage: float = 20.0
    bed: float = 200.0
    rain: float = 5e-4

    def dataset(self) -> xr.Dataset:
        along_the_river = {"river_stage": self.stage, "river_conductance": self.bed, "river_bottom": 1.0}
        variables: dict[str, Any] = {"top": THICKNESS, "bottom": 0.0, "k": self.k}
        variables |= {name: (("y", "x"), np.where(IS_RIVER, it, np.nan)) for name, it in along_the_river.items()}
        variables["recharge"] = ("y", "x"), np.full((SIDE, SIDE), self.rain)
        return xr.Dataset(variables, {"layer": [1], "y": CENTRES, "x": CENTRES})

    def heads(self, a_day_after: Values | None = None) -> Values:
        inflows = self.rain * WIDTH**2 + self.bed * self.stage * IS_RIVER
        if a_day_after is None:
            return self._solve(inflows)
        held = STORAGE * THICKNESS * WIDTH**2
        return self._solve(inflows + held * a_day_after, held)

    def observed(self) -> list[float]:
        """The head, and what the river gives."""
        heads = self.heads()
        return [heads[ROW, COLUMN], self.bed * (self.stage - heads[IS_RIVER]).sum()]

    def head_by_recharge(self) -> Values:
        source = np.zeros((SIDE, SIDE))
        source[ROW, COLUMN] = WIDTH**2
        return self._solve(source)

    def _solve(self, inflows: Values, held: float = 0.0) -> Values:
        step = sparse.csr_array(np.diff(np.eye(SIDE), axis=0))
        flows = self.k * THICKNESS * sparse.kronsum(step.T @ step, step.T @ step)
        matrix = flows + sparse.diags_array(held + self.bed * IS_RIVER.ravel())
        return np.asarray(spsolve(matrix.tocsc(), inflows.ravel())).reshape(SIDE, SIDE)


def through(days: list[Meadow]) -> xr.Dataset:
    """A simulation with a time for each, of which only the stages and the rain may differ."""
    varying = ["river_stage", "recharge"]
    model = xr.concat([day.dataset() for day in days], "time", data_vars=varying, compat="equals")
    return model.assign(initial_head=INITIAL_HEAD, specific_storage=STORAGE, time=1.0 + np.arange(len(days)))
