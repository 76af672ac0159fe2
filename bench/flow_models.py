"""Random models with all that a national one has, and the same in MODFLOW 6's terms. Nothing here uses the solver."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from flopy import mf6

CELL = ("layer", "y", "x")
SYSTEMS = {
    "river": ("RIV", mf6.ModflowGwfriv, ["river_stage", "river_conductance", "river_bottom"]),
    "drain": ("DRN", mf6.ModflowGwfdrn, ["drain_elevation", "drain_conductance"]),
    "general_head": ("GHB", mf6.ModflowGwfghb, ["general_head", "general_head_conductance"]),
}
UTM = (
    'PROJCS["WGS 84 / UTM zone 31N",GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],'
    'PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433]],PROJECTION["Transverse_Mercator"],'
    'PARAMETER["latitude_of_origin",0],PARAMETER["central_meridian",3],PARAMETER["scale_factor",0.9996],'
    'PARAMETER["false_easting",500000],PARAMETER["false_northing",0],UNIT["metre",1],AUTHORITY["EPSG","32631"]]'
)


def national(seed: int, side: int | None = None) -> tuple[xr.Dataset, xr.DataArray]:
    """A model and its zones. The bits of the seed, from the lowest, say whether it has dates, Newton's faces and degrees."""
    dice, (dated, newton, degrees) = np.random.default_rng(seed), (bool(seed >> bit & 1) for bit in range(3))
    layers, rows, columns = dice.integers(2, 6), side or dice.integers(12, 40), side or dice.integers(12, 40)
    widths = [200.0] if side or dice.random() < 0.6 else [100.0, 200.0, 400.0]
    dy, dx = dice.choice(widths, rows), 1.25 * dice.choice(widths, columns)
    dy, dx, south, west = (dy / 1e5, dx / 5e4, 60, 5) if degrees else (dy, dx, 5.7e6, 6e5)
    model = xr.Dataset(coords={"layer": 1 + np.arange(layers), "dy": ("y", dy), "dx": ("x", dx)})
    model = model.assign_coords(y=south + dy.cumsum() - dy / 2, x=west + dx.cumsum() - dx / 2)
    model = model.isel(y=slice(None, None, dice.choice([-1, -1, 1])), x=slice(None, None, dice.choice([1, 1, -1])))
    model = model.assign_coords(
        {f"{it}_system": [f"{it[:3]}{n}" for n in range(dice.integers(1, 5))] for it in SYSTEMS}
    )

    def draw(low: float, high: float, *dims: str) -> xr.DataArray:
        return xr.DataArray(dice.uniform(low, high, [model.sizes[it] for it in dims]), dims=dims)

    row, column = xr.DataArray(np.arange(rows), dims="y"), xr.DataArray(np.arange(columns), dims="x")
    # Under Newton's faces the top layer lies above the water there, and is dry.
    hill = (
        (abs(row - rows // 2) < rows // 5) & (abs(column - columns // 2) < columns // 5) & (model.layer == 1) & newton
    )
    model["top"] = draw(19, 21, "y", "x")
    model["bottom"] = (draw(-2, 2, *CELL) - 15.0 * model.layer).where(~hill, 15.0)
    # Holes do not touch, so they leave no islands. A well's column is whole.
    holes = draw(0, 1, *CELL).where((row % 2 == 1) & (column % 2 == 1) & ~hill.any("layer"), 1)
    model["active"] = xr.where(holes < 0.15, 0, xr.where(holes < 0.3, -1, 1))
    model["convertible"], model["upstream_weighting"] = model.layer <= dice.integers(newton, 3), newton
    model["k"] = np.exp(draw(0, 3, *CELL))
    model["k_y"], model["k_vertical"] = model.k * np.exp(draw(-2, 1, *CELL)), model.k / 20
    model["recharge"] = draw(-2e-4, 2e-3, "y", "x").where(~hill.any("layer"), 1e-3)
    model["fixed_head"] = draw(3, 5, *CELL).where((draw(0, 1, *CELL) < 0.03) & ~hill)
    model["evapotranspiration_rate"] = draw(0, 1e-3, "y", "x").where(~hill.any("layer"))
    model["evapotranspiration_surface"], model["evapotranspiration_depth"] = draw(4, 7, "y", "x"), 2.0
    for name in () if degrees else ("barrier_x", "barrier_y"):
        model[name] = draw(-0.003, 0.01, *CELL).clip(0).where(draw(0, 1, *CELL) < 0.05)
    for kind, (_, _, (level, conductance, *_)) in SYSTEMS.items():
        is_met = (draw(0, 1, f"{kind}_system", *CELL) < 0.15) & (model.layer < 3) & ~hill
        model[level] = draw(3, 6, f"{kind}_system", *CELL).where(is_met)
        model[conductance] = draw(5, 200, f"{kind}_system", "y", "x")
    model["river_bottom"] = model.river_stage - 1

    model = model.assign_coords(well=[f"well {number}" for number in range(dice.integers(2, 9))])
    sites = np.divmod(dice.choice((rows // 2) * (columns // 2), model.sizes["well"], replace=False), columns // 2)
    places = {"y": 2 * sites[0], "x": 2 * sites[1]}
    model = model.assign({f"well_{axis}": ("well", model[axis].values[at]) for axis, at in places.items()})
    model["well_screen_top"], model["well_rate"] = draw(-25, 0, "well"), draw(-600, 200, "well")
    model["well_screen_bottom"] = model.well_screen_top - draw(2, 40, "well")
    if dated:
        model = model.assign_coords(time=pd.date_range("2020-01-31", periods=3, freq="ME"))
        model = model.assign(initial_head=draw(4, 5, "y", "x"), specific_storage=1e-4, specific_yield=0.15)
        model["well_rate"], model["recharge"] = (model[it] * draw(0.5, 1.5, "time") for it in ("well_rate", "recharge"))
        if dice.random() < 0.5:
            model["river_stage"] = model.river_stage + draw(0, 1, "time", "river_system")
    if degrees:
        model.y.attrs["units"], model.x.attrs["units"] = "degrees_north", "degrees_east"
    else:
        model.coords["spatial_ref"] = ((), 0, {"crs_wkt": UTM})
    model.k.attrs["units"] = "m/d"
    zones = 3 * row // rows + 3 * ((column + row) * 2 // (rows + columns))
    zones = zones + 10 * (model.layer > 1) if dice.random() < 0.5 else zones
    return model, zones.assign_coords(y=model.y, x=model.x)


def north_up(data: Any) -> Any:
    return data.sortby("y", ascending=False).sortby("x")


def write(model: xr.Dataset, folder: Path) -> None:
    """DIS has no rows of different breadth, so on a globe the cells' true sizes go into their properties."""
    walls = list(barriers(model))
    model = north_up(model)

    def of(name: str, step: xr.Dataset = model) -> Any:
        return step[name].broadcast_like(model.k).transpose(*CELL).values

    days = model.time.dt.days_in_month.values if "time" in model.dims else [1]
    steps = {at: model.isel(time=at, missing_dims="ignore") for at in range(len(days))}
    (along_y, along_x), active = stretch(model), of("active") > 0
    area, surface = along_y * along_x, {0: active.argmax(axis=0)}
    simulation = mf6.MFSimulation(sim_ws=folder, verbosity_level=0, use_pandas=False)
    simulation.simulation_data.float_precision, simulation.simulation_data.float_characters = 15, 23
    mf6.ModflowTdis(simulation, nper=len(days), perioddata=[(float(it), 1, 1.0) for it in days])
    closure = dict(outer_dvclose=1e-9, inner_dvclose=1e-11, rcloserecord=1e-7, outer_maximum=200, inner_maximum=500)
    mf6.ModflowIms(simulation, no_ptcrecord="all", linear_acceleration="bicgstab", **closure)
    newton = "NEWTON" if model.upstream_weighting else None
    flow = mf6.ModflowGwf(simulation, modelname="model", save_flows=True, newtonoptions=newton)
    plan = dict(zip(("nlay", "nrow", "ncol"), active.shape, strict=True), delr=model.dx.values, delc=model.dy.values)
    corner = {f"{axis}origin": float((model[axis] - model[f"d{axis}"] / 2).min()) for axis in "xy"}
    mf6.ModflowGwfdis(flow, **plan, **corner, top=of("top")[0], botm=of("bottom"), idomain=of("active"))
    k = dict(k=of("k") * along_y / along_x, k22=of("k_y") * along_x / along_y, k33=of("k_vertical") * area)
    mf6.ModflowGwfnpf(flow, **k, icelltype=of("convertible").astype(int))
    mf6.ModflowGwfic(flow, strt=of("initial_head") if "time" in model.dims else 20.0)
    if "time" in model.dims:
        stores = dict(ss=of("specific_storage") * area, sy=of("specific_yield") * area)
        mf6.ModflowGwfsto(flow, **stores, iconvert=of("convertible").astype(int), transient={0: True})
    mf6.ModflowGwfrcha(flow, recharge={at: of("recharge", it)[0] * area for at, it in steps.items()}, irch=surface)
    ramp = {part: of(f"evapotranspiration_{part}")[0] for part in ("surface", "depth")}
    mf6.ModflowGwfevta(flow, rate=np.nan_to_num(of("evapotranspiration_rate")[0]) * area, ievt=surface, **ramp)
    if walls:
        mf6.ModflowGwfhfb(flow, stress_period_data=[wall for wall in walls if active[wall[0]] and active[wall[1]]])

    def entries(step: xr.Dataset, names: list[str]) -> list[Any]:
        values = [of(name, step) for name in names]
        return [(cell, *(it[cell] for it in values)) for cell in map(tuple, np.argwhere(~np.isnan(values[0]) & active))]

    mf6.ModflowGwfchd(flow, stress_period_data=entries(model, ["fixed_head"]))
    for kind, (_, package, names) in SYSTEMS.items():
        for name in model[f"{kind}_system"].values.tolist():
            data = {at: entries(step.sel({f"{kind}_system": name}), names) for at, step in steps.items()}
            package(flow, stress_period_data=data, pname=name, filename=name)
    mf6.ModflowGwfwel(flow, stress_period_data={at: list(wells(step)) for at, step in steps.items()})
    saved = [("head", "all"), ("budget", "all")]
    mf6.ModflowGwfoc(flow, head_filerecord="model.hds", budget_filerecord="model.cbc", saverecord=saved)
    simulation.write_simulation(silent=True)


def barriers(model: xr.Dataset) -> Iterator[Any]:
    """Each lies between a cell and the next in the model's own order, which need not be MODFLOW's."""
    rows, columns = (-model.y.values).argsort().argsort(), model.x.values.argsort().argsort()
    for name, (down, across) in {"barrier_y": (1, 0), "barrier_x": (0, 1)}.items():
        values = model[name].transpose(*CELL).values if name in model else np.empty((0, 0, 0))
        for layer, y, x in np.argwhere(~np.isnan(values[:, : len(rows) - down, : len(columns) - across])):
            yield (layer, rows[y], columns[x]), (layer, rows[y + down], columns[x + across]), values[layer, y, x]


def wells(model: xr.Dataset) -> Iterator[Any]:
    """A screen's rate is shared by transmissivity."""
    for well in (model.isel(well=at) for at in range(model.sizes["well"])):
        place = [model.indexes[axis].get_loc(well[f"well_{axis}"].item()) for axis in "yx"]
        there = well.isel(y=place[0], x=place[1])
        tops = np.minimum(there.bottom.shift(layer=1).fillna(there.top), there.well_screen_top)
        parts = (tops - np.maximum(there.bottom, there.well_screen_bottom)).clip(0) * np.sqrt(there.k * there.k_y)
        rates = (parts / parts.sum() * there.well_rate).values
        yield from (((layer, *place), rate) for layer, rate in enumerate(rates) if rate)


def stretch(model: xr.Dataset) -> list[Any]:
    """The length of a unit of y and of x in each row. In degrees these are by chords between points of WGS 84 in space."""
    if "units" not in model.y.attrs:
        return [1.0, 1.0]

    def point(latitude: Any, longitude: float) -> Any:
        reduced, turn = np.arctan(6356752.314245 / 6378137 * np.tan(np.radians(latitude))), np.radians(longitude)
        radius = 6378137 * np.cos(reduced)
        return np.array([radius * np.cos(turn), radius * np.sin(turn), 6356752.314245 * np.sin(reduced)])

    y, step = model.y.values, 1e-3
    chords = point(y + step / 2, 0) - point(y - step / 2, 0), point(y, step) - point(y, 0)
    return [np.linalg.norm(chord, axis=0)[:, None] / step for chord in chords]
