"""The ground itself: cells, and the faces between them."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from ..records import Vector

Cells = NDArray[np.int64]
Mask = NDArray[np.bool_]
Formulation = Literal["standard", "perched", "newton"]
ALONG_X, ALONG_Y, DOWN = range(3)


@dataclass(frozen=True)
class Faces:
    """Each pair of cells that touch, once. `first < second`, and of a vertical pair the first is the upper."""

    first: Cells
    second: Cells
    axis: NDArray[np.int64]
    """Which of the cells' conductivities applies: `ALONG_X`, `ALONG_Y` or `DOWN`."""
    size: Vector
    """The width of a face between cells side by side, and the area of one between cells above each other."""
    first_distance: Vector
    """From the first cell's centre to the face."""
    second_distance: Vector


@dataclass(frozen=True)
class Storage:
    coefficient: Vector
    """Specific storage times thickness."""
    convertible: Mask
    specific_yield: Vector


@dataclass(frozen=True)
class Aquifer:
    """Every array but those of `faces` has a value for each cell, and that of an inactive cell means nothing."""

    active: Mask
    top: Vector
    bottom: Vector
    area: Vector
    k: tuple[Vector, Vector, Vector]
    """The conductivity along x, along y and vertically."""
    convertible: Mask
    """Whether the cell may hold a water table, and then passes water only through its wet part."""
    faces: Faces
    name: Callable[[int], str] = str
    """What the user calls a cell."""
    storage: Storage | None = None
    # The others are off by default: see `Formulation` in crates/groundwater/src/ground.rs.
    formulation: Formulation = "standard"

    def count(self, cells: Mask) -> str:
        """How many they are and where, for a message."""
        return f"{cells.sum()}, the first at {self.name(int(cells.argmax()))}"

    def require(self, holds: Mask, claim: str, cells: Cells | None = None) -> None:
        """Refuses the model, naming an active cell of which the claim is false."""
        failing = np.flatnonzero(~holds) if cells is None else cells[~holds]
        if (failing := failing[self.active[failing]]).size:
            raise BadInput(f"the cell at {self.name(int(failing[0]))} {claim}")
