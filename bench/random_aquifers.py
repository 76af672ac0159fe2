"""Small random aquifers, and their water balance in extended precision by code that shares nothing with the solver.

They run from flat, wet plains to thin soil on steep hills, in every formulation and with every kind of stress. Wells
may ask for far more than there is, so some have no steady state at all.
"""

from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from faces import SEALED, capped_flow
from freewheel import groundwater
from freewheel.groundwater import Aquifer, Barriers, Plan, Storage, Stresses

WIDE = np.longdouble
assert np.finfo(WIDE).eps < 1e-18, "these checks need a long double that is longer than a double"
NEARLY_DRY, DOWN = 1e-3, 2


@dataclass
class Problem:
    aquifer: Aquifer
    stresses: Stresses
    start: np.ndarray
    duration: float | None = None

    def save(self, folder):
        groundwater.save(folder, self.aquifer, self.stresses, self.start, self.duration)
        return folder

    @property
    def free(self):
        return self.aquifer.active & np.isnan(self.stresses.fixed_heads)

    def balance(self, x, is_supported=True):
        """What each free cell gains in all, which should be nothing; and what it gains from all but free cells."""
        fixed, faces, free = self.stresses.fixed_heads, self.aquifer.faces, self.free
        heads = np.where(np.isnan(fixed), x, fixed).astype(WIDE)
        outer, inner, flow = self._stresses(heads), np.zeros_like(heads), self._flows(heads)
        outer += self._support(heads) * is_supported
        for cells, others, gain in (faces.first, faces.second, -flow), (faces.second, faces.first, flow):
            np.add.at(inner, cells, gain * free[others])
            np.add.at(outer, cells, gain * ~free[others])
        return (inner + outer) * free, outer * free

    def is_overdrawn(self):
        """Whether some connected part loses water however low its heads, or gains it however high."""
        faces, free = self.aquifer.faces, self.free
        inner = free[faces.first] & free[faces.second]
        links = sparse.coo_matrix((inner[inner], (faces.first[inner], faces.second[inner])), (free.size,) * 2)
        _, part = connected_components(links, directed=False)
        lowest, highest = (
            np.bincount(part, np.float64(self.balance(np.full(free.size, it), False)[1])) for it in (-1e18, 1e18)
        )
        return bool((lowest < 0).any() or (highest > 0).any())

    def _wet(self, heads, least_part):
        thickness = WIDE(self.aquifer.top - self.aquifer.bottom)
        return np.clip(heads - self.aquifer.bottom, least_part * thickness, thickness)

    def _flows(self, heads):
        """Across each face, from its first cell to its second."""
        ground, faces, wall = self.aquifer, self.aquifer.faces, self.stresses.walls(self.aquifer)[0]
        one, other, is_vertical, k = faces.first, faces.second, faces.axis == DOWN, np.array(ground.k, WIDE)
        thickness = WIDE(ground.top - ground.bottom)
        wet = np.where(ground.convertible, self._wet(heads, SEALED), thickness)
        near, far = faces.first_distance / k[faces.axis, one], faces.second_distance / k[faces.axis, other]
        here, there = np.where(is_vertical, 1, thickness[one]), np.where(is_vertical, 1, thickness[other])
        size, drop = ground.active[one] * ground.active[other] * faces.size, heads[one] - heads[other]
        conductance = size / (near / here + far / there + 2 * wall / (here + there))
        if ground.formulation == "newton":
            return conductance * np.where(is_vertical, 1, (wet / thickness)[np.where(drop > 0, one, other)]) * drop

        floor = np.where(ground.convertible, ground.bottom, -np.inf)
        sideways = capped_flow((heads[one], floor[one], here, near), (heads[other], floor[other], there, far), wall)
        falls = (ground.formulation == "perched") & ground.convertible[other]
        lip, dries = ground.bottom[one], ground.convertible[one]
        fall = heads[one] - lip
        free = fall * np.where(fall >= 0, 1, np.where(dries, 0, self._given_part(heads)[other]))
        full = np.where(dries, np.maximum(heads[one], lip) - heads[other], drop)
        down = np.where(falls, np.where(heads[other] < lip, free, full), drop)
        return np.where(is_vertical, conductance * down, size * sideways)

    def _support(self, heads):
        """What holds up a dry cell that no other cell and no general head does."""
        ground, faces = self.aquifer, self.aquifer.faces
        level = ground.bottom - (0 if ground.formulation == "newton" else 0.01) * (ground.top - ground.bottom)
        is_down = (faces.axis == DOWN) & ground.active[faces.first] & ground.active[faces.second] & (faces.size > 0)
        upper, lower, is_held = faces.first[is_down], faces.second[is_down], ~ground.convertible
        falls = (ground.formulation == "perched") & ground.convertible[lower]
        while not is_held[reached := lower[is_held[upper] & ~falls]].all():
            is_held[reached] = True
        is_held[upper[~falls]] = True
        np.minimum.at(level, upper[falls], ground.top[lower[falls]])
        outlets = np.fmin(ground.bottom, self.stresses.fixed_heads)
        for kind, table in self.stresses.tables.items():
            cells = table[:, 0].astype(int)
            is_held[cells] |= kind == "general_heads"
            if kind in ("general_heads", "rivers", "drains"):
                np.minimum.at(outlets, cells, table[:, 1])
            elif kind == "evapotranspiration":
                np.minimum.at(outlets, cells, table[:, 1] - table[:, 3])
        above, below = upper[~falls], lower[~falls]
        while (outlets[above] < outlets[below]).any():
            np.minimum.at(outlets, below, outlets[above])
        level = np.minimum(level, outlets)
        conductance = 1e-6 * np.minimum(*ground.k[:2]) * (ground.top - ground.bottom)
        return np.where(is_held, 0, conductance * np.maximum(level - heads, 0))

    def _given_part(self, heads):
        return np.minimum(self._wet(heads, 0) / (WIDE(NEARLY_DRY) * (self.aquifer.top - self.aquifer.bottom)), 1)

    def _stresses(self, heads):
        ground, gains = self.aquifer, np.zeros_like(heads)
        given_part = self._given_part(heads)
        for kind, table in self.stresses.tables.items():
            cells, (first, *rest) = table[:, 0].astype(int), table[:, 1:].T.astype(WIDE)
            if kind in ("recharge", "wells"):
                rate = first * (ground.area[cells] if kind == "recharge" else 1)
                gain = rate * np.where((rate < 0) & ground.convertible[cells], given_part[cells], 1)
            elif kind == "evapotranspiration":
                gain = -rest[0] * ground.area[cells] * np.clip(1 - (first - heads[cells]) / rest[1], 0, 1)
            else:
                floor = {"rivers": rest[-1], "drains": first, "general_heads": -np.inf}[kind]
                gain = rest[0] * (first - np.maximum(heads[cells], floor))
            np.add.at(gains, cells, gain)
        if self.duration:
            gains += (self._stored(WIDE(self.start)) - self._stored(heads)) / self.duration
        return gains

    def _stored(self, heads):
        ground, storage = self.aquifer, self.aquifer.storage
        wet, elastic = self._wet(heads, 0), WIDE(storage.coefficient)
        unconfined = elastic * wet / (ground.top - ground.bottom) * (heads - ground.bottom - wet / 2)
        return ground.area * np.where(storage.convertible, unconfined + storage.specific_yield * wet, elastic * heads)


def draw(random, formulation=None):
    """Each part of it is tied to something that can hold its level."""
    rows, columns, layers = random.integers(1, 13), random.integers(2, 13), random.integers(1, 5)
    units = 10.0 ** (random.choice([0, 0, 0, 1]) * random.uniform(-100, 100))
    aquifer = _ground(
        random, (rows, columns, layers), units, formulation or random.choice(["standard", "newton"] * 2 + ["perched"])
    )
    stresses = _stresses(random, aquifer, layers, units)
    top_layer = np.s_[::layers]
    depth = random.choice([0, 0.3, 1.5]) * (aquifer.top - aquifer.bottom)[top_layer]
    start = (aquifer.top[top_layer] - depth * random.random(depth.size)).repeat(layers)
    return Problem(aquifer, stresses, start, random.lognormal(3, 2) / units if random.random() < 0.3 else None)


def _ground(random, shape, units, formulation):
    rows, columns, layers = shape
    count, spread = rows * columns * layers, random.choice([0.5, 1.5, 3])
    plan = Plan.of_rectangles(*(random.uniform(10, 200, length) for length in (rows, columns)))
    relief = random.choice([0, 0.3, 3, 15])
    slopes = [random.normal(random.uniform(-1, 1), 1, length).cumsum() for length in (rows, columns)]
    land = random.choice([0, 300, 3000]) + relief * (slopes[0][:, None] + slopes[1] + random.normal(0, 0.3, shape[:2]))
    thickness = random.uniform(2, 40, layers) * random.lognormal(0, 0.3, shape)
    levels = np.concatenate([land[..., None], land[..., None] - thickness.cumsum(axis=2)], axis=2)
    top, bottom = levels[..., :-1].ravel(), levels[..., 1:].ravel()
    k = units * (random.lognormal(0, spread, layers) * random.lognormal(0, spread, shape)).ravel()
    layer = np.arange(count) % layers
    convertible = [layer == 0, layer >= 0, random.random(count) < 0.5, layer < 0][
        random.choice(4, p=[0.4, 0.4, 0.1, 0.1])
    ]
    # The top layer is whole, and the others end here and there.
    active = layer < random.integers(1 if random.random() < 0.3 else layers, layers + 1, rows * columns).repeat(layers)
    storage = Storage(random.uniform(1e-6, 1e-3, count), convertible, random.uniform(0.01, 0.3, count))
    conductivities = k, k * random.choice([1, 0.3]), k * random.choice([1, 0.1, 0.001])
    ground = active, top, bottom, plan.area.repeat(layers), conductivities, convertible
    return Aquifer(*ground, plan.faces(top - bottom, np.zeros(top.size, bool)), str, storage, formulation)


def _stresses(random, ground, layers, units):
    stresses, surface = Stresses(np.full(ground.top.size, np.nan)), np.arange(0, ground.top.size, layers)

    def some(cells, most):
        return random.choice(cells, random.integers(1, max(2, int(most) + 1)))

    def within(cells):
        return ground.top[cells] - random.uniform(0, 0.5, cells.size) * (ground.top - ground.bottom)[cells]

    def beds(cells):
        return units * random.lognormal(4, 2, cells.size)

    rain = units * 10.0 ** random.uniform(-6, -2)
    stresses.add("recharge", surface, rain * random.lognormal(0, 0.5, surface.size) * (random.random() < 0.9))
    has_drains, has_rivers, has_heads, has_lake = random.permutation([True, *(random.random(3) < 0.4)])
    if has_drains:
        cells = surface if random.random() < 0.5 else some(surface, surface.size / 3)
        stresses.add("drains", cells, ground.top[cells] - random.choice([0, 1]), beds(cells))
    if has_rivers:
        stage = within(cells := some(surface, surface.size / 4))
        stresses.add("rivers", cells, stage, beds(cells), stage - random.uniform(0, 2, cells.size))
    if has_heads:
        stresses.add("general_heads", cells := some(np.flatnonzero(ground.active), 3), within(cells), beds(cells))
    if has_lake:
        cells = some(surface[1:], 3)
        stresses.fixed_heads[cells] = within(cells)
    if random.random() < 0.4:
        rate, depth = rain * random.uniform(0.2, 5), random.uniform(0.5, 8, surface.size)
        stresses.add("evapotranspiration", surface, ground.top[surface], rate, depth)
    if random.random() < 0.7:
        cells = some(np.flatnonzero(ground.active), 5)
        share = random.lognormal(-1.5, 1.5, cells.size) * random.choice([-1, 1], cells.size, p=[0.9, 0.1])
        stresses.add("wells", cells, share * rain * ground.area[surface].sum())
    if random.random() < 0.3:
        faces, count = ground.faces, ground.faces.axis.size
        walled = (
            (faces.axis != DOWN)
            & ground.active[faces.first]
            & ground.active[faces.second]
            & (random.random(count) < 0.1)
        )
        stresses.barriers.append(
            Barriers(faces.first[walled], faces.second[walled], units * random.lognormal(-5, 2, walled.sum()))
        )
    return stresses
