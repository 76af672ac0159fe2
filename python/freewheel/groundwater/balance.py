"""The flows at given heads: the water budget, and what each cell fails to balance. The solver has no part in this."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from ..records import Vector
from .aquifer import Aquifer, Cells, Mask
from .stresses import Stresses


class Flow(NamedTuple):
    """Volumes for each unit of time, into the aquifer and out of it. Neither is negative."""

    inflow: float
    outflow: float


class Past(NamedTuple):
    """Where a time step began."""

    heads: Vector
    duration: float


class Setting(NamedTuple):
    """All that stays the same during one steady state or time step."""

    aquifer: Aquifer
    stresses: Stresses
    walls: tuple[Vector, Vector]
    past: Past | None


class Balance:
    def __init__(self, setting: Setting, wet: Mask, heads: Vector) -> None:
        aquifer, stresses, walls, past = setting
        self._aquifer, self._wet, self._heads = aquifer, wet, heads
        self._free = wet & np.isnan(stresses.fixed_heads)
        self._exchanges: dict[str, list[Vector]] = defaultdict(list)
        self.residual = np.zeros(wet.size)
        """The net flow into each cell whose head is free."""
        self._outer = np.zeros(wet.size)

        self._cross_faces(*walls)
        for boundary in stresses.boundaries:
            cells = boundary.reached(aquifer, wet)
            flow = boundary.rate + boundary.conductance * (boundary.stage - np.maximum(heads[cells], boundary.floor))
            self._exchange(boundary.kind, cells, flow)
        if past:
            released = aquifer.stored(past.heads) - aquifer.stored(heads)
            self._exchange("storage", np.arange(wet.size), released / past.duration)
        self.residual[~self._free] = 0.0

    def budget(self) -> dict[str, Flow]:
        flows = {kind: np.concatenate(flows) for kind, flows in self._exchanges.items()}
        return {kind: Flow(float(q[q > 0].sum()), float(abs(q[q < 0]).sum())) for kind, q in flows.items()}

    def exchange_norm(self) -> float:
        """The 2-norm of the cells' outer flows, against which the residual is measured."""
        return float(np.linalg.norm(self._outer))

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

        direction = self._free[second].astype(float) - self._free[first]
        if direction.any():
            self._exchanges["fixed heads"].append((flow * direction)[direction != 0])
            self._outer += self._sum(np.where(direction > 0, second, first), flow * direction)

    def _exchange(self, kind: str, cells: Cells, flow: Vector) -> None:
        acts = self._free[cells]
        self._exchanges[kind].append(flow[acts])
        self.residual += (gains := self._sum(cells[acts], flow[acts]))
        self._outer += gains

    def _sum(self, cells: Cells, values: Vector) -> Vector:
        return np.bincount(cells, values, self._free.size).astype(np.float64, copy=False)
