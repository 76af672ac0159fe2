"""What acts on an aquifer for a while: fixed heads, what gives or takes water, and barriers."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from numpy.typing import ArrayLike

from ..errors import BadInput
from ..records import Vector
from .aquifer import DOWN, Aquifer, Cells, Mask

Kind = Literal["recharge", "wells", "rivers", "drains", "general_heads", "evapotranspiration"]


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
    tables: dict[Kind, Vector] = field(default_factory=dict)
    """A row for each stress: its cell, and then its values."""
    barriers: list[Barriers] = field(default_factory=list)
    passes_down: dict[Kind, Mask] = field(default_factory=dict)
    """For each row, whether MODFLOW moves it to the first wet cell beneath when it takes the row's cell out."""

    def add(self, kind: Kind, cells: Cells, *values: ArrayLike, passes_down: bool = False) -> None:
        """The values are the columns that docs/groundwater.md lists, which are in the order of MODFLOW's."""
        rows = np.column_stack(np.broadcast_arrays(cells, *values)).astype(np.float64)
        self.tables[kind] = np.concatenate([self.tables.get(kind, rows[:0]), rows])
        marks = np.full(len(rows), passes_down)
        self.passes_down = self.passes_down | {kind: np.concatenate([self.passes_down.get(kind, marks[:0]), marks])}

    def walls(self, aquifer: Aquifer) -> tuple[Vector, Vector]:
        """For each face, the resistance of its barriers and the factor on its conductance."""
        faces, count = aquifer.faces, aquifer.active.size
        resistance, factor = np.zeros(faces.first.size), np.ones(faces.first.size)
        for barriers in self.barriers:
            keys = np.where(faces.axis == DOWN, -1, faces.first * count + faces.second)
            wanted = np.minimum(barriers.one, barriers.other) * count + np.maximum(barriers.one, barriers.other)
            if (missing := np.flatnonzero(~np.isin(wanted, keys))).size:
                one, other = (aquifer.name(cells[missing[0]]) for cells in (barriers.one, barriers.other))
                raise BadInput(f"a barrier is between {one} and {other}, which do not lie side by side")
            order = np.argsort(keys)
            face, is_wall = order[np.searchsorted(keys, wanted, sorter=order)], barriers.characteristic > 0
            np.add.at(resistance, face[is_wall], 1 / barriers.characteristic[is_wall])
            np.multiply.at(factor, face[~is_wall], -barriers.characteristic[~is_wall])
        return resistance, factor
