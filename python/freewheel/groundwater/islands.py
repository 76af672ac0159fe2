"""Keeps the level of each *island*: a group of cells whose flows balance, and that has no boundary but perhaps *outlets*.

Those are drains and evapotranspiration. They must take nothing from it, so any level that is low enough solves its equations.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from ..records import Vector
from .aquifer import Aquifer, Cells, Mask
from .stresses import Kind, Stresses

BALANCE = 1e-9
"""Gains and losses balance if they differ by no more than this part of them, which is under the usual tolerance."""
IDLE, NEAR = 1e-6, 1e-3
"""As parts of a cell's thickness: how far above its sill an idle outlet may stand, and an island from the level that it should have."""
MOST_ROUNDS = 8
"""Each is a solve. One or two are usual."""


class Islands:
    def __init__(self, aquifer: Aquifer, stresses: Stresses, is_transient: bool) -> None:
        self._aquifer, self._stresses = aquifer, stresses
        self._groups, self._sills = _groups(aquifer, stresses), _sills(stresses, aquifer.active.size)
        is_adrift = _is_adrift(aquifer, stresses, self._groups, is_transient)[self._groups] & aquifer.active
        self._outlets = np.flatnonzero(is_adrift & np.isfinite(self._sills))
        self.are_fixed: Mask = is_adrift & ~np.isin(self._groups, self._groups[self._outlets])
        """The cells of those with no outlet. The assembler fixes their heads if they are at rest, and refuses them otherwise."""

    def levelled(self, guess: Vector, solve: Callable[[Stresses], Vector]) -> Vector:
        """A solve may leave the others at any level, unless it begins at a solution. This finds one, with each held by a general head.

        As in MODFLOW, that is near the level of the guess, or else just low enough.
        """
        aquifer, groups, outlets = self._aquifer, self._groups, self._outlets
        heads, thickness = guess, aquifer.top - aquifer.bottom
        for round_ in range(MOST_ROUNDS if outlets.size else 0):
            # Each is held at the outlet that is nearest to taking water, and moved as far as that allows.
            room = self._sills - heads
            order = outlets[np.argsort(room[outlets])]
            nearest = order[np.unique(groups[order], return_index=True)[1]]
            towards_guess = (np.bincount(groups, guess - heads) / np.bincount(groups))[groups[nearest]]
            shift, scale = np.minimum(towards_guess, room[nearest]), thickness[nearest]
            if round_ and (room[nearest] >= -IDLE * scale).all() and (abs(shift) <= NEAR * scale).all():
                break
            held = replace(self._stresses, tables=dict(self._stresses.tables))
            held.add("general_heads", nearest, heads[nearest] + shift, aquifer.k[0][nearest] * scale)
            heads = np.where(self.are_fixed, guess, solve(held))
        return heads


def _rows(stresses: Stresses, kind: Kind, width: int) -> tuple[Cells, Vector]:
    """The cells of those that can move any water, and their values by column."""
    rows = stresses.tables.get(kind, np.empty((0, 1 + width)))
    rows = rows[(rows[:, min(width, 2)] != 0) & np.isin(rows[:, 0], np.arange(stresses.fixed_heads.size))]
    return rows[:, 0].astype(np.int64), rows[:, 1:].T


def _sills(stresses: Stresses, count: int) -> Vector:
    """For each cell, the head above which an outlet takes water from it."""
    sills = np.full(count, np.inf)
    cells, (elevation, _) = _rows(stresses, "drains", 2)
    np.fmin.at(sills, cells, elevation)
    cells, (surface, _, depth) = _rows(stresses, "evapotranspiration", 3)
    np.fmin.at(sills, cells, surface - depth)
    return sills


def _groups(aquifer: Aquifer, stresses: Stresses) -> Cells:
    """For each cell, a number that it shares with all that it is joined to."""
    faces, count = aquifer.faces, aquifer.active.size
    ends = np.stack([faces.first, faces.second])
    # What names no cell is left for the assembler to refuse.
    is_open = (stresses.walls(aquifer)[1] * faces.size > 0) & np.isin(ends, np.flatnonzero(aquifer.active)).all(axis=0)
    links = sparse.coo_matrix((is_open[is_open], ends[:, is_open]), (count, count))
    return np.asarray(connected_components(links, directed=False)[1])


def _is_adrift(aquifer: Aquifer, stresses: Stresses, groups: Cells, is_transient: bool) -> Mask:
    """By group: whether its flows balance, and it has no boundary but outlets."""
    is_held = ~np.isnan(stresses.fixed_heads)
    is_held[_rows(stresses, "general_heads", 2)[0]] = is_held[_rows(stresses, "rivers", 3)[0]] = True
    if is_transient and (storage := aquifer.storage):
        is_held |= (storage.coefficient > 0) | storage.convertible & (storage.specific_yield > 0)
    (wells, (pumped,)), (wetted, (rain,)) = _rows(stresses, "wells", 1), _rows(stresses, "recharge", 1)
    owners, gains = groups[np.concatenate([wells, wetted])], np.concatenate([pumped, rain * aquifer.area[wetted]])
    net, gross = (np.bincount(owners, it, groups.max() + 1) for it in (gains, abs(gains)))
    return np.asarray((np.bincount(groups, is_held) == 0) & (abs(net) <= BALANCE * gross))
