"""Layered grids: one plan of columns, repeated in every layer.

Cells are numbered with the layer last, as (row, column, layer), and inactive ones keep their numbers. The solver then
recognises a rectangular plan's matrix as a grid, cuts it into tiles, and can use its multigrid for layers.
"""

from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from ..records import Vector
from .aquifer import ALONG_X, ALONG_Y, DOWN, Cells, Faces, Mask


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
        """Columns touch where they share two consecutive vertices. `vertices` and `centres` are rows of (x, y).

        As in MODFLOW, two that share several edges touch only along the one that the earlier column lists first.
        """
        return cls.of_rings(vertices, centres, np.array([len(it) for it in polygons]), np.concatenate(polygons))

    @classmethod
    def of_rings(cls, vertices: Vector, centres: Vector, counts: Cells, start: Cells) -> Self:
        """The same from how many vertices each polygon has, and all of those in one array."""
        column, ends, end = np.repeat(np.arange(counts.size), counts), counts.cumsum(), np.roll(start, -1)
        end[ends - 1] = start[ends - counts]
        (x, y), (dx, dy) = (vertices[start] - centres[column]).T, (vertices[end] - vertices[start]).T
        twice_triangle, width = x * dy - y * dx, np.hypot(dx, dy)

        edge = np.minimum(start, end) * len(vertices) + np.maximum(start, end)
        order = np.argsort(edge, kind="stable")
        shared = np.flatnonzero((np.diff(edge[order]) == 0) & (width[order][1:] > 0))
        shared = shared[np.argsort(order[shared])]
        _, firsts = np.unique(column[order[shared]] * counts.size + column[order[shared + 1]], return_index=True)
        shared = np.sort(shared[firsts])
        one, other = order[shared], order[shared + 1]
        near, far = (abs(twice_triangle[side]) / width[side] for side in (one, other))
        area = abs(np.bincount(column, twice_triangle)) / 2
        return cls(area, column[one], column[other], width[one], near, far, np.zeros(one.size, bool))

    def faces(self, thickness: Vector, passed_through: Mask) -> Faces:
        """The cells above and below those that are `passed_through` touch each other."""
        number = np.arange(thickness.size).reshape(self.area.size, -1)
        layers, kept = number.shape[1], np.flatnonzero(~passed_through)
        in_one_column = kept[:-1] // layers == kept[1:] // layers
        upper, lower = kept[:-1][in_one_column], kept[1:][in_one_column]
        return Faces(
            first=np.concatenate([number[self.first].ravel(), upper]),
            second=np.concatenate([number[self.second].ravel(), lower]),
            axis=np.concatenate([np.where(self.along_y, ALONG_Y, ALONG_X).repeat(layers), np.full(upper.size, DOWN)]),
            size=np.concatenate([self.width.repeat(layers), self.area[upper // layers]]),
            first_distance=np.concatenate([self.first_distance.repeat(layers), thickness[upper] / 2]),
            second_distance=np.concatenate([self.second_distance.repeat(layers), thickness[lower] / 2]),
        )


def layer_last(values: NDArray[Any]) -> NDArray[Any]:
    """A value for each cell, from an array whose first axis is the layer."""
    return np.moveaxis(values, 0, -1).ravel()


def layer_first(values: Vector, shape: tuple[int, ...]) -> Vector:
    return np.ascontiguousarray(np.moveaxis(values.reshape(*shape[1:], shape[0]), -1, 0))
