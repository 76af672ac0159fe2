"""An aquifer's equations, in the terms of the solver's `groundwater` kind (docs/nonlinear.md).

The unknowns are the heads themselves, so that the certificate is of the very numbers that the user gets. A cell whose
head is not free has an identity row. A cell in which nothing switches has a linear one.
"""

from typing import Any

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from ..nonlinear import Nonlinear
from ..records import Vector
from .aquifer import Cells, Mask
from .balance import Balance, Setting

CELL, BOUNDARY, FACE, FALL, STORE, WELL = range(6)
WIDTH = 8
LEAST_WET = 1e-6
"""The solver takes a cell to be wet to this part of its thickness at least."""
NEARLY_DRY = 1e-3
"""Below this part of its cell's thickness, a well begins to fail."""


class Equations:
    def __init__(self, setting: Setting, wet: Mask, heads: Vector) -> None:
        self._setting, self._aquifer, self._wet, self._heads = setting, setting.aquifer, wet, heads
        self.free = wet & np.isnan(setting.stresses.fixed_heads)
        self._terms: list[tuple[Cells, Vector]] = []
        self._switches = np.zeros(wet.size, bool)
        self._anchoring, self._rates = np.zeros(wet.size), np.zeros(wet.size)
        self._steady: list[tuple[Cells, Vector, Vector]] = []
        """Boundaries that never switch: cells, conductances and stages."""
        self._bottom = np.where(self._aquifer.convertible, self._aquifer.bottom, -np.inf)

        self._cross_faces()
        for boundary in setting.stresses.boundaries:
            cells = boundary.reached(self._aquifer, wet)
            self._rates += self._sum(cells, np.broadcast_to(boundary.rate, cells.shape))
            self._bound(cells, boundary.conductance, boundary.stage, boundary.floor)
        self.pumped = self.free & self._aquifer.convertible & (self._rates < 0)
        self._add(self.pumped, np.arange(wet.size), WELL, -self._rates)
        self._store()
        self._hold_what_is_adrift()
        self.diagonal = np.where(self.free, self._anchoring - np.ravel(self._couplings.sum(axis=1)), 0.0)
        """How much more each free cell would lose for each unit that its head rose, were everything wet and on."""

    def system(self) -> tuple[Any, Vector]:
        """What to give the solver as `A` and `b`."""
        rhs, is_nonlinear = self._rates * ~self.pumped, self._switches & self.free
        terms = [
            _terms(np.arange(rhs.size), CELL, self._bottom, self._aquifer.top - self._aquifer.bottom),
            *self._terms,
        ]
        for cells, conductance, stage in self._steady:
            rhs += self._sum(cells, conductance * stage * ~is_nonlinear[cells])
            terms.append(_terms(cells, BOUNDARY, conductance, stage, -np.inf))
        matrix = (self._couplings + sparse.diags(self.diagonal + ~self.free)).tocsr().sorted_indices()
        if not is_nonlinear.any():
            return matrix, rhs * self.free

        cells, numbers = (np.concatenate(part) for part in zip(*terms, strict=True))
        order = np.flatnonzero(is_nonlinear[cells])
        order = order[np.argsort(cells[order], kind="stable")]
        cells, numbers = cells[order], numbers[order]
        # Until now a face has named the cell beyond it. The solver wants that cell's entry in the row.
        named = np.isin(numbers[:, 0], (FACE, FALL)) & (numbers[:, 1] >= 0)
        places = np.repeat(np.arange(rhs.size), np.diff(matrix.indptr)) * rhs.size + matrix.indices
        wanted = cells[named] * rhs.size + numbers[named, 1].astype(np.int64)
        numbers[named, 1] = np.searchsorted(places, wanted) - matrix.indptr[cells[named]]
        starts = WIDTH * np.searchsorted(cells, np.arange(rhs.size + 1))
        return Nonlinear("groundwater", matrix, starts, numbers), rhs * self.free

    def _cross_faces(self) -> None:
        """Takes each open face twice, once from either side."""
        aquifer, faces, (wall_resistance, wall_factor) = self._aquifer, self._aquifer.faces, self._setting.walls
        is_open = np.tile(self._wet[faces.first] & self._wet[faces.second] & (wall_factor > 0), 2)
        is_open &= self.free[np.concatenate([faces.first, faces.second])]

        def sides(of_first: Any, of_second: Any = None) -> Any:
            return np.concatenate([of_first, of_first if of_second is None else of_second])[is_open]

        here, there, vertical = (
            sides(faces.first, faces.second),
            sides(faces.second, faces.first),
            sides(faces.vertical),
        )
        size, thickness = sides(wall_factor * faces.size), aquifer.top - aquifer.bottom
        near = sides(faces.first_resistance, faces.second_resistance) / size
        far = sides(faces.second_resistance, faces.first_resistance) / size
        wall = sides(wall_resistance) / size
        height, other_height = (np.where(vertical, 1.0, thickness[cells]) for cells in (here, there))
        conductance = 1 / (near / height + far / other_height + wall * 2 / (height + other_height))

        inner, shape = self.free[there], (thickness.size,) * 2
        self._couplings = sparse.csr_matrix((-conductance[inner], (here[inner], there[inner])), shape=shape)
        upper, lower = np.minimum(here, there), np.maximum(here, there)
        thins = ~vertical & (aquifer.convertible[here] | aquifer.convertible[there])
        falls = vertical & aquifer.perched & aquifer.convertible[lower]
        held = ~inner & ~thins & ~falls
        self._bound(here[held], conductance[held], self._heads[there[held]], -np.inf)
        self._anchoring += self._sum(here, conductance * (~inner & (thins | falls)))

        beyond = np.where(inner, there, -1), np.where(inner, 0.0, self._heads[there])
        self._add(thins, here, FACE, *beyond, self._bottom[there], thickness[there], near, far, wall)
        self._add(falls, here, FALL, *beyond, conductance, here == upper, aquifer.top[lower], aquifer.bottom[upper])

    def _bound(self, cells: Cells, conductance: Vector | float, stage: Vector | float, floor: Vector | float) -> None:
        _, conductance, stage, floor = np.broadcast_arrays(cells, conductance, stage, floor)
        acts = self.free[cells] & (conductance > 0)
        self._anchoring += self._sum(cells[acts], conductance[acts])
        self._add(acts & (floor > -np.inf), cells, BOUNDARY, conductance, stage, floor)
        steady = acts & (floor == -np.inf)
        self._steady.append((cells[steady], conductance[steady], stage[steady]))

    def _store(self) -> None:
        aquifer, past = self._aquifer, self._setting.past
        if past is None or (storage := aquifer.storage) is None:
            return
        cells, thickness = np.arange(self.free.size), aquifer.top - aquifer.bottom
        elastic, pores = (aquifer.area * part / past.duration for part in (storage.coefficient, storage.specific_yield))
        self._bound(cells, np.where(storage.convertible, 0.0, elastic), past.heads, -np.inf)
        drains, volume = self.free & storage.convertible, aquifer.stored(past.heads) / past.duration
        self._anchoring += np.where(drains, elastic + pores, 0.0)
        self._add(drains, cells, STORE, aquifer.bottom, thickness, elastic, pores, volume)

    def _hold_what_is_adrift(self) -> None:
        """Where nothing holds the level of a group of cells, the equations are singular. That is harmless only at rest."""
        _, group = connected_components(self._couplings, directed=False)
        if (is_adrift := self.free & (np.bincount(group, self._anchoring) == 0)[group]).any():
            self._aquifer.require(
                ~is_adrift | (Balance(self._setting, self._wet, self._heads).residual == 0),
                "is joined to nothing that holds its level: give it a fixed or general head, a drain, or storage",
            )
            self.free &= ~is_adrift
            self._couplings = sparse.diags(self.free * 1.0) @ self._couplings
            self._couplings.eliminate_zeros()

    def _add(self, where: Mask, cells: Cells, tag: int, *fields: Any) -> None:
        self._terms.append(_terms(cells[where], tag, *(field[where] for field in fields)))
        self._switches[cells[where]] = True

    def _sum(self, cells: Cells, values: Any) -> Vector:
        return np.bincount(cells, values, self.free.size).astype(np.float64, copy=False)


def _terms(cells: Cells, *fields: Any) -> tuple[Cells, Vector]:
    numbers = np.zeros((cells.size, WIDTH))
    for column, field in enumerate(fields):
        numbers[:, column] = field
    return cells, numbers
