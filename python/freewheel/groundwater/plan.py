"""Layered grids: one plan of columns, repeated in every layer.

Cells are numbered with the layer last, as (row, column, layer), and inactive ones keep their numbers. The solver then
recognises a rectangular plan's matrix as a grid, cuts it into tiles, and can use its multigrid for layers.
"""

from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from ..records import Vector
from .aquifer import Cells, Faces, Mask


@dataclass(frozen=True)
class Plan:
    """The area of each column, and for each edge the two columns, its width and their centres' distances from it."""

    area: Vector
    first: Cells
    second: Cells
    width: Vector
    first_distance: Vector
    second_distance: Vector
    along_y: Mask

    @classmethod
    def of_rectangles(cls, dy: Vector, dx: Vector) -> Self:
        height, breadth = (size.ravel() for size in np.meshgrid(dy, dx, indexing="ij"))
        number = np.arange(height.size).reshape(dy.size, dx.size)
        first = np.concatenate([number[:, :-1].ravel(), number[:-1].ravel()])
        second = np.concatenate([number[:, 1:].ravel(), number[1:].ravel()])
        along_y = np.arange(first.size) >= number[:, 1:].size
        width = np.where(along_y, breadth[first], height[first])
        near, far = (np.where(along_y, height[column], breadth[column]) / 2 for column in (first, second))
        return cls(height * breadth, first, second, width, near, far, along_y)

    @classmethod
    def of_polygons(cls, vertices: Vector, centres: Vector, polygons: list[list[int]]) -> Self:
        """Columns touch where they share two consecutive vertices. `vertices` and `centres` are rows of (x, y)."""
        column = np.repeat(np.arange(len(polygons)), [len(polygon) for polygon in polygons])
        start = np.concatenate(polygons)
        end = np.concatenate([polygon[1:] + polygon[:1] for polygon in polygons])
        (x, y), (dx, dy) = (vertices[start] - centres[column]).T, (vertices[end] - vertices[start]).T
        twice_triangle, width = x * dy - y * dx, np.hypot(dx, dy)

        edge = np.minimum(start, end) * len(vertices) + np.maximum(start, end)
        order = np.argsort(edge, kind="stable")
        shared = np.flatnonzero((np.diff(edge[order]) == 0) & (width[order][1:] > 0))
        one, other = order[shared], order[shared + 1]
        near, far = (abs(twice_triangle[side]) / width[side] for side in (one, other))
        area = abs(np.bincount(column, twice_triangle)) / 2
        return cls(area, column[one], column[other], width[one], near, far, np.zeros(one.size, bool))

    def faces(self, thickness: Vector, k_x: Vector, k_y: Vector, k_z: Vector) -> Faces:
        number = np.arange(thickness.size).reshape(self.area.size, -1)
        layers = number.shape[1]
        first, second = number[self.first].ravel(), number[self.second].ravel()
        upper, lower = number[:, :-1].ravel(), number[:, 1:].ravel()
        along_y = self.along_y.repeat(layers)

        def resistance(beside: Cells, distance: Vector, stacked: Cells) -> Vector:
            conductivity = np.concatenate([np.where(along_y, k_y[beside], k_x[beside]), k_z[stacked]])
            with np.errstate(divide="ignore", invalid="ignore"):
                return np.asarray(np.concatenate([distance.repeat(layers), thickness[stacked] / 2]) / conductivity)

        return Faces(
            first=np.concatenate([first, upper]),
            second=np.concatenate([second, lower]),
            vertical=np.arange(first.size + upper.size) >= first.size,
            size=np.concatenate([self.width.repeat(layers), self.area.repeat(layers - 1)]),
            first_resistance=resistance(first, self.first_distance, upper),
            second_resistance=resistance(second, self.second_distance, lower),
        )


def layer_last(values: NDArray[Any]) -> NDArray[Any]:
    """A value for each cell, from an array whose first axis is the layer."""
    return np.moveaxis(values, 0, -1).ravel()


def layer_first(values: Vector, shape: tuple[int, ...]) -> Vector:
    return np.ascontiguousarray(np.moveaxis(values.reshape(*shape[1:], shape[0]), -1, 0))
