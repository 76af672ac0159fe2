"""Small random layered models, and their gradients held against central differences of whole solves.

They run from confined plains to thin soil on steps, with capped faces, dry cells, wells that fail, fixed heads, barriers,
missing layers, screens, hollows and an island.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr

from freewheel import NotCertified, sensitivity

CELLS, MAP = ("layer", "y", "x"), ("y", "x")
KINDS = (
    "confined",
    "drained",
    "standard",
    "upstream",
    "steep standard",
    "steep upstream",
    "arid standard",
    "arid upstream",
)
RTOLS = (1e-11, 1e-10, 1e-9)
"""Of the solves whose differences are taken: the first that rounding allows. The gradient has the default."""
STEPS = (1e-4, 1e-3, 1e-5, 1e-2, 1e-6)
"""A switch within the step spoils a difference, and so does rounding, so a miss is tried again with the others."""
NEGLIGIBLE = 1e-5
"""A derivative that is a smaller part of the objective is lost in the solves' own error, and is judged as if it were this."""


def draw(seed: int, side: int = 20) -> xr.Dataset:
    dice, kind = np.random.default_rng(seed), KINDS[seed % len(KINDS)]
    shape = layers, rows, columns = int(dice.integers(1, 5)), side + int(dice.integers(6)), side + int(dice.integers(6))
    dy, dx = dice.uniform(60, 140, rows), dice.uniform(60, 140, columns)
    places = {"y": -(dy.cumsum() - dy / 2), "x": dx.cumsum() - dx / 2, "dy": ("y", dy), "dx": ("x", dx)}
    model = xr.Dataset(coords={"layer": np.arange(layers) + 1, **places})
    is_steep, rise = kind.startswith(("steep", "arid")), np.arange(columns) / columns
    top = 20 + (40 * np.floor(5 * rise) / 5 if is_steep else 6 * rise) + dice.normal(0, 1 + is_steep, shape[1:])
    bottom = top - dice.uniform(3, 8, shape).cumsum(axis=0) - (0 if is_steep else 10)

    active = np.ones(shape, int)
    active[:, dice.random(shape[1:]) < 0.04] = 0
    active[1:-1][(dice.random(shape) < 0.1)[1:-1] & (active[1:-1] > 0)] = -1
    active[0, (dice.random(shape[1:]) < 0.05) & (layers > 1)] = 0
    active[:, :, :2] = active[:, 4:-4:3, 3:-4] = 1
    active[:, -4:, -4:], active[:, -3:, -3:] = 0, 1
    mainland = np.ones(shape[1:], bool)
    mainland[-4:, -4:] = False
    # Nothing gives water to an arid upland, which is left dry but for its hollows.
    mainland[:, columns // 2 :] &= not kind.startswith("arid")

    def some(share: float, values: Any, is_shallow: bool = True) -> tuple[tuple[str, ...], Any]:
        chosen = (dice.random(shape) < share) & mainland & (active > 0)
        chosen[1:] &= not is_shallow
        return CELLS, np.where(chosen, values, np.nan)

    def field(median: float) -> tuple[tuple[str, ...], Any]:
        return CELLS, median * dice.lognormal(0, 1, shape)

    fixed = np.full(shape, np.nan)
    fixed[0, ::2, 0], fixed[-1, 3, 1] = top[::2, 0] - 1, top[3, 1] - 1
    rain = mainland * dice.uniform(-1e-4, 8e-4, shape[1:])
    model = model.assign(top=(MAP, top), bottom=(CELLS, bottom), active=(CELLS, active), k=field(5))
    model = model.assign(fixed_head=(CELLS, fixed), recharge=(MAP, rain))
    model = model.assign({name: field(it) for name, it in (("k_y", 3), ("k_vertical", 0.1)) if dice.random() < 0.6})
    for name in "barrier_x", "barrier_y":
        model[name] = some(0.1, dice.lognormal(-4, 1, shape) * (dice.random(shape) > 0.1), is_shallow=False)
    model = model.assign(general_head=some(0.01, top - 2, is_shallow=False), general_head_conductance=field(5))
    if kind != "confined":
        stages = np.stack([some(0.03, top - 1 - system)[1] for system in range(2)])
        model = model.assign_coords(river_system=["main", "brook"])
        model["river_stage"] = ("river_system", *CELLS), stages
        model["river_conductance"] = ("river_system", *CELLS), dice.lognormal(2, 1, stages.shape)
        model["river_bottom"] = model["river_stage"] - 1
        model = model.assign(drain_elevation=some(0.3, top - 0.5), drain_conductance=field(30))
        model["evapotranspiration_rate"] = MAP, np.where(mainland & (dice.random(shape[1:]) < 0.3), 3e-4, np.nan)
        model = model.assign(evapotranspiration_surface=model["top"], evapotranspiration_depth=2.0)
    if kind not in KINDS[:2]:
        convertible = (np.arange(layers) < dice.integers(1, 4))[:, None, None] & (dice.random(shape) < 0.95)
        model = model.assign(convertible=(CELLS, convertible), upstream_weighting=kind.endswith("upstream"))

    # The last well asks for nothing, and is where the derivative by pumping is checked.
    y, x = 4 + 3 * dice.integers(4, size=6), dice.integers(3, columns - 4, size=6)
    is_screened, rates = np.arange(6) < 2, np.array([-60, 30, -100, -2000 if is_steep else -200, -20, -1e-2])
    screens = {"screen_top": bottom[0, y, x] + 2, "screen_bottom": bottom[-is_screened.astype(int), y, x] + 1}
    wells = {"y": model["y"].values[y], "x": model["x"].values[x], "rate": rates, **screens}
    return model.assign({f"well_{name}": ("well", values) for name, values in wells.items()})


def objective(model: xr.Dataset, seed: int) -> dict[str, Any]:
    """By turns a head, a flow, and a misfit of many."""
    dice = np.random.default_rng([seed, 1])
    y, x = 4 + 3 * dice.integers(4, size=6), dice.integers(3, model.sizes["x"] - 4, size=6)
    heads: list[dict[str, Any]] = [
        {"y": model["y"].values[i], "x": model["x"].values[j]} for i, j in zip(y, x, strict=True)
    ]
    for head in heads:
        head |= (
            {"layer": dice.choice(model["layer"])} if dice.random() < 0.6 else {"screen_top": 99, "screen_bottom": -99}
        )
    flows: list[dict[str, Any]] = [{"boundary": "fixed heads", "y": (-900, 0)}, {"boundary": "fixed heads"}]
    if model["general_head"].where(model["fixed_head"].isnull()).count():
        flows += [{"boundary": "general heads"}]
    if "river_stage" in model:
        flows += [{"boundary": "rivers", "system": "brook"}, {"boundary": "drains", "x": (0, 1200), "layer": 1}]
        flows += [{"boundary": "evapotranspiration"}]
    if KINDS[seed % len(KINDS)].startswith("arid"):
        heads = [it | {"x": model["x"].values[1]} for it in heads]
    turn = seed // len(KINDS) % 3
    if turn < 2:
        return {"flows": flows[dice.integers(len(flows))]} if turn else {"heads": heads[0]}
    return {
        "heads": [it | {"observed": dice.uniform(15, 30), "weight": dice.uniform(0.5, 2)} for it in heads],
        "flows": [it | {"observed": dice.uniform(-300, 0), "weight": 0.02} for it in flows],
    }


@dataclass
class Trial:
    seed: int
    errors: dict[str, float]
    """For each parameter, along a random direction: the miss, over the root of the squares of the cells' parts."""


def trial(seed: int, side: int = 20) -> Trial:
    model, dice = draw(seed, side), np.random.default_rng([seed, 2])
    of: dict[str, Any] = objective(model, seed) | {"time_limit_s": 120}
    errors = {}
    found = sensitivity.gradient(model, blocks=int(dice.integers(1, 7)), **of)

    rtols = list(RTOLS)

    def value(changed: xr.Dataset) -> float:
        while True:
            try:
                return float(sensitivity.gradient(changed, by="recharge", rtol=rtols[0], blocks=1, **of)["objective"])
            except NotCertified:
                if rtols.pop(0) == RTOLS[-1]:
                    raise

    for name in sorted(map(str, found.data_vars.keys() - {"objective", "simulated"})):
        if name == "pumping":
            well, variable = model.isel(well=-1), "well_rate"
            direction = xr.DataArray([0, 0, 0, 0, 0, -5.0], dims="well")
            parts = 5 * found[name].sel(layer=1, y=well["well_y"], x=well["well_x"])
        else:
            variable, direction = name, model[name] * dice.normal(size=model[name].shape)
            parts = found[name] * direction
        slope, size = float(parts.sum()), float(np.sqrt((parts**2).sum()))
        misses = []
        for step in STEPS:
            up, down = (value(model.assign({variable: model[variable] + it * direction})) for it in (step, -step))
            misses.append(abs((up - down) / (2 * step) - slope) / (max(size, NEGLIGIBLE * abs(up)) or 1))
            if misses[-1] < 1e-5:
                break
        errors[name] = min(misses)
    return Trial(seed, errors)
