"""Which cells are wet under MODFLOW's standard formulation.

It takes a cell out, with its wells and boundaries, as soon as any iteration leaves it dry. Only `REWET` brings it back.
"""

import heapq
from dataclasses import dataclass, replace

import numpy as np
from scipy import sparse

from ..groundwater import Aquifer, Stresses
from ..groundwater.aquifer import DOWN, Cells, Mask
from ..records import Vector

DRY_HEAD = -1e30
"""What MODFLOW holds, and writes, as the head of a cell that it has taken out."""


@dataclass(frozen=True)
class Rewetting:
    """The values of `REWET` and `WETDRY` in NPF."""

    wetfct: float
    iwetit: int
    ihdwet: int
    wetdry: Vector
    numbers: Cells
    """Each cell's place in MODFLOW's order."""


class Wetness:
    """The cells that MODFLOW has in its equations. Its methods change the heads that they are given."""

    def __init__(self, aquifer: Aquifer, rewetting: Rewetting | None) -> None:
        self._aquifer, self._rewetting, self.wet = aquifer, rewetting, aquifer.active.copy()
        self.fixed = np.zeros_like(self.wet)
        if rewetting:
            faces, count = aquifer.faces, self.wet.size
            one_way = sparse.csr_matrix(
                (np.where(faces.axis == DOWN, 1, -1), (faces.first, faces.second)), (count,) * 2
            )
            self._neighbours = one_way + one_way.T
            """Positive for a cell above or beneath, and negative for one at the side."""

    @property
    def dry(self) -> Mask:
        return self._aquifer.active & ~self.wet

    def update(self, heads: Vector, iteration: int) -> None:
        if self._rewetting and iteration % self._rewetting.iwetit == 0:
            self._rewet(heads, self._rewetting)
        dried = self.wet & is_dry(self._aquifer, heads)
        self.wet[dried], heads[dried] = False, DRY_HEAD

    def _rewet(self, heads: Vector, rule: Rewetting) -> None:
        """MODFLOW goes through the cells in order, and one that has just been wetted can wet a later one."""
        bottom, neighbours = self._aquifer.bottom, self._neighbours
        threshold, may_wet = bottom + abs(rule.wetdry), self.dry & (rule.wetdry != 0)
        cells, others = neighbours.nonzero()
        likely = np.unique(cells[may_wet[cells] & self.wet[others] & (heads[others] >= threshold[cells])])
        waiting = sorted(zip(rule.numbers[likely], likely, strict=True))
        while waiting:
            number, cell = heapq.heappop(waiting)
            row = slice(*neighbours.indptr[cell : cell + 2])
            beside, counts = neighbours.indices[row], (neighbours.data[row] > 0) | (rule.wetdry[cell] > 0)
            givers = beside[counts & self.wet[beside] & ~self.fixed[beside] & (heads[beside] >= threshold[cell])]
            if self.wet[cell] or not givers.size:
                continue
            level = threshold[cell] if rule.ihdwet else heads[givers[rule.numbers[givers].argmin()]]
            self.wet[cell], heads[cell] = True, bottom[cell] + rule.wetfct * (level - bottom[cell])
            for later in beside[may_wet[beside] & (rule.numbers[beside] > number)]:
                heapq.heappush(waiting, (rule.numbers[later], later))

    def fix(self, heads: Vector, fixed_heads: Vector) -> None:
        """A fixed head brings even a dry cell back."""
        self.fixed = ~np.isnan(fixed_heads)
        self.wet[self.fixed], heads[self.fixed] = True, fixed_heads[self.fixed]


def is_dry(aquifer: Aquifer, heads: Vector) -> Mask:
    return aquifer.active & aquifer.convertible & (heads <= aquifer.bottom)


def wet_part(aquifer: Aquifer, stresses: Stresses, wet: Mask) -> tuple[Aquifer, Stresses]:
    """The model without its dry cells. Their stresses are lost, but for those that pass down to a wet cell."""
    if np.array_equal(wet, aquifer.active):
        return aquifer, stresses
    kept, beneath = Stresses(stresses.fixed_heads, barriers=stresses.barriers), highest_wet(aquifer, wet)
    for kind, rows in stresses.tables.items():
        cells = rows[:, 0].astype(np.int64)
        cells = np.where(stresses.passes_down[kind], beneath[cells], cells)
        kept.add(kind, cells[wet[cells]], *rows[wet[cells], 1:].T)
    return replace(aquifer, active=wet.copy()), kept


def highest_wet(aquifer: Aquifer, wet: Mask) -> Cells:
    """For each cell, itself if it is wet, or else the first wet one beneath it, or else a dry one."""
    faces, found = aquifer.faces, np.arange(wet.size)
    leads_down = (faces.axis == DOWN) & (aquifer.active & ~wet)[faces.first] & aquifer.active[faces.second]
    upper, first_face = np.unique(faces.first[leads_down], return_index=True)
    found[upper] = faces.second[leads_down][first_face]
    while not np.array_equal(further := found[found], found):
        found[:] = further
    return found
