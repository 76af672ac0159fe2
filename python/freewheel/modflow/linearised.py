"""The linear system of one of MODFLOW's outer iterations, in which conductances and boundaries are as the last heads left them.

It serves only to follow MODFLOW. The heads that are returned are certified in the solver's own assembly.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from ..groundwater import Aquifer, Stresses
from ..groundwater.aquifer import DOWN, Cells, Mask
from ..records import Vector

LinearSolve = Callable[[sparse.csr_matrix, Vector], Vector]
BALANCE = 1e-9
"""Gains and losses balance if they differ by no more than this part of them."""


class OpenFaces:
    """The faces that water can cross, with the resistances of their two half cells and barriers for a unit of thickness."""

    def __init__(self, aquifer: Aquifer, stresses: Stresses) -> None:
        faces, (wall, factor), k = aquifer.faces, stresses.walls(aquifer), np.stack(aquifer.k)
        size = factor * faces.size
        self.numbers = at = np.flatnonzero(aquifer.active[faces.first] & aquifer.active[faces.second] & (size > 0))
        self.first, self.second, self.is_vertical = faces.first[at], faces.second[at], faces.axis[at] == DOWN
        self._near = faces.first_distance[at] / k[faces.axis[at], self.first] / size[at]
        self._far = faces.second_distance[at] / k[faces.axis[at], self.second] / size[at]
        self._wall, self._aquifer = wall[at] / size[at], aquifer

    def conductance(self, first_head: Vector, second_head: Vector, at: Cells | slice = slice(None)) -> Vector:
        one, other = (
            np.where(self.is_vertical[at], 1.0, wet_thickness(self._aquifer, cells[at], heads))
            for cells, heads in ((self.first, first_head), (self.second, second_head))
        )
        return np.asarray(1 / (self._near[at] / one + self._far[at] / other + 2 * self._wall[at] / (one + other)))


def wet_thickness(aquifer: Aquifer, cells: Cells, heads: Vector) -> Vector:
    top = aquifer.top[cells]
    return np.where(aquifer.convertible[cells], np.minimum(heads, top), top) - aquifer.bottom[cells]


@dataclass(frozen=True)
class Linearised:
    """`matrix @ change = gains` balances every free cell. The rows of the others are empty."""

    matrix: sparse.csr_matrix
    gains: Vector
    free: Mask
    holds_level: Mask
    """Whether the cell's head changes what it trades with anything but a free cell."""
    outer_gains: Vector
    """What it gains from those."""
    headroom: Vector
    """How far its head must rise before it is full, and its rivers and drains follow it."""

    def change(self, solve: LinearSolve) -> tuple[Vector, Mask]:
        """Also returns the cells for which the system has no one solution, because nothing holds their level.

        There MODFLOW's solver keeps about the same level if the flows balance, and otherwise runs far up or down.
        """
        _, groups = connected_components(self.matrix, directed=False)

        def total(values: Vector | Mask) -> Vector:
            return np.asarray(np.bincount(groups, values)[groups], np.float64)

        diagonal, net = self.matrix.diagonal(), total(self.outer_gains)
        # MODFLOW gives a cell that is joined to nothing a diagonal of 1.
        is_alone = diagonal < 1e-15
        is_adrift = (total(self.holds_level) == 0) & ~is_alone
        runs_away = is_adrift & (abs(net) > BALANCE * total(abs(self.outer_gains)))
        is_pinned = is_adrift & np.isin(np.arange(groups.size), np.unique(groups, return_index=True)[1])
        matrix = self.matrix + sparse.diags(is_alone + is_pinned * diagonal)
        gains = np.where(runs_away, 0.0, self.gains)
        change = np.where(self.free, solve(matrix, gains), 0.0) if gains.any() else gains
        change = change - np.where(is_adrift, total(change) / np.bincount(groups)[groups], 0.0)
        change[runs_away] = np.where(net > 0, self.headroom, -np.inf)[runs_away]
        # Older versions give that diagonal the other sign, and so dry a lone cell that gains water.
        return change, is_adrift & (total(abs(self.gains)) > 0) | is_alone & (self.gains > 0)


class Equations:
    """Of one steady state or, with a `duration`, of one time step from the `past` heads. Every active cell must be wet."""

    def __init__(self, aquifer: Aquifer, stresses: Stresses, past: Vector, duration: float | None) -> None:
        self.aquifer, self.stresses, self.past, self.duration = aquifer, stresses, past, duration
        self.faces, self.free = OpenFaces(aquifer, stresses), aquifer.active & np.isnan(stresses.fixed_heads)

    def at(self, heads: Vector) -> Linearised:
        aquifer, free, first, second = self.aquifer, self.free, self.faces.first, self.faces.second

        def by_cell(cells: Cells, values: Vector | Mask) -> Vector:
            return np.where(free, np.bincount(cells, values, heads.size), 0.0)

        conductance = self.faces.conductance(heads[first], heads[second])
        falls = self.faces.is_vertical & aquifer.convertible[second] & (heads[second] < aquifer.top[second])
        falls &= aquifer.formulation == "perched"
        flow = conductance * (heads[first] - np.where(falls, aquifer.bottom[first], heads[second]))
        cells, others = np.concatenate([first, second]), np.concatenate([second, first])
        slopes = np.concatenate([conductance, conductance * ~falls])

        outer_gains, outer_slopes = np.zeros((2, heads.size))
        for where, gain, slope in self._boundaries(heads):
            outer_gains += by_cell(where, gain)
            outer_slopes += by_cell(where, slope)
        couples = free[cells] & free[others] & (slopes > 0)
        matrix = sparse.csr_matrix((-slopes[couples], (others[couples], cells[couples])), (heads.size,) * 2)
        return Linearised(
            matrix=matrix + sparse.diags(by_cell(cells, slopes) + outer_slopes),
            gains=by_cell(second, flow) - by_cell(first, flow) + outer_gains,
            free=free,
            holds_level=outer_slopes + by_cell(cells, slopes * ~free[others]) > 0,
            outer_gains=outer_gains,
            headroom=(self._brim() - heads).clip(0),
        )

    def _brim(self) -> Vector:
        """A level well above each cell's top, and above its rivers and drains."""
        brim = self.aquifer.top.copy()
        for rows in (rows for kind, rows in self.stresses.tables.items() if kind in ("rivers", "drains")):
            np.maximum.at(brim, rows[:, 0].astype(np.int64), rows[:, 1])
        return brim + self.aquifer.top - self.aquifer.bottom

    def _boundaries(self, heads: Vector) -> Iterator[tuple[Cells, Vector, Vector]]:
        """Cells, what they gain, and how much less MODFLOW takes that to be for each unit that they rise."""
        for kind, rows in self.stresses.tables.items():
            cells, values = rows[:, 0].astype(np.int64), rows[:, 1:].T
            head, area = heads[cells], self.aquifer.area[cells]
            if kind in ("wells", "recharge"):
                yield cells, values[0] * (area if kind == "recharge" else 1.0), np.zeros(cells.size)
            elif kind == "evapotranspiration":
                surface, rate, depth = values
                is_limited = (head < surface) & (surface - head < depth)
                slope = np.divide(rate * area, depth, out=np.zeros(cells.size), where=is_limited)
                taken = np.where(is_limited, slope * (head - surface + depth), rate * area * (head >= surface))
                yield cells, -taken, slope
            else:
                stage, conductance = values[:2]
                floor = {"rivers": values[-1], "drains": stage}.get(kind, -np.inf)
                yield cells, conductance * (stage - np.maximum(head, floor)), conductance * (head > floor)
        if self.duration is not None and (storage := self.aquifer.storage):
            cells = np.flatnonzero(self.free)
            bottom, rate = self.aquifer.bottom[cells], self.aquifer.area[cells] / self.duration
            full, converts = self.aquifer.top[cells] - bottom, storage.convertible[cells]
            height = np.stack([self.past[cells], heads[cells]]) - bottom
            wet = np.where(converts, height.clip(0, full), full)
            elastic, pores = (
                storage.coefficient[cells] * wet / full,
                np.where(converts, storage.specific_yield[cells], 0),
            )
            held = elastic * (height - wet / 2) + pores * wet
            yield cells, rate * (held[0] - held[1]), rate * (elastic[1] + pores * ((0 < wet[1]) & (wet[1] < full)))
