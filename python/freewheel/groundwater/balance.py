"""The flows at given heads: what each cell fails to balance, the water budget, and the linear system for a correction.

All three come from the same flows, each a conductance times a difference of heads. So the residual is that of the
nonlinear equations, and its rounding does not grow with the height of the model above the sea.
"""

from collections import defaultdict
from typing import Any, NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from ..records import Vector
from .aquifer import Aquifer, Cells, Mask
from .stresses import Boundary, Stresses


class Flow(NamedTuple):
    """Volumes for each unit of time, into the aquifer and out of it. Neither is negative."""

    inflow: float
    outflow: float


class Past(NamedTuple):
    """Where a time step began."""

    volume: Vector
    duration: float


class Balance:
    def __init__(
        self,
        aquifer: Aquifer,
        stresses: Stresses,
        walls: tuple[Vector, Vector],
        past: Past | None,
        wet: Mask,
        heads: Vector,
    ) -> None:
        self._aquifer, self._wet, self._heads = aquifer, wet, heads
        self._free = wet & np.isnan(stresses.fixed_heads)
        self._exchanges: dict[str, list[Vector]] = defaultdict(list)
        self._anchoring = np.zeros(wet.size)
        """How much less each cell gets from outside for each unit that its head rises."""
        self.residual = np.zeros(wet.size)
        """The net flow into each cell whose head is free."""

        self._cross_faces(*walls)
        for boundary in stresses.boundaries:
            self._meet(boundary)
        if past:
            volume, slope = aquifer.stored(heads)
            self._exchange(
                "storage", np.arange(wet.size), (past.volume - volume) / past.duration, slope / past.duration
            )
        self.residual[~self._free] = 0.0

    def budget(self) -> dict[str, Flow]:
        flows = {kind: np.concatenate(flows) for kind, flows in self._exchanges.items()}
        return {kind: Flow(float(q[q > 0].sum()), float(abs(q[q < 0]).sum())) for kind, q in flows.items()}

    def exchange_norm(self) -> float:
        """The 2-norm of all flows into and out of the aquifer, against which the residual is measured."""
        return float(np.sqrt(sum(q @ q for flows in self._exchanges.values() for q in flows)))

    def diagonal(self) -> Vector:
        """How much more each free cell loses for each unit that its head rises."""
        through_faces = self._sum(self._first, self._first_slope) + self._sum(self._second, self._second_slope)
        return np.where(self._free, through_faces + self._anchoring, 0.0)

    def matrix(self) -> Any:
        """`A` such that `A⁻¹ residual` is the next correction. A cell whose head is not free has an identity row."""
        is_inner = self._free[self._first] & self._free[self._second]
        first, second = self._first[is_inner], self._second[is_inner]
        entries = -np.concatenate([self._second_slope[is_inner], self._first_slope[is_inner]])
        places = np.concatenate([first, second]), np.concatenate([second, first])
        couplings = sparse.csr_matrix((entries, places), shape=(self._free.size,) * 2)
        couplings.eliminate_zeros()

        # Where nothing holds the level of a group of cells, the equations are singular. That is harmless only at rest.
        _, group = connected_components(couplings, directed=False)
        anchoring = self._anchoring.copy()
        anchoring += self._sum(self._first, self._first_slope * ~is_inner)
        anchoring += self._sum(self._second, self._second_slope * ~is_inner)
        is_adrift = self._free & (np.bincount(group, anchoring) == 0)[group]
        self._aquifer.require(
            ~is_adrift | (self.residual == 0),
            "is joined to nothing that holds its level: give it a fixed or general head, or storage, or start with "
            "heads above its drains and the bottoms of its rivers",
        )
        return couplings + sparse.diags(self.diagonal() + (~self._free | is_adrift))

    def _cross_faces(self, wall_resistance: Vector, wall_factor: Vector) -> None:
        aquifer, faces, heads = self._aquifer, self._aquifer.faces, self._heads
        is_open = self._wet[faces.first] & self._wet[faces.second]
        first, second, vertical = faces.first[is_open], faces.second[is_open], faces.vertical[is_open]
        thickness = aquifer.wet_thickness(heads, aquifer.convertible)
        first_height, second_height = (np.where(vertical, 1.0, thickness[cells]) for cells in (first, second))
        resistance = faces.first_resistance[is_open] / first_height + faces.second_resistance[is_open] / second_height
        resistance += wall_resistance[is_open] * 2 / (first_height + second_height)
        conductance = (wall_factor * faces.size)[is_open] / resistance

        falls = vertical & (aquifer.perched & aquifer.convertible & (heads < aquifer.top))[second]
        flow = conductance * (heads[first] - np.where(falls, aquifer.bottom[first], heads[second]))
        self.residual += self._sum(second, flow) - self._sum(first, flow)
        self._first, self._second = first, second
        self._first_slope, self._second_slope = conductance, conductance * ~falls

        direction = self._free[second].astype(float) - self._free[first]
        if direction.any():
            self._exchanges["fixed heads"].append((flow * direction)[direction != 0])

    def _meet(self, boundary: Boundary) -> None:
        cells, below = boundary.cells, self._aquifer.below
        while boundary.sinks and (passes := ~self._wet[cells] & (below[cells] >= 0)).any():
            cells = np.where(passes, below[cells], cells)
        heads = self._heads[cells]
        flow = boundary.rate + boundary.conductance * (boundary.stage - np.maximum(heads, boundary.floor))
        self._exchange(boundary.kind, cells, flow, np.where(heads >= boundary.floor, boundary.conductance, 0.0))

    def _exchange(self, kind: str, cells: Cells, flow: Vector, slope: Vector) -> None:
        acts = self._free[cells]
        self._exchanges[kind].append(flow[acts])
        self.residual += self._sum(cells[acts], flow[acts])
        self._anchoring += self._sum(cells[acts], slope[acts])

    def _sum(self, cells: Cells, values: Vector) -> Vector:
        return np.bincount(cells, values, self._free.size).astype(np.float64, copy=False)
