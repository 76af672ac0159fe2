"""Where MODFLOW parts from its own equations though no cell is dry. We follow its later versions."""

import warnings

import numpy as np

from ..groundwater import Aquifer, State
from ..groundwater.aquifer import DOWN, Cells
from .grid import Grid


def check_barriers(grid: Grid, cells: Cells) -> None:
    """Without NEWTON, HFB knows only the types 0 and 1. Later versions first turn a negative type into 1."""
    if grid.aquifer.formulation == "newton":
        return
    types, cure = grid.icelltype[cells], "make it 1"
    grid.aquifer.require(types <= 1, f"has a barrier and an ICELLTYPE above 1, which MODFLOW misreads; {cure}", cells)
    if (negative := cells[types < 0]).size:
        what = f"a barrier is beside a negative ICELLTYPE (the first at {grid.name(int(negative[0]))})"
        warnings.warn(f"{what}; older versions of MODFLOW may ignore it, so {cure}", RuntimeWarning, stacklevel=5)


def refuse_doubled_barriers(grid: Grid, one: Cells, other: Cells) -> None:
    """For a PERIOD block that another follows. MODFLOW then leaves on each face all but the last barrier that it has folded
    into the conductance, as it does under NEWTON or between confined cells."""
    is_folded = (grid.icelltype[one] == 0) & (grid.icelltype[other] == 0) | (grid.aquifer.formulation == "newton")
    faces, counts = np.unique(np.sort([one[is_folded], other[is_folded]], axis=0), axis=1, return_counts=True)
    what = "has two barriers on one face before a later PERIOD block of HFB, which MODFLOW misreads"
    grid.aquifer.require(counts == 1, f"{what}; give one, whose 1 / HYDCHR is the sum of theirs", faces[0])


def warn_of_confined_cells(aquifer: Aquifer, state: State) -> None:
    """Under NEWTON, older versions let a confined cell feed a convertible one only through the part below its head."""
    if aquifer.formulation != "newton":
        return
    faces, heads = aquifer.faces, state.heads
    is_low, differs = aquifer.active & ~aquifer.convertible & (heads < aquifer.top), np.zeros_like(aquifer.active)
    for one, other in (faces.first, faces.second), (faces.second, faces.first):
        feeds = (faces.axis != DOWN) & aquifer.active[other] & aquifer.convertible[other] & (heads[one] > heads[other])
        differs[one[feeds & is_low[one]]] = True
    if differs.any():
        what = f"confined cells with heads below their tops feed convertible ones ({aquifer.count(differs)})"
        warnings.warn(f"{what}; older versions of MODFLOW give other heads", RuntimeWarning, stacklevel=3)
