"""Gives a level to the cells of a steady state that nothing holds.

If their flows balance, any level solves their equations. MODFLOW leaves them near the mean of their initial heads, and the
solver at the initial head of one cell (docs/free-levels.md). So it is given a solution with that mean as initial heads.
"""

import warnings

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from ..groundwater import Aquifer, Solver, State, Stresses
from ..groundwater.aquifer import Mask
from ..groundwater.tables import first_guess
from ..records import Vector
from .linearised import BALANCE

MOST_SHIFTS, LEAST_SHIFT = 3, 1e-4
"""One shift will do for a confined island. A water table changes its shape as it moves, and a drain may keep it from rising."""


def settle(solver: Solver, aquifer: Aquifer, stresses: Stresses, start: Vector, duration: float | None) -> State:
    """As `Solver.settle`, but with each balanced island at about the mean of its heads in `start`."""
    if duration is not None:
        return solver.settle(aquifer, stresses, start, duration)
    faces, count = aquifer.faces, start.size
    is_open = aquifer.active[faces.first] & aquifer.active[faces.second] & (stresses.walls(aquifer)[1] * faces.size > 0)
    joins = sparse.csr_matrix((is_open[is_open], (faces.first[is_open], faces.second[is_open])), (count, count))
    _, groups = connected_components(joins, directed=False)

    def mean(values: Vector | Mask) -> Vector:
        return np.asarray((np.bincount(groups, values) / np.bincount(groups))[groups], np.float64)

    is_held, (gains, flows) = ~aquifer.active | ~np.isnan(stresses.fixed_heads), np.zeros((2, count))
    for kind, rows in stresses.tables.items():
        cells = rows[:, 0].astype(np.int64)
        if kind in ("rivers", "general_heads"):
            is_held[cells[rows[:, 2] > 0]] = True
        elif kind in ("wells", "recharge"):
            rates = rows[:, 1] * (aquifer.area[cells] if kind == "recharge" else 1.0)
            np.add.at(gains, cells, rates)
            np.add.at(flows, cells, abs(rates))
    is_adrift = (mean(is_held) == 0) & (abs(mean(gains)) <= BALANCE * mean(flows))

    heads = first_guess(aquifer, stresses, start)
    level, first = mean(heads), heads[np.unique(groups, return_index=True)[1]][groups]
    if (is_uneven := is_adrift & (mean(heads != first) > 0)).any():
        what = f"nothing holds the level of some cells ({aquifer.count(is_uneven)})"
        warnings.warn(f"{what}, so each group stands at about the mean of its initial heads", RuntimeWarning, 3)
    is_stirred = is_adrift & (mean(flows) > 0)
    state = solver.settle(aquifer, stresses, np.where(is_uneven & ~is_stirred, level, start))
    for _ in range(MOST_SHIFTS):
        shift = np.where(is_stirred, level - mean(state.heads), 0.0)
        if abs(shift).max() <= LEAST_SHIFT:
            break
        state = solver.settle(aquifer, stresses, state.heads + shift)
    return state
