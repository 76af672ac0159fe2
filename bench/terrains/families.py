"""Ten families of small layered models. Each is drawn in metres and days, and may then get other units and another datum."""

from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from scipy import ndimage

Array = NDArray[Any]
AXES = ("y", "x", "layer")
LEVELS = ("top", "bottom", "head", "stage", "elevation", "surface")
POWERS = {
    (1, 0): (*LEVELS, "depth", "dy", "dx", "well_y", "well_x"),
    (3, -1): ("well_rate",),
    (1, -1): ("k", "k_vertical", "recharge", "evapotranspiration_rate"),
    (2, -1): ("conductance",),
    (0, -1): ("barrier_x", "barrier_y"),
    (-1, 0): ("specific_storage",),
}
"""Of length and of time, in the variables whose names end so."""


class Site:
    """A model in the making."""

    def __init__(self, seed: int, cells: float) -> None:
        self.dice, self.cells = np.random.default_rng(seed), cells
        self.fields: dict[str, Any] = {}
        self.wells: list[tuple[int, int, int, float]] = []

    def draw(self, least: float, most: float) -> float:
        return float(least * (most / least) ** self.dice.random())

    def chance(self, probability: float) -> bool:
        return bool(self.dice.random() < probability)

    def grid(self, layers: float, width: float, growth: float = 1.0) -> None:
        """The outermost cells are `growth` times as wide as those in the middle."""
        self.layers, aspect = int(layers), self.draw(0.6, 1.6)
        side = (self.cells / self.layers) ** 0.5
        self.plan = (max(int(side * aspect), 8), max(int(side / aspect), 8))
        spans = [np.linspace(-1, 1, count) for count in self.plan]
        self.dy, self.dx = (np.round(4 * width * growth ** (span**2)) / 4 for span in spans)
        self.y, self.x = np.meshgrid(*spans, indexing="ij")
        self.area, self.radius = np.outer(self.dy, self.dx), np.hypot(self.y, self.x)

    def noise(self, width: float) -> Array:
        field = ndimage.gaussian_filter(self.dice.normal(size=self.plan), width)
        return np.asarray((field - field.mean()) / field.std())

    def stack(self, layers: Any) -> Array:
        return np.stack([np.broadcast_to(it, self.plan) for it in layers], -1).astype(float)

    def ground(self, top: Array, thicknesses: Any, k: Any, spread: float, convertible: int) -> None:
        self.top, self.bottom = top, top[..., None] - self.stack(thicknesses).cumsum(-1)
        self.k = self.stack(it * np.exp(spread * self.noise(3)) for it in k)
        self.active = np.ones(self.k.shape, np.int8)
        self.fields |= {"convertible": np.arange(self.layers) < convertible, "k_vertical": self.k / self.draw(1, 100)}

    def boundary(self, where: Array, layer: int | None = 0, **values: Any) -> None:
        for name, value in values.items():
            field = self.fields.setdefault(name, np.full(self.k.shape, np.nan))
            np.copyto(field if layer is None else field[..., layer], value, where=where)

    def seepage(self, where: Any = True) -> None:
        self.boundary(where, drain_elevation=self.top, drain_conductance=self.area * self.draw(0.01, 10))

    def river(self, where: Array, stage: Any, depth: float, leakance: float) -> None:
        self.boundary(where, river_stage=stage, river_bottom=stage - depth, river_conductance=self.area * leakance)

    def evaporate(self, rate: Any, depth: float) -> None:
        values = {"rate": rate + 0 * self.top, "surface": self.top, "depth": depth + 0 * self.top}
        self.fields |= {f"evapotranspiration_{name}": value for name, value in values.items()}

    def pump(self, where: Array, count: int, layer: int, total: float) -> None:
        places = self.dice.permutation(np.argwhere(where & (self.active[..., layer] > 0)))[:count]
        self.wells += [(y, x, layer, -total / count * self.draw(0.3, 2)) for y, x in places]

    def rain(self, rate: Any) -> float:
        """Returns the volume."""
        self.fields["recharge"] = rate * (self.active > 0).any(-1)
        return float((self.fields["recharge"] * self.area).sum())


def karst(it: Site) -> None:
    """Conduits in tight limestone lead from sinkholes to a few springs, under a deep unsaturated zone."""
    it.grid(3, it.draw(25, 250))
    top = 130 + it.draw(10, 100) * (1 + it.x) + 5 * it.noise(5)
    it.ground(top, [(top - 60) / 2, (top - 60) / 2, 60], [it.draw(0.01, 1)] * 3, 1.0, 3)
    conduit = abs(it.noise(7)) < 0.12
    it.k[..., 2][conduit] = it.draw(1e2, 1e5)
    it.seepage()
    it.boundary(conduit & (it.x == -1), 2, drain_elevation=it.draw(5, 70), drain_conductance=it.draw(1e3, 1e6))
    rain = it.rain(it.draw(5e-5, 1e-3) * np.where(it.dice.random(it.plan) < 0.02, 30, it.dice.choice([0, 0.4])))
    it.pump(it.x > -1, 8, 2, rain * it.draw(0.01, 0.5))


def atoll(it: Site) -> None:
    """Low islets of sand on very permeable reef, with skimming wells and palms."""
    it.grid(4, it.draw(10, 100))
    top = 6 * np.exp(-(((it.radius - 0.65) / 0.17) ** 2)) - 4 + 0.8 * it.noise(4)
    it.ground(top, [top + 9, 8, 20, 100], [it.draw(2, 30), it.draw(0.01, 30), it.draw(200, 2000), 1000], 0.5, 1)
    it.active[it.radius > 0.98] = 0
    if it.chance(0.5):
        it.boundary(top < 0, fixed_head=0.0)
    else:
        it.boundary(top < 0, general_head=0.1 * (it.radius < 0.65), general_head_conductance=it.area * it.draw(0.1, 50))
    it.evaporate(np.where(top > 0, it.draw(1e-3, 6e-3), np.nan), it.draw(0.5, 4))
    it.pump(top > 0.5, 20, 0, it.rain(it.draw(3e-4, 6e-3) * (top > 0)) * it.draw(0.05, 1))


def polder(it: Site) -> None:
    """Parcels with their own drain levels under canals that stand higher, with sheet piles and deep wells."""
    it.grid(6, it.draw(10, 100))
    rows, columns = np.indices(it.plan)
    level = -it.dice.uniform(0.5, 6, it.plan)[rows // 13, columns // 17]
    canal = (rows % 13 == 0) | (columns % 17 == 0)
    top = np.where(canal, 1, level + 0.6 + 0.1 * it.noise(2))
    k = [it.draw(0.05, 3), it.draw(1e-4, 0.02), it.draw(10, 60), it.draw(1e-4, 0.1), 40, 10]
    it.ground(top, [1.5, top + 9, 25, 5, 40, 60], k, 0.7, int(it.dice.integers(1, 3)))
    it.river(canal, -0.4, 2, it.draw(0.01, 1))
    it.boundary(~canal, drain_elevation=level, drain_conductance=it.area * it.draw(0.01, 2))
    it.boundary(columns % 17 == 0, 1, barrier_x=it.draw(1e-6, 1e-2))
    it.evaporate(it.draw(3e-4, 4e-3), it.draw(0.3, 2))
    it.pump(~canal, 6, 4, it.rain(it.draw(3e-4, 3e-3)) * it.draw(0.005, 0.1))


def mine(it: Site) -> None:
    """An open pit cut through level layers, with seeping benches, a ring of wells and a telescoped grid."""
    it.grid(it.draw(6, 16), it.draw(10, 40), it.draw(2, 30))
    bench, k = it.draw(10, 40), it.draw(0.01, 3) * np.exp(-np.arange(it.layers) / it.draw(2, 10))
    top = 30 + 6 * it.noise(6).clip(-3, 3)
    it.ground(top, [top, *[bench] * (it.layers - 1)], k, it.draw(0.3, 2), it.layers)
    is_dug = np.arange(it.layers) < (it.layers - 2) * (1 - it.radius / 0.45)[..., None]
    it.active[is_dug] = 0
    it.seepage()
    wall = ndimage.binary_dilation(is_dug) & ~is_dug
    elevation = it.bottom + it.dice.choice([0, 0.1, bench / 2])
    it.boundary(wall, None, drain_elevation=elevation, drain_conductance=it.draw(10, 1e4))
    it.boundary(abs(it.x) == 1, 1, general_head=5.0, general_head_conductance=it.draw(1, 1e3))
    it.river(abs(it.y - 0.7 - 0.1 * np.sin(4 * it.x)) < 0.04, top - 2, 1, it.draw(1e-3, 0.1))
    it.rain(it.draw(5e-6, 5e-4))
    it.pump(abs(it.radius - 0.5) < 0.05, 12, it.layers // 2, k.mean() * bench**2 * it.draw(3, 300))


def playa(it: Site) -> None:
    """A closed desert basin, fed at the mountain front and by a wadi. Only evaporation and wells take water out."""
    it.grid(3, it.draw(200, 1500))
    top = it.draw(30, 400) * it.radius**2 + it.noise(4) * it.radius
    fill = 10 + it.draw(50, 300) * np.exp(-2 * it.radius**2)
    it.ground(top, [fill / 3, fill / 2, fill], [it.draw(0.5, 20) * (0.02 + it.radius)] * 3, 0.8, 3)
    it.evaporate(it.draw(2e-3, 8e-3), 0 if it.chance(0.1) else it.draw(0.3, 10))
    if it.chance(0.5):
        it.river((abs(it.y) < 0.025) & (it.x > 0.5), top, 0.2, it.draw(1e-4, 1e-2))
    it.pump(it.radius < 0.6, 40, 1, it.rain(it.draw(3e-6, 2e-4) * (it.radius > 0.95)) * it.draw(0.05, 1.5))


def hillslope(it: Site) -> None:
    """A metre or so of soil on steep, bumpy bedrock, which may leak."""
    it.grid(int(it.dice.integers(1, 4)), it.draw(2, 30))
    top = it.dx[0] * it.draw(0.03, 0.5) * (it.plan[1] / 2 * abs(it.x) + it.plan[0] / 8 * it.y + 2 * it.noise(4))
    soil = it.draw(0.3, 3) * np.exp(0.4 * it.noise(2))
    k = [it.draw(0.5, 50), it.draw(1e-4, 0.1), 1e-4]
    it.ground(top, [soil, 5, 30][: it.layers], k[: it.layers], 0.7, int(it.dice.integers(1, 4)))
    it.seepage()
    it.rain(it.draw(1e-4, 2e-2))
    if it.chance(0.4):
        it.evaporate(it.draw(5e-4, 4e-3), it.draw(0.2, 2))


def graben(it: Site) -> None:
    """Tilted fault blocks whose throws exceed their layers' thickness, with gouge in the faults."""
    it.grid(4, it.draw(50, 500), it.draw(1, 3))
    block = np.floor(3 * it.x + 0.25 * it.noise(8) + it.y)
    top = it.draw(5, 80) * abs(block) + it.draw(1, 30) * it.y + 2 * it.noise(4)
    k = [it.draw(1, 30), it.draw(1e-4, 0.1), it.draw(0.3, 10), 0.05]
    it.ground(top, [it.draw(10, 40), 10, 40, 80], k, 1.0, int(it.dice.integers(1, 5)))
    for axis, name in enumerate(("barrier_y", "barrier_x")):
        it.boundary((block != np.roll(block, -1, axis))[..., None], None, **{name: it.draw(1e-7, 1e-1)})
    it.seepage()
    it.river((block == 0) & (abs(it.noise(6)) < 0.2), top - 1, 1, it.draw(1e-3, 1))
    it.pump(abs(block) < 3, 15, 2, it.rain(it.draw(1e-5, 1e-3)) * it.draw(0.01, 0.2))


def varves(it: Site) -> None:
    """Dozens of thin beds of sand and clay that pinch out, under an infiltration pond."""
    it.grid(it.draw(16, 45), it.draw(2, 50))
    bed, sand, clay = it.draw(0.1, 1), it.draw(1, 50), it.draw(1e-4, 0.1)
    beds = [bed * np.exp(0.5 * it.noise(4)) for _ in range(it.layers)]
    top = it.stack(beds).sum(-1) + bed * it.x
    it.ground(top, beds, [clay if layer % 2 else sand for layer in range(it.layers)], 0.5, it.layers)
    it.active[..., 1:-1][it.stack(beds)[..., 1:-1] < 0.6 * bed] = -1
    stage = float(top.mean()) * it.draw(0.3, 0.8)
    shore = (it.x == -1)[..., None] & (it.bottom < stage - 0.01) & (it.active > 0)
    it.boundary(shore, None, fixed_head=stage)
    it.seepage()
    rain = it.rain(it.draw(1e-5, 1e-3) + it.draw(1e-3, 0.1) * (it.radius < 0.2))
    it.pump(it.x > 0, 4, (it.layers - 3) // 2 * 2, rain * it.draw(0.02, 0.5))


def terraces(it: Site) -> None:
    """Irrigated gravel steps on bare rock, in a winding valley. Between the fields no rain falls."""
    it.grid(int(it.dice.integers(1, 3)), it.draw(20, 150))
    across = abs(it.y - 0.3 * np.sin(4 * it.x))
    top = it.draw(2, 25) * np.floor(5 * across) + it.draw(1, 20) * it.x + 0.5 * it.noise(3)
    it.ground(top, [it.draw(4, 15)] * it.layers, [it.draw(10, 500)] * it.layers, 0.8, 2)
    it.active[across > 0.75] = 0
    it.seepage()
    it.river(across < 0.04, top - 1, 1, it.draw(0.05, 5))
    it.pump(across < 0.6, 25, it.layers - 1, it.rain(it.draw(3e-4, 5e-3) * (it.noise(3) > 0)) * it.draw(0.02, 1))


def excavation(it: Site) -> None:
    """A building pit inside cut-off walls, pumped hard, beside a river and over a leaking tunnel."""
    it.grid(5, it.draw(1, 5), it.draw(5, 60))
    k = [it.draw(0.5, 10), it.draw(10, 200), it.draw(1e-4, 1), it.draw(1, 30), 5]
    it.ground(0.2 * it.noise(5), [3, 8, 3, 10, 20], k, 0.6, int(it.dice.integers(2, 6)))
    inside, leakance = np.maximum(abs(it.x), abs(it.y)) < 0.3, it.draw(1e-6, 1e-2)
    for axis, name in enumerate(("barrier_y", "barrier_x")):
        it.boundary((inside != np.roll(inside, -1, axis))[..., None] & (np.arange(5) < 3), None, **{name: leakance})
    it.river(it.x == -1, -2.0, 3, it.draw(0.05, 5))
    it.seepage()
    it.boundary(abs(it.y + 0.6) < 0.03, 3, drain_elevation=-20.0, drain_conductance=it.draw(0.01, 3))
    it.rain(it.draw(1e-4, 1e-3) * (it.noise(2) > 0.3))
    it.pump(inside, 10, 1, it.draw(10, 5000))


FAMILIES: list[Callable[[Site], None]]
FAMILIES = [karst, atoll, polder, mine, playa, hillslope, graben, varves, terraces, excavation]


def draw(seed: int, cells: float, steps: int = 0) -> xr.Dataset:
    """The seed's last digit chooses the family."""
    it, family = Site(seed, cells), FAMILIES[seed % len(FAMILIES)]
    family(it)
    fields = it.fields | {name: getattr(it, name) for name in ("top", "bottom", "k", "active", "dy", "dx")}
    fields |= {"upstream_weighting": it.chance(0.35), "initial_head": it.top - it.draw(0.2, 10)}
    length, time = [(1.0, 1.0), (1.0, 1.0), (1.0, 86400.0), (1 / 0.3048, 86400.0)][it.dice.integers(4)]
    datum = float(it.dice.choice([0, 0, -400, 300, 4000]))
    y, x = (widths.cumsum() - widths / 2 for widths in (it.dy, it.dx))
    coordinates = {"y": y * length, "x": x * length, "layer": np.arange(it.layers)}
    if it.wells:
        rows, columns, layers, rates = map(np.array, zip(*it.wells, strict=True))
        fields |= {"well_y": y[rows], "well_x": x[columns], "well_layer": layers, "well_rate": rates}
    if steps:
        coordinates["time"] = time * it.draw(0.05, 300) * np.cumsum(it.dice.choice([1, 2]) ** np.arange(steps))
        fields |= {"specific_storage": it.draw(1e-6, 1e-3), "specific_yield": it.draw(0.005, 0.3)}
    model = xr.Dataset(coords=coordinates, attrs={"about": f"{family.__name__} {length:.1f} {time:.0f} {datum:.0f}"})
    for name, value in fields.items():
        for (of_length, of_time), endings in POWERS.items():
            if name.endswith(endings):
                value = (value + datum * name.endswith(LEVELS)) * length**of_length * time**of_time
        along = {"dy": "y", "dx": "x", "convertible": "layer", "well": "well"}.get(name.split("_")[0])
        model[name] = along or AXES[: np.ndim(value)], value
    if steps:
        model["recharge"] = xr.DataArray(it.dice.choice([0, 0.3, 1, 5], steps), dims="time") * model.recharge
    return model
