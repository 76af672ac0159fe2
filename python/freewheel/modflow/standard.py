"""Certified heads that are MODFLOW's, for a water table under its standard formulation, or else a refusal.

Its equations have several solutions, and which it finds depends on the cells that its iterations dry on the way. So we follow
those, and then certify the solution at which they end, in the cells that are still wet (journal/following-modflow.md).
"""

import warnings
from dataclasses import replace

import numpy as np
from scipy import sparse

from .. import embedded
from ..errors import BadInput, NotCertified
from ..groundwater import Aquifer, Solver, State, Stresses
from ..groundwater.aquifer import Mask
from ..groundwater.settling import check
from ..records import Shortfall, Vector
from .drying import is_dry, wet_part
from .grid import Grid
from .linearised import Equations, wet_thickness
from .picard import Ending, Picard
from .simulation import Simulation

NEARLY_DRY = 1e-3
"""In the solver's equations, a withdrawal falls from all to nothing over this lowest part of its cell."""
CLOSURES, LEAST_GAP = 20, 1e-3
"""A solution is MODFLOW's if it is within so many times OUTER_DVCLOSE of where MODFLOW stops, or within this length."""
MOST_REFINEMENTS = 300
LINEAR_RTOLS = (1e-10, 1e-7, 1e-4)
"""Each linear solve is for a change of the heads. It is certified to the first of these that rounding allows."""
_TIGHTEN = "lower OUTER_DVCLOSE and raise OUTER_MAXIMUM, "


class Follower:
    """Gives the state at the end of one time step after another."""

    def __init__(self, simulation: Simulation, grid: Grid, solver: Solver) -> None:
        self._aquifer, self._solver = grid.aquifer, solver
        self._picard = Picard(grid, simulation.ims, simulation.continues, self._solve_linear)
        self._largest_gap = max(CLOSURES * simulation.ims.outer_dvclose, LEAST_GAP)
        self._checked: Stresses | None = None
        self.dry = np.zeros_like(grid.aquifer.active)

    def settle(self, stresses: Stresses, past: Vector, duration: float | None) -> State:
        """A dry cell's head is given as its bottom."""
        aquifer = self._aquifer
        if stresses is not self._checked:
            check(aquifer, stresses, past, duration)
            self._checked = stresses
        ending = self._picard.step(stresses, duration)
        dry = aquifer.active & ~ending.wet
        self._require_one_outcome(ending, dry)
        past = np.where(is_dry(aquifer, past), aquifer.bottom, past)
        state = self._certify(Equations(*wet_part(aquifer, stresses, ending.wet), past, duration), ending)

        # Where MODFLOW has no heads of its own to follow, any solution of its equations will do.
        is_ours = ending.wet & (ending.adrift | ending.gives_up)
        is_far = ending.wet & ~is_ours & (abs(state.heads - ending.heads) > self._largest_gap)
        self._refuse(is_far, "MODFLOW stops far from a solution", _TIGHTEN)
        self._picard.heads[is_ours] = state.heads[is_ours]
        if (dried := dry & ~self.dry).any():
            what = f"cells have gone dry ({aquifer.count(dried)}), and are taken out with their wells, as in MODFLOW"
            warnings.warn(f"{what}; which cells do depends on STRT and IMS, unless NEWTON is on", RuntimeWarning, 3)
        self.dry = dry
        wells = stresses.tables.get("wells", np.empty((0, 2)))
        lost = [(int(cell), abs(rate), 0.0) for cell, rate in wells[dry[wells[:, 0].astype(int)]].tolist() if rate]
        heads = np.where(dry, aquifer.bottom, state.heads)
        return replace(state, heads=heads, dry=dry, failing=np.zeros_like(dry), shortfall=Shortfall.of_cells(lost))

    def _require_one_outcome(self, ending: Ending, dry: Mask) -> None:
        faces, near_dry = self._aquifer.faces, dry.copy()
        near_dry[faces.first[dry[faces.second]]] = near_dry[faces.second[dry[faces.first]]] = True
        what = "cells dry where nothing holds the water's level, so MODFLOW's heads depend on its version and rounding"
        self._refuse(ending.adrift & near_dry, what)
        self._refuse(
            (dry | is_dry(self._aquifer, ending.heads)) & ending.gives_up, "cells dry, and MODFLOW does not converge"
        )

    def _certify(self, equations: Equations, ending: Ending) -> State:
        def solved(aquifer: Aquifer, stresses: Stresses, guess: Vector) -> State:
            return self._solver.settle(aquifer, stresses, guess, equations.duration, equations.past)

        def is_plain(heads: Vector) -> bool:
            return not is_dry(equations.aquifer, heads).any() and not _matched(equations, heads)

        heads = ending.heads
        if ending.gives_up or is_plain(heads):
            state = solved(equations.aquifer, equations.stresses, heads)
            if is_plain(state.heads):
                return state
        heads = self._refined(equations, heads)
        if (matched := _matched(equations, heads)) and self._solver.max_error is not None:
            raise NotCertified(
                "max_error cannot be proved, since MODFLOW's equations are not monotone where so little water is left "
                "in a cell; give rtol instead, or turn on NEWTON"
            )
        return solved(*matched or (equations.aquifer, equations.stresses), heads)

    def _refined(self, equations: Equations, heads: Vector) -> Vector:
        """Picard's steps from where MODFLOW stopped to where only rounding is left, with Aitken's relaxation."""
        aquifer, weight, last = equations.aquifer, 1.0, np.zeros(heads.size)
        enough = 1e-12 * np.max((aquifer.top - aquifer.bottom + abs(heads))[aquifer.active], initial=0)
        for _ in range(MOST_REFINEMENTS):
            self._refuse(is_dry(aquifer, heads), "MODFLOW stops while cells are still drying", _TIGHTEN)
            change = equations.at(heads).change(self._solve_linear)[0]
            self._refuse(np.isinf(change), "MODFLOW stops while cells are still drying", _TIGHTEN)
            if abs(change).max() <= enough:
                break
            if last.any() and (turn := change - last).any():
                weight = float(np.clip(-weight * (last @ turn) / (turn @ turn), 0.1, 2.0))
            heads, last = heads + weight * change, change
        self._refuse(abs(change) > enough, "MODFLOW stops where its iterations do not settle", _TIGHTEN)
        return heads

    def _solve_linear(self, matrix: sparse.csr_matrix, gains: Vector) -> Vector:
        """A system that is too small to gain from a cluster is solved here."""
        cluster, time_limit_s = self._solver.cluster, self._solver.time_limit_s
        solve = cluster.solve if cluster and matrix.nnz > embedded.MOST_ENTRIES_IN_PROCESS else embedded.solve
        for rtol in LINEAR_RTOLS:
            try:
                return solve(matrix, gains, rtol=rtol, time_limit_s=time_limit_s, progress=False).x
            except NotCertified as error:
                failure = error
        raise failure

    def _refuse(self, cells: Mask, what: str, cure: str = "") -> None:
        if cells.any():
            raise BadInput(
                f"{what} ({self._aquifer.count(cells)}). To solve this model, {cure}run it in MODFLOW itself with "
                "`freewheel modflow` or `freewheel.modflow.run`, or put NEWTON in its name file"
            )


def _matched(equations: Equations, heads: Vector) -> tuple[Aquifer, Stresses] | None:
    """The model in which the solver's flows at these heads are MODFLOW's, if that is not the given one.

    The solver caps a face's flow at its peak, and fails a well in a cell that is nearly dry. MODFLOW does neither. So such a
    face is narrowed, and such a well asks for more.
    """
    aquifer, tables, size = equations.aquifer, dict(equations.stresses.tables), equations.aquifer.faces.size.copy()
    factors = _part_of_peak_flow(equations, heads) * _gain_across_gaps(equations, heads)
    size[equations.faces.numbers] *= factors
    differs = (abs(factors - 1) > 1e-9).any()
    for kind in (kind for kind in tables if kind in ("wells", "recharge")):
        cells, rates = tables[kind][:, 0].astype(np.int64), tables[kind][:, 1]
        part = wet_thickness(aquifer, cells, heads[cells]) / (NEARLY_DRY * (aquifer.top - aquifer.bottom)[cells])
        differs |= (fails := (rates < 0) & (part < 1)).any()
        tables[kind] = np.column_stack([cells, np.where(fails, rates / part, rates)])
    if not differs:
        return None
    return replace(aquifer, faces=replace(aquifer.faces, size=size)), replace(equations.stresses, tables=tables)


def _gain_across_gaps(equations: Equations, heads: Vector) -> Vector:
    """Under PERCHED the solver lets water fall freely to any head under the upper cell. MODFLOW waits for the lower cell's top."""
    aquifer, faces = equations.aquifer, equations.faces
    upper, lower, lip = heads[faces.first], heads[faces.second], aquifer.bottom[faces.first]
    is_in_gap = (
        faces.is_vertical & aquifer.convertible[faces.second] & (aquifer.top[faces.second] <= lower) & (lower < lip)
    )
    can_match = is_in_gap & ((upper - lower) * (upper - lip) > 0) & (aquifer.formulation == "perched")
    return np.asarray(np.divide(upper - lower, upper - lip, out=np.ones(lip.size), where=can_match))


def _part_of_peak_flow(equations: Equations, heads: Vector) -> Vector:
    """For each open face, its flow over the most that it would pass if the lower of its two heads rose."""
    faces = equations.faces
    first, second = heads[faces.first], heads[faces.second]
    lower = np.where(first > second, faces.second, faces.first)
    # A rise can thicken the water by more than it lessens the drop only if the drop exceeds that thickness.
    is_steep = abs(first - second) > wet_thickness(equations.aquifer, lower, heads[lower])
    at = np.flatnonzero(is_steep & ~faces.is_vertical & (equations.free[faces.first] | equations.free[faces.second]))
    first, second = first[at], second[at]

    def flow(level: Vector) -> Vector:
        one, other = np.maximum(first, level), np.maximum(second, level)
        return faces.conductance(one, other, at) * abs(one - other)

    low, high = np.minimum(first, second), np.maximum(first, second)
    present, parts = flow(low), np.ones(lower.size)
    for _ in range(80 if at.size else 0):
        third = (high - low) / 3
        rises = flow(low + third) < flow(high - third)
        low, high = low + third * rises, high - third * ~rises
    parts[at] = present / flow(low)
    return parts
