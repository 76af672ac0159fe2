"""The residual `b − f(x)` of a saved system of any kind, by NumPy alone and in the precision of `x`.

Written from docs/nonlinear.md, and sharing nothing with the solver.
"""

import numpy as np

from faces import SEALED, capped_flow


class Saved:
    """A folder with A.npz, b.npy and perhaps terms.npz."""

    def __init__(self, folder):
        with np.load(folder / "A.npz") as matrix:
            self.indptr, self.indices, self.data = (matrix[name] for name in ("indptr", "indices", "data"))
        self.b, self.kind = np.load(folder / "b.npy"), None
        self.rows = np.repeat(np.arange(self.b.size, dtype=np.int32), np.diff(self.indptr))
        if (folder / "terms.npz").exists():
            with np.load(folder / "terms.npz") as terms:
                self.kind, self.starts, self.numbers = str(terms["kind"].astype(str)), terms["starts"], terms["numbers"]

    def residual(self, x):
        linear = np.add.reduceat(self.data * x[self.indices], self.indptr[:-1])
        if self.kind is None:
            return self.b - linear
        return self.b - np.where(np.diff(self.starts) > 0, KINDS[self.kind](self, x), linear)

    def scale(self, x):
        """What a relative tolerance is relative to: the residual of zero, or in groundwater the cells' outer flows."""
        if self.kind != "groundwater":
            return self.residual(np.zeros_like(x))
        linear = np.add.reduceat(self.data.astype(x.dtype), self.indptr[:-1]) * x
        return self.b - np.where(np.diff(self.starts) > 0, groundwater(self, x, only_outer=True), linear)

    def relative_residual(self, x, order=2):
        return float(np.linalg.norm(self.residual(x), order) / np.linalg.norm(self.scale(x), order))


def decision(system, x):
    """Walks through all the states' terms at once, an action and an outcome at a time."""
    numbers, best = system.numbers, np.full_like(x, -np.inf)
    states = np.flatnonzero(np.diff(system.starts))
    at = system.starts[states] + 1
    while states.size:
        counts, expected = numbers[at + 1].astype(np.int64), np.zeros(states.size, x.dtype)
        for outcome in range(counts.max()):
            has = counts > outcome
            pair = at[has] + 2 + 2 * outcome
            reached = system.indices[system.indptr[states[has]] + numbers[pair].astype(np.int64)]
            expected[has] += numbers[pair + 1] * x[reached]
        best[states] = np.maximum(best[states], numbers[at] + numbers[system.starts[states]] * expected)
        at = at + 2 + 2 * counts
        more = at < system.starts[states + 1]
        states, at = states[more], at[more]
    return x - best


def groundwater(system, h, only_outer=False):
    terms, cells = system.numbers.reshape(-1, 8), np.repeat(np.arange(h.size), np.diff(system.starts) // 8)
    out, unnamed = np.zeros_like(h), np.diff(system.starts)[system.rows] > 0

    def tagged(tag):
        return cells[terms[:, 0] == tag], *terms[terms[:, 0] == tag, 1:].T.astype(h.dtype)

    def beyond(cell, entry, fixed_head):
        place = system.indptr[cell] + np.maximum(entry, 0).astype(np.int64)
        unnamed[place[entry >= 0]] = False
        return np.where(entry >= 0, h[system.indices[place]], fixed_head)

    def cross(cell, entry, flow):
        np.add.at(out, cell, np.where(only_outer & (entry >= 0), 0, flow))

    def wet(head, bottom, thickness, least):
        return np.clip(head - bottom, least * thickness, thickness)

    def given_part(head, bottom, thickness):
        return np.minimum(wet(head, bottom, thickness, 0) / (1e-3 * thickness), 1)

    cell, bottom, thickness, *_ = tagged(0)
    own_bottom, own_thickness, own_part, pumped_part = np.zeros((4, h.size), h.dtype)
    own_bottom[cell], own_thickness[cell] = bottom, thickness
    pumped_part[cell] = given_part(h[cell], bottom, thickness)
    own_part[cell] = wet(h[cell], bottom, thickness, SEALED) / thickness

    cell, conductance, stage, floor, *_ = tagged(1)
    np.add.at(out, cell, conductance * (np.maximum(h[cell], floor) - stage))

    cell, entry, fixed_head, bottom, thickness, near, far, wall = tagged(2)
    other = beyond(cell, entry, fixed_head)
    own = h[cell], own_bottom[cell], own_thickness[cell], near
    cross(cell, entry, capped_flow(own, (other, bottom, thickness, far), wall))

    cell, entry, fixed_head, conductance, is_upper, top, lip, sort = tagged(3)
    other = beyond(cell, entry, fixed_head)
    upper, lower = np.where(is_upper, h[cell], other), np.where(is_upper, other, h[cell])
    dries, below = sort > 0, np.where(sort < 0, -sort, 1)
    lifted_part = np.where(dries, 0, np.where(sort < 0, given_part(lower, top - below, below), 1))
    free, full = (
        (upper - lip) * np.where(upper < lip, lifted_part, 1),
        np.where(dries, np.maximum(upper, lip), upper) - lower,
    )
    cross(cell, entry, np.where(is_upper, 1, -1) * conductance * np.where(lower < lip, free, full))

    cell, bottom, thickness, elastic, pores, past, *_ = tagged(4)
    t = wet(h[cell], bottom, thickness, 0)
    np.add.at(out, cell, elastic * t / thickness * (h[cell] - bottom - t / 2) + pores * t - past)

    cell, rate, *_ = tagged(5)
    np.add.at(out, cell, rate * pumped_part[cell])

    cell, entry, fixed_head, bottom, thickness, conductance, *_ = tagged(6)
    other = beyond(cell, entry, fixed_head)
    other_part = wet(other, bottom, thickness, SEALED) / thickness
    wet_part = np.where(h[cell] > other, own_part[cell], other_part)
    cross(cell, entry, conductance * wet_part * (h[cell] - other))

    cell, rate, surface, depth, *_ = tagged(7)
    np.add.at(out, cell, rate * np.clip(1 - (surface - h[cell]) / depth, 0, 1))

    cell, conductance, level, *_ = tagged(8)
    np.add.at(out, cell, conductance * np.minimum(h[cell] - level, 0))

    cell = system.rows[unnamed]
    cross(cell, system.indices[unnamed], -system.data[unnamed] * (h[cell] - h[system.indices[unnamed]]))
    return out


KINDS = {"decision": decision, "groundwater": groundwater}
