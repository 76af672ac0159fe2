"""Warns where cells dry in such a way that MODFLOW may give other heads.

We never take a cell out, and wells fail as their cells dry. MODFLOW's Newton formulation does the first but not the
second. Its standard formulation takes a cell out for good, with its wells, once any iteration leaves it dry.
"""

import warnings

import numpy as np

from ..groundwater import Aquifer, State
from ..groundwater.aquifer import DOWN, Mask
from ..records import Vector


def warn_of_differences(aquifer: Aquifer, start: Vector, state: State) -> None:
    def warn(cells: Mask, what: str, consequence: str) -> None:
        if cells.any():
            where = f"{cells.sum()}, the first at {aquifer.name(int(cells.argmax()))}"
            warnings.warn(f"{what} ({where}); {consequence}", RuntimeWarning, stacklevel=4)

    warn(state.failing, "cells are too dry to give all that is pumped", "MODFLOW's wells take all or nothing")
    if aquifer.formulation == "newton":
        return
    was_dry = aquifer.active & aquifer.convertible & (start <= aquifer.bottom)
    warn(was_dry | state.dry, "cells are or were dry", "here they pass water down and can wet again, unlike in MODFLOW")
    faces, is_perched = aquifer.faces, np.zeros_like(was_dry)
    upper, lower = faces.first[faces.axis == DOWN], faces.second[faces.axis == DOWN]
    is_perched[upper[state.heads[lower] < aquifer.bottom[upper]]] = True
    is_perched &= aquifer.active & aquifer.convertible & ~state.dry
    warn(is_perched, "water is perched in cells", "MODFLOW may differ, since it dries them if an iteration overshoots")
