"""Seven families of regional models. Each draws its coefficients over the range that such ground can have."""

import numpy as np

from basin import Window

from .region import Array, Region, Variables


def general_heads(where: Array, head: Array | float, conductance: Array | float) -> Variables:
    return _only(where, general_head=head, general_head_conductance=conductance)


def rivers(where: Array, stage: Array, depth: float, conductance: Array | float) -> Variables:
    return _only(where, river_stage=stage, river_bottom=stage - depth, river_conductance=conductance)


def drains(where: Array, elevation: Array, conductance: Array | float) -> Variables:
    return _only(where, drain_elevation=elevation, drain_conductance=conductance)


def evapotranspiration(where: Array, rate: float, surface: Array, depth: float) -> Variables:
    values = _only(where, rate=rate, surface=surface, depth=depth)
    return {f"evapotranspiration_{name}": it for name, it in values.items()}


def _only(where: Array, **variables: Array | float) -> Variables:
    return {name: np.where(where, values, np.nan) for name, values in variables.items()}


def strata(active: Array, top: Array, thickness: Array, k: Array, anisotropy: float) -> Variables:
    """A layer pinches out where it would be under 10 cm thick, and the cells above and below then touch."""
    thickness = np.broadcast_to(np.where(thickness < 0.1, 0, thickness), k.shape)
    active = (active * np.where(thickness > 0, 1, -1)).astype(np.int8)
    bottom = top[..., None] - thickness.cumsum(axis=-1)
    return {"active": active, "top": top, "bottom": bottom, "k": k, "k_vertical": anisotropy * k}


def thicknesses(aquifer: Variables) -> Array:
    return np.asarray(-np.diff(aquifer["bottom"], prepend=aquifer["top"][..., None]))


def areas(region: Region, window: Window) -> Array:
    return np.outer(region.widths[window.rows], region.widths[window.columns])


def wells(region: Region, window: Window, aquifer: Variables, screen: slice, depth_a_day: float) -> Array:
    """On average they take so much from the land. A few take most, and each shares its rate by transmissivity."""
    density = region.draw("wells", 1e-3, 5e-2)
    sizes = 0.22 / (0.01 + region.dice("well sizes", window))
    rates = (region.dice("wells", window) < density) * sizes * depth_a_day * areas(region, window) / density
    shares = np.zeros_like(aquifer["k"])
    shares[..., screen] = (aquifer["k"] * thicknesses(aquifer) * (aquifer["active"] > 0))[..., screen]
    transmissivity = shares.sum(axis=-1, keepdims=True)
    # Nobody fits a pump that would need a drawdown of much over 100 m.
    return np.asarray(shares * np.minimum(rates[..., None] / np.maximum(transmissivity, 1e-30), 200))


class Hills(Region):
    """Two confined layers under hills, from desert to rain forest, drained by seepage at the surface."""

    convertible = [False, False]

    @property
    def widths(self) -> Array:
        return np.full(self.side, round(self.draw("width", 250, 1000)), float)

    def aquifer(self, window: Window) -> Variables:
        shape = self.field("hills", window, 37) + 0.15 * self.field("knolls", window, 6)
        top = 800 + self.draw("relief", 20, 300) * shape
        land = np.ones(top.shape, bool)
        k = 10 ** (1.5 * self.field("rock", window, 19) - 1).round().clip(-4, 1)[..., None].repeat(2, axis=-1)
        variables = strata(land[..., None], top, np.array([5.0, 45]), k, self.draw("anisotropy", 0.01, 1))
        if self.chance("plants", 1 / 3):
            variables |= evapotranspiration(land, self.draw("thirst", 1e-4, 5e-3), top, self.draw("roots", 0.5, 5))
        return variables | drains(land, top, self.draw("drains", 1e3, 1e8))

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[float, float]:
        return self.draw("recharge", 1e-6, 1e-3), 0.0


class Globe(Region):
    """Continents and islands in a box that is 85% sea: two confined layers, mountains, rivers and drains."""

    ACTIVE_PART = 0.15
    convertible = [False, False]

    @property
    def widths(self) -> Array:
        return np.full(self.side, round(self.draw("width", 500, 10_000)), float)

    def aquifer(self, window: Window) -> Variables:
        inland = self.field("land", window, self.side // 7 + 1) + 0.2 * self.field("bays", window, 5, 23) - 1.08
        land, valley, area = inland > 0, abs(self.field("valleys", window, 17, 67)), areas(self, window)
        rough = 0.3 + valley + 0.1 * self.field("peaks", window, 3) ** 2
        top = 1 + self.draw("relief", 30, 1500) * inland.clip(0, 1) * rough
        rock = 1.5 * self.field("rock", window, 13, 59)[..., None] + 0.5 * self.fields("beds", window, 29)
        thickness = [self.draw("cover", 3, 30), 100] * np.exp(0.6 * self.fields("thickness", window, 31))
        k = (10 ** (rock - 1).round()).clip(1e-4, 30)
        shore = land & (inland < 0.06)
        river = land & ~shore & (valley < 0.06)
        return (
            strata(land[..., None], top, thickness, k, self.draw("anisotropy", 0.01, 1))
            | general_heads(shore, 0.0, area / self.draw("sea bed", 10, 1000))
            | rivers(river, top - 1, 2, area / self.draw("river beds", 30, 3000))
            | drains(land & ~shore, top, area / self.draw("drains", 1, 1000))
        )

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[Array, float]:
        return self.draw("recharge", 1e-5, 1e-3) * np.exp(self.field("climate", window, 149)), 0.0


class Coast(Region):
    """Six thick layers beside the sea, with a water table, clays, rivers, drains, and many wells under the first clay."""

    ACTIVE_PART = 0.45
    convertible = [True] + 5 * [False]

    @property
    def widths(self) -> Array:
        return np.full(self.side, round(self.draw("width", 100, 500)), float)

    def aquifer(self, window: Window) -> Variables:
        bays = 0.3 * self.field("land", window, self.side // 4 + 1) + 6 / self.side * self.field("bays", window, 5, 19)
        inland = (0.2 + self.position(window)[1] + bays) * self.side / 2
        land, valley, area = inland > 0, abs(self.field("valleys", window, 29, 83)), areas(self, window)
        top = 2 + self.draw("relief", 10, 120) * (inland / 25).clip(0, 1) * (0.5 + valley)
        thickness = [self.draw("cover", 20, 150), 10, 60, 25, 150, 200] * np.exp(0.2 * self.fields("beds", window, 41))
        spread = self.draw("spread", 0.7, 1.6) * np.array([1.2, 2, 1.2, 1.5, 1, 0.8])
        k = [8, 3e-3, 15, 1e-4, 3, 0.2] * np.exp(spread * self.fields("k", window, 5, 17, 61))
        active = inland[..., None] > self.side * np.array([0, 0.03, 0.03, 0.15, 0.15, 0.35])
        beds = area / self.draw("beds", 10, 1000) * np.exp(self.field("silt", window, 11))
        shore = land & (inland < 2)
        river = land & ~shore & (valley < 0.04)
        return (
            strata(active, top, thickness, k, self.draw("anisotropy", 0.02, 0.5))
            | general_heads(shore, 0.0, beds)
            | rivers(river, top - 1, 2, beds)
            | drains(land & ~shore & ~river, top, area / self.draw("drains", 1, 200))
        )

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[float, Array]:
        recharge = self.draw("recharge", 3e-5, 1.5e-3)
        return recharge, wells(self, window, aquifer, slice(2, 3), recharge * self.draw("pumped", 0.05, 2))


class Delta(Region):
    """Nine layers of a lowland, five of them convertible: uneven cells, pinch-outs, faults, ditches and crops."""

    ACTIVE_PART = 0.7
    convertible = 5 * [True] + 4 * [False]

    @property
    def widths(self) -> Array:
        return np.asarray(np.round(self.draw("width", 25, 250) * (1 + 3 * np.linspace(-1, 1, self.side) ** 2)))

    def aquifer(self, window: Window) -> Variables:
        bays = 0.15 * self.field("land", window, self.side // 5 + 1) + 4 / self.side * self.field("bays", window, 7)
        inland = (0.6 + self.position(window)[0] + bays) * self.side / 2
        land, valley, area = inland > 0, abs(self.field("valleys", window, 23, 89)), areas(self, window)
        ridges = self.field("ridges", window, 31).clip(0) ** 2 * valley.clip(0, 1)
        top = 1 + (inland / 20).clip(0, 1) * (2 + valley + self.draw("relief", 1, 30) * ridges)
        is_clay = np.arange(9) % 2 == 1
        beds = self.fields("beds", window, 13, 47)
        thickness = [4, 3, 12, 4, 25, 8, 40, 12, 70] * np.where(is_clay, (0.7 + beds).clip(0), np.exp(0.4 * beds))
        clay = self.draw("clay", 1e-4, 5e-2)
        k = np.where(is_clay, clay, [2, 0, 15, 0, 30, 0, 25, 0, 10])
        k = k * np.exp(self.draw("spread", 0.4, 1.6) * self.fields("k", window, 5, 19, 71))
        shore = land & (inland < 2)
        river = land & ~shore & (valley < 0.06)
        return (
            strata(land[..., None], top, thickness, k, self.draw("anisotropy", 0.03, 1))
            | self.faults(window)
            | general_heads(shore, 0.0, area / self.draw("sea bed", 1, 300))
            | rivers(river, top - 1, 1.5, area / self.draw("river beds", 1, 300))
            | drains(land & ~shore, top - self.draw("ditches", 0.1, 1), area / self.draw("drains", 1, 500))
            | evapotranspiration(land, self.draw("thirst", 2e-4, 4e-3), top - 0.3, self.draw("roots", 0.3, 3))
        )

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[float, Array]:
        recharge = self.draw("recharge", 1e-4, 3e-3)
        return recharge, wells(self, window, aquifer, slice(2, 7), recharge * self.draw("pumped", 0.02, 0.7))


class Deep(Region):
    """Basins filled with 24 layers, ten of them convertible: a clay that pinches out, faults and heavy pumping."""

    ACTIVE_PART = 0.85
    convertible = 10 * [True] + 14 * [False]

    @property
    def widths(self) -> Array:
        return np.full(self.side, round(self.draw("width", 200, 1600)), float)

    def aquifer(self, window: Window) -> Variables:
        flank, area, layer = abs(self.field("basins", window, 23, 79)), areas(self, window), np.arange(24)
        top = 300 + 8 * self.field("plain", window, 131) + self.draw("relief", 5, 80) * flank**1.5
        thickness = self.draw("beds", 4, 15) * 1.07**layer * np.exp(0.2 * self.fields("beds", window, 37))
        thickness[..., 10] *= (1.2 - flank + 0.4 * self.field("lake", window, 19)).clip(0)
        k = self.draw("fill", 1, 30) * np.exp(self.draw("spread", 0.5, 2) * self.fields("k", window, 4, 13, 53))
        k *= np.where(layer == 10, self.draw("clay", 1e-6, 1e-3), 0.9**layer)
        land, river = np.ones(top.shape, bool), flank < 0.05
        lakes = (flank < 0.02) | (self.position(window)[0] < 2 / self.side - 1)
        return (
            strata(flank[..., None] < 6 - 0.23 * layer, top, thickness, k, self.draw("anisotropy", 0.003, 0.3))
            | self.faults(window)
            | general_heads(lakes, top - 1, area / self.draw("lake beds", 100, 10_000))
            | rivers(river, top - 1, 1, area / self.draw("river beds", 30, 3000))
            | drains(land, top, area / self.draw("drains", 1, 1000))
            | evapotranspiration(land, self.draw("thirst", 5e-4, 6e-3), top, self.draw("roots", 1, 10))
        )

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[float, Array]:
        recharge = self.draw("recharge", 1e-5, 1e-3)
        return recharge, wells(self, window, aquifer, slice(5, 16), recharge * self.draw("pumped", 0.2, 1.2))


class Mountains(Region):
    """Thin soil on steep, weathered rock. Much of the soil is dry, and shallow wells fail."""

    @property
    def convertible(self) -> list[bool]:
        return [True, self.chance("second water table", 0.5), False]

    @property
    def widths(self) -> Array:
        return np.full(self.side, round(self.draw("width", 50, 500)), float)

    def aquifer(self, window: Window) -> Variables:
        valley, area = abs(self.field("valleys", window, 23, 61)), areas(self, window)
        shape = 2 + 0.5 * self.field("range", window, 173) + valley + 0.02 * self.field("crags", window, 3)
        top = self.draw("relief", 20, 400) * shape
        thickness = [self.draw("soil", 2, 20), 20, 100] * np.exp(0.3 * self.fields("beds", window, 17))
        k = np.array([self.draw("soil's k", 0.3, 30), self.draw("regolith", 0.01, 1), self.draw("rock", 1e-4, 0.3)])
        k = k * np.exp(self.draw("spread", 0.5, 1.5) * self.fields("k", window, 5, 19))
        land = np.ones(top.shape, bool)
        return (
            strata(land[..., None], top, thickness, k, self.draw("anisotropy", 0.05, 1))
            | (self.faults(window) if self.chance("faulted", 0.5) else {})
            | rivers(valley < 0.04, top - 0.5, 0.5, area / self.draw("river beds", 10, 1000))
            | drains(land, top, area / self.draw("drains", 1, 100))
        )

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[float, Array]:
        recharge = self.draw("recharge", 2e-5, 3e-3)
        return recharge, wells(self, window, aquifer, slice(0, 1), recharge * self.draw("pumped", 0.02, 1))


class Valleys(Region):
    """One layer of alluvium on uneven, tight bedrock. It thins to a sheet on the flanks, and its wells ask too much."""

    convertible = [True]

    @property
    def widths(self) -> Array:
        return np.full(self.side, round(self.draw("width", 25, 250)), float)

    def aquifer(self, window: Window) -> Variables:
        flank, area = abs(self.field("valleys", window, 43, 131)), areas(self, window)
        top = 200 + self.draw("relief", 2, 60) * (flank + 0.3 * self.field("plain", window, 251))
        fill = self.draw("fill", 10, 80) * np.exp(0.2 * self.field("bedrock", window, 7, 23) - flank)
        k = self.draw("gravel", 0.5, 100) * np.exp(self.draw("spread", 0.3, 1.5) * self.fields("k", window, 5, 19))
        land = np.ones(top.shape, bool)
        variables = strata(land[..., None], top, 1 + fill[..., None], k, 1.0)
        if self.chance("plants", 1 / 3):
            variables |= evapotranspiration(land, self.draw("thirst", 2e-4, 4e-3), top, self.draw("roots", 0.3, 1))
        return (
            variables
            | (self.faults(window) if self.chance("faulted", 1 / 3) else {})
            | rivers(flank < 0.03, top - 1, 1, area / self.draw("river beds", 1, 300))
            | drains(land, top, area / self.draw("drains", 1, 100))
        )

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[float, Array]:
        recharge = self.draw("recharge", 2e-5, 2e-3)
        return recharge, wells(self, window, aquifer, slice(0, 1), recharge * self.draw("pumped", 0.05, 2))


FAMILIES: dict[str, type[Region]] = {
    family.__name__.lower(): family for family in (Hills, Globe, Coast, Delta, Deep, Mountains, Valleys)
}
