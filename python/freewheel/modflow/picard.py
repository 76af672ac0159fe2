"""MODFLOW's outer iterations under its standard formulation, step for step, but with accurate linear solves."""

from typing import NamedTuple

import numpy as np

from ..groundwater import Stresses
from ..groundwater.aquifer import Mask
from ..records import Vector
from .drying import DRY_HEAD, Wetness, wet_part
from .grid import Grid
from .ims import Settings, UnderRelaxation
from .linearised import Equations, Linearised, LinearSolve

PATIENCE = 200
"""Where MODFLOW would give up at a smaller OUTER_MAXIMUM, we go on as it would with this one."""


class Ending(NamedTuple):
    """Where MODFLOW ends a time step."""

    heads: Vector
    wet: Mask
    adrift: Mask
    """The cells for which some linear system had no one solution, so that their heads may not be MODFLOW's."""
    gives_up: bool


class Picard:
    """Takes one time step after another from STRT. Under `continues`, MODFLOW goes on from a step that did not converge."""

    def __init__(self, grid: Grid, settings: Settings, continues: bool, solve: LinearSolve) -> None:
        self._aquifer, self._settings, self._continues, self._solve = grid.aquifer, settings, continues, solve
        self._wetness = Wetness(grid.aquifer, grid.rewetting())
        self._relaxation = UnderRelaxation(settings, grid.start.size)
        self.heads = np.where(grid.aquifer.active, grid.start, 0.0)
        self._wetness.update(self.heads, 0)

    def step(self, stresses: Stresses, duration: float | None) -> Ending:
        settings, wetness, heads = self._settings, self._wetness, self.heads
        wetness.fix(heads, stresses.fixed_heads)
        past = np.where(wetness.dry, self._aquifer.bottom, heads)
        equations: Equations | None = None

        def formulate(iteration: int) -> Linearised:
            nonlocal equations
            wetness.update(heads, iteration)
            if equations is None or not np.array_equal(equations.aquifer.active, wetness.wet):
                equations = Equations(*wet_part(self._aquifer, stresses, wetness.wet), past, duration)
            return equations.at(heads)

        def backtrack(iteration: int, before: Vector, allowed: float) -> float:
            """Shortens the last change while the residual is more than `allowed`. The cells that it dried stay dry."""
            residual = float(np.linalg.norm((system := formulate(iteration)).gains))
            for _ in range(settings.backtracking_number if iteration > 1 and residual > allowed else 0):
                shorter = settings.backtracking_reduction_factor * (heads - before)[system.free]
                if abs(shorter).max(initial=0) < settings.outer_dvclose:
                    break
                heads[system.free] = before[system.free] + shorter
                residual = float(np.linalg.norm((system := formulate(iteration)).gains))
                if residual < max(allowed, settings.backtracking_residual_limit):
                    break
            return residual

        before, residual, adrift = heads.copy(), 0.0, np.zeros_like(wetness.wet)
        for iteration in range(1, 1 + max(settings.outer_maximum, 0 if self._continues else PATIENCE)):
            if settings.backtracking_number > 0:
                residual = backtrack(iteration, before, residual * settings.backtracking_tolerance)
            system, before = formulate(iteration), heads.copy()
            change, has_no_level = system.change(self._solve)
            change, adrift = change.clip(DRY_HEAD), adrift | has_no_level
            if abs(change).max() <= settings.outer_dvclose:
                heads += change
                return Ending(heads.copy(), wetness.wet.copy(), adrift, gives_up=False)
            heads += self._relaxation.shorten(change, system.free, iteration)
        return Ending(heads.copy(), wetness.wet.copy(), adrift, gives_up=not self._continues)
