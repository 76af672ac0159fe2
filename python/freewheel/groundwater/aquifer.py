"""The ground itself: cells, the faces between them, and how much water each passes and holds at given heads."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from ..records import Vector

Cells = NDArray[np.int64]
Mask = NDArray[np.bool_]


@dataclass(frozen=True)
class Faces:
    """Each pair of cells that touch, once. `first < second`, and of a vertical pair the first is the upper."""

    first: Cells
    second: Cells
    vertical: Mask
    size: Vector
    """The width of a face between cells side by side, and the area of one between cells above each other."""
    first_resistance: Vector
    """The distance from the first cell's centre to the face, over its conductivity in that direction."""
    second_resistance: Vector


@dataclass(frozen=True)
class Storage:
    coefficient: Vector
    """Specific storage times thickness."""
    specific_yield: Vector
    convertible: Mask


@dataclass(frozen=True)
class Aquifer:
    """Every array but those of `faces` has a value for each cell, and that of an inactive cell means nothing."""

    active: Mask
    top: Vector
    bottom: Vector
    area: Vector
    convertible: Mask
    """Whether the cell may hold a water table, and then passes water only through its wet part."""
    faces: Faces
    name: Callable[[int], str]
    """What the user calls a cell."""
    storage: Storage | None = None
    perched: bool = False
    """Whether water falls freely into a cell whose head is below its top."""

    def __post_init__(self) -> None:
        self.require(self.top > self.bottom, "must have its top above its bottom")
        self.require(self.area > 0, "must have a positive area")
        faces = self.faces
        for cells, resistance in (faces.first, faces.first_resistance), (faces.second, faces.second_resistance):
            self.require((resistance > 0) & (resistance < np.inf), "must have a positive conductivity", cells)
        if self.storage:
            is_valid = (self.storage.coefficient >= 0) & (self.storage.specific_yield >= 0)
            self.require(is_valid, "must have a storage of 0 or more")

    def require(self, holds: Mask, claim: str, cells: Cells | None = None) -> None:
        """Refuses the model, naming an active cell of which the claim is false."""
        failing = np.flatnonzero(~holds) if cells is None else cells[~holds]
        if (failing := failing[self.active[failing]]).size:
            raise BadInput(f"the cell at {self.name(int(failing[0]))} {claim}")

    @cached_property
    def below(self) -> Cells:
        """The first cell under each, or -1."""
        below, down = np.full(self.active.size, -1), np.flatnonzero(self.faces.vertical)[::-1]
        below[self.faces.first[down]] = self.faces.second[down]
        return below

    def wet_thickness(self, heads: Vector, convertible: Mask) -> Vector:
        return np.where(convertible, np.clip(heads, self.bottom, self.top), self.top) - self.bottom

    def stored(self, heads: Vector) -> Vector:
        """The volume of water in each cell, from a level of its own."""
        assert self.storage, "only an aquifer with storage is transient"
        convertible, wet = self.storage.convertible, self.wet_thickness(heads, self.storage.convertible)
        elastic = self.storage.coefficient * wet / (self.top - self.bottom)
        pores = np.where(convertible, self.storage.specific_yield, 0.0)
        return self.area * (elastic * (heads - self.bottom - wet / 2) + pores * wet)
