"""A model with systems of boundaries, anisotropy, screens and dates, and the same in MODFLOW's terms, made by NumPy."""

import subprocess

import numpy as np
import pandas as pd
import xarray as xr
from flopy import mf6

CELL = ("layer", "y", "x")
SYSTEMS = {
    "river_system": (mf6.ModflowGwfriv, ["river_stage", "river_conductance", "river_bottom"]),
    "drain_system": (mf6.ModflowGwfdrn, ["drain_elevation", "drain_conductance"]),
    "general_head_system": (mf6.ModflowGwfghb, ["general_head", "general_head_conductance"]),
}


def polder(seed=0, *, rows=14, columns=18, dated=False, degrees=False):
    dice = np.random.default_rng(seed)
    y, x = -np.arange(rows) - 0.5, np.arange(columns) + 0.5
    y, x = (68 + 0.004 * y, 5 + 0.008 * x) if degrees else (4e5 + 200 * y, 1e5 + 250 * x)
    names = {
        "river_system": ["main", "IJssel é", "ditches"],
        "drain_system": ["tiles", "overland"],
        "general_head_system": ["sea", "lake"],
        "well": ["north", "deep 7", "south"],
        "observation": ["B1", "B2"],
    }
    model = xr.Dataset(coords={"layer": [1, 2, 3], "y": y, "x": x, **names})

    def draw(low, high, *dims):
        return xr.DataArray(dice.uniform(low, high, [model.sizes[it] for it in dims]), dims=dims)

    def sparse(low, high, system):
        is_met = (draw(0, 1, system, *CELL) < 0.3) & (model.layer < 3)
        return draw(low, high, system, *CELL).where(is_met)

    model["top"] = draw(9, 11, "y", "x")
    model["bottom"] = xr.DataArray([-10.0, -25.0, -60.0], dims="layer") + draw(-2, 2, *CELL)
    model["active"] = (model.layer > 1) | (model.x > x[2]) | (model.y > y[5])
    model["convertible"] = model.layer == 1
    model["k"] = np.exp(draw(0, 3, *CELL))
    model["k_y"], model["k_vertical"] = model.k * np.exp(draw(-2, 1, *CELL)), model.k / 20
    model["recharge"] = draw(0, 2e-3, "y", "x")
    model["river_stage"] = sparse(3, 6, "river_system")
    model["river_conductance"], model["river_bottom"] = draw(5, 90, "river_system", "y", "x"), model.river_stage - 1
    model["drain_elevation"] = sparse(4, 6, "drain_system").transpose("y", "drain_system", "x", "layer")
    model["drain_conductance"] = draw(50, 500, "drain_system")
    model["general_head"], model["general_head_conductance"] = sparse(2, 5, "general_head_system"), 7.0
    model["well_y"], model["well_x"] = ("well", y[[2, 7, 11]]), ("well", x[[9, 13, 1]])
    model["well_screen_top"] = ("well", [-3.0, -30.0, 0.0])
    model["well_screen_bottom"] = ("well", [-40.0, -50.0, -99.0])
    model["well_rate"] = ("well", [-900.0, -1500.0, 400.0])
    model["observation_y"], model["observation_x"] = ("observation", y[[2, 9]]), ("observation", x[[10, 4]])
    model["observation_screen_top"], model["observation_screen_bottom"] = 0.0, ("observation", [-45.0, -20.0])
    if dated:
        model = model.assign_coords(time=pd.date_range("2020-01-31", periods=3, freq="ME"))
        # Under a water table, the versions of MODFLOW differ in what specific storage means.
        model = model.assign(initial_head=5.0, specific_storage=1e-4 * ~model.convertible, specific_yield=0.15)
        model["well_rate"] = model.well_rate * draw(0.5, 1.5, "time")
        model["river_stage"] = model.river_stage + draw(0, 1, "time", "river_system")
    if degrees:
        model.y.attrs["units"], model.x.attrs["units"] = "degrees_north", "degrees_east"
    model.k.attrs["units"] = "m/d"
    return model


def shares(model, kind):
    """For each well or observation, its row, its column and each layer's part of it."""
    tops = model.bottom.shift(layer=1).fillna(model.top)
    for at in range(model.sizes[kind]):
        y, x, top, bottom = (
            model.isel({kind: at})[f"{kind}_{it}"].item() for it in ("y", "x", "screen_top", "screen_bottom")
        )
        length = (np.minimum(tops, top) - np.maximum(model.bottom, bottom)).clip(0)
        parts = (length * np.sqrt(model.k * model.k_y) * model.active).sel(y=y, x=x).values
        yield model.indexes["y"].get_loc(y), model.indexes["x"].get_loc(x), parts / parts.sum()


def sizes(model):
    """Each row's length along y and along x. In degrees, these are chords between points of WGS 84 in space."""
    dy, dx = (abs(model[it].values[1] - model[it].values[0]) for it in "yx")
    if "units" not in model.y.attrs:
        return dy, dx

    def point(latitude, longitude):
        reduced, turn = np.arctan(6356752.314245 / 6378137 * np.tan(np.radians(latitude))), np.radians(longitude)
        radius = 6378137 * np.cos(reduced)
        return np.array([radius * np.cos(turn), radius * np.sin(turn), 6356752.314245 * np.sin(reduced)])

    y = model.y.values
    chords = point(y + dy / 2, 0) - point(y - dy / 2, 0), point(y, dx) - point(y, 0)
    return [np.linalg.norm(chord, axis=0)[:, None] for chord in chords]


def write(model, folder):
    """DIS has no rows of different breadth, so on a globe it gets unit squares, and the sizes go into the properties."""

    def of(name, dataset=model):
        return dataset[name].broadcast_like(model.k).transpose(*CELL).values

    (dy, dx), days = sizes(model), model.time.dt.days_in_month.values if "time" in model.dims else [1]
    delc, delr = (1.0, 1.0) if np.ndim(dy) else (dy, dx)
    dy, dx, steps = dy / delc, dx / delr, [model.isel(time=it, missing_dims="ignore") for it in range(len(days))]
    simulation = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    simulation.simulation_data.float_precision, simulation.simulation_data.float_characters = 15, 23
    mf6.ModflowTdis(simulation, nper=len(days), perioddata=[(float(it), 1, 1.0) for it in days])
    closure = dict(outer_dvclose=1e-9, inner_dvclose=1e-11, rcloserecord=1e-7, outer_maximum=200, inner_maximum=500)
    mf6.ModflowIms(simulation, **closure)
    flow, (layers, rows, columns) = mf6.ModflowGwf(simulation, modelname="polder"), model.k.shape
    plan = dict(nlay=layers, nrow=rows, ncol=columns, delr=delr, delc=delc)
    mf6.ModflowGwfdis(flow, **plan, top=of("top")[0], botm=of("bottom"), idomain=of("active").astype(int))
    k = dict(k=of("k") * dy / dx, k22=of("k_y") * dx / dy, k33=of("k_vertical") * dy * dx)
    mf6.ModflowGwfnpf(flow, **k, icelltype=[1, 0, 0])
    mf6.ModflowGwfic(flow, strt=5.0)
    if "time" in model.dims:
        stores = dict(ss=of("specific_storage") * dy * dx, sy=of("specific_yield") * dy * dx)
        mf6.ModflowGwfsto(flow, **stores, iconvert=[1, 0, 0], transient={0: True})
    mf6.ModflowGwfrcha(flow, recharge=of("recharge")[0] * dy * dx, irch={0: 1 - of("active")[0].astype(int)})

    def entries(step, names):
        values = [of(name, step) for name in names]
        cells = zip(*np.nonzero(~np.isnan(values[0]) & of("active")), strict=True)
        return [(cell, *(it[cell] for it in values)) for cell in cells]

    for dimension, (package, names) in SYSTEMS.items():
        for system in range(model.sizes[dimension]):
            data = {at: entries(step.isel({dimension: system}), names) for at, step in enumerate(steps)}
            name = f"{dimension[:3]}{system}"
            package(flow, stress_period_data=data, pname=name, filename=name)

    def wells(step):
        for rate, (row, column, parts) in zip(step.well_rate.values, shares(model, "well"), strict=True):
            yield from (((layer, row, column), rate * part) for layer, part in enumerate(parts) if part)

    mf6.ModflowGwfwel(flow, stress_period_data={at: list(wells(step)) for at, step in enumerate(steps)})
    mf6.ModflowGwfoc(flow, head_filerecord="polder.hds", saverecord=[("head", "all")])
    simulation.write_simulation(silent=True)
    return flow


def modflows_heads(model, folder):
    flow = write(model, folder)
    subprocess.run("mf6", cwd=folder, check=True, capture_output=True)
    with flow.output.head() as file:
        heads = file.get_alldata()
    heads = np.where(abs(heads) < 1e29, heads, np.nan)
    return heads if "time" in model.dims else heads[0]
