"""What acts on an aquifer for a while: fixed heads, boundaries that give or take water, and barriers."""

from dataclasses import dataclass, field
from typing import Self

import numpy as np

from ..errors import BadInput
from ..records import Vector
from .aquifer import Aquifer, Cells, Mask


@dataclass(frozen=True)
class Boundary:
    """Gives each of its cells `rate + conductance · (stage − max(head, floor))`. Every kind is a case of that."""

    kind: str
    cells: Cells
    rate: Vector | float = 0.0
    conductance: Vector | float = 0.0
    stage: Vector | float = 0.0
    floor: Vector | float = -np.inf
    sinks: bool = False
    """Whether its water passes through dry cells to the first wet one below."""

    def reached(self, aquifer: Aquifer, wet: Mask) -> Cells:
        """The cells that get its water."""
        cells = self.cells
        while self.sinks and (passes := ~wet[cells] & (aquifer.below[cells] >= 0)).any():
            cells = np.where(passes, aquifer.below[cells], cells)
        return cells

    @classmethod
    def wells(cls, cells: Cells, rate: Vector) -> Self:
        return cls("wells", cells, rate)

    @classmethod
    def recharge(cls, cells: Cells, rate: Vector, sinks: bool = True) -> Self:
        return cls("recharge", cells, rate, sinks=sinks)

    @classmethod
    def general_heads(cls, cells: Cells, head: Vector, conductance: Vector) -> Self:
        return cls("general heads", cells, conductance=conductance, stage=head)

    @classmethod
    def rivers(cls, cells: Cells, stage: Vector, conductance: Vector, bottom: Vector) -> Self:
        return cls("rivers", cells, conductance=conductance, stage=stage, floor=bottom)

    @classmethod
    def drains(cls, cells: Cells, elevation: Vector, conductance: Vector) -> Self:
        return cls("drains", cells, conductance=conductance, stage=elevation, floor=elevation)


@dataclass(frozen=True)
class Barriers:
    """Thin walls between pairs of cells that lie side by side."""

    one: Cells
    other: Cells
    characteristic: Vector
    """The wall's conductivity over its thickness. As in MODFLOW, a negative one multiplies the conductance instead."""


@dataclass
class Stresses:
    fixed_heads: Vector
    """For each cell, and NaN where the head is free."""
    boundaries: list[Boundary] = field(default_factory=list)
    barriers: list[Barriers] = field(default_factory=list)

    def check(self, aquifer: Aquifer) -> None:
        aquifer.require(~np.isinf(self.fixed_heads), "must have a finite fixed head")
        would_be_dry = aquifer.convertible & (self.fixed_heads <= aquifer.bottom)
        aquifer.require(~would_be_dry, "has a fixed head that is not above its bottom")
        for boundary in self.boundaries:
            rate, conductance, stage, floor, cells = np.broadcast_arrays(
                boundary.rate, boundary.conductance, boundary.stage, boundary.floor, boundary.cells
            )
            is_valid = np.isfinite(rate + conductance + stage) & (conductance >= 0) & (floor <= stage)
            advice = "each value must be finite, no conductance negative, and no river's bottom above its stage"
            aquifer.require(is_valid, f"has wrong values for its {boundary.kind}: {advice}", cells)

    def walls(self, aquifer: Aquifer) -> tuple[Vector, Vector]:
        """For each face, the resistance of its barriers and the factor on its conductance."""
        faces, count = aquifer.faces, aquifer.active.size
        resistance, factor = np.zeros(faces.first.size), np.ones(faces.first.size)
        for barriers in self.barriers:
            keys = np.where(faces.vertical, -1, faces.first * count + faces.second)
            wanted = np.minimum(barriers.one, barriers.other) * count + np.maximum(barriers.one, barriers.other)
            if (missing := np.flatnonzero(~np.isin(wanted, keys))).size:
                one, other = (aquifer.name(cells[missing[0]]) for cells in (barriers.one, barriers.other))
                raise BadInput(f"a barrier is between {one} and {other}, which do not lie side by side")
            order = np.argsort(keys)
            face, is_wall = order[np.searchsorted(keys, wanted, sorter=order)], barriers.characteristic > 0
            np.add.at(resistance, face[is_wall], 1 / barriers.characteristic[is_wall])
            np.multiply.at(factor, face[~is_wall], -barriers.characteristic[~is_wall])
        return resistance, factor
