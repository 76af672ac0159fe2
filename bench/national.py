#!/usr/bin/env python3
"""Times the province beside the same ground as a national model, from Zarr to a certificate on this machine.

    national.py FOLDER --side 800 [--seed 1] [--months 0]

The second has five systems of rivers, eight of drains and two of general heads, each as full arrays over all layers; `k_y`;
named wells with screens; a thousand observations; a grid in degrees; and with `--months`, dates.
"""

import argparse
import json
import os
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import province_store
from lab.build import program
from province import Province


def write_national(province: Path, path: Path, seed: int) -> None:
    model, dice = xr.load_dataset(province, engine="zarr", consolidated=False), np.random.default_rng(seed)
    plan, cells = model.top.shape, ("layer", "y", "x")

    def draw(low: float, high: float) -> xr.DataArray:
        return xr.DataArray(dice.uniform(low, high, plan), dims=("y", "x"))

    def systems(level: str, kind: str, parts: list[float], depth: float) -> xr.Dataset:
        """The province's own comes first. Each of the others is in a part of the first layer."""
        others = [(model.top - depth * draw(0.5, 1.5)).where((draw(0, 1) < it) & (model.layer == 0)) for it in parts]
        levels = xr.concat([model[level], *others], f"{kind}_system").astype("f4")
        conductances = (model[f"{kind}_conductance"] * draw(0.5, 1.5)).astype("f4") + 0 * levels
        found = xr.Dataset({level: levels, f"{kind}_conductance": conductances})
        found[f"{kind}_system"] = np.array([f"{kind} {it}" for it in range(len(levels))], object)
        return found.assign(river_bottom=levels - 2) if kind == "river" else found

    model.update(systems("river_stage", "river", [0.01, 0.03, 0.1, 0.2], 3))
    model.update(systems("drain_elevation", "drain", [0.5, 0.3, 0.2, 0.1, 0.05, 0.05, 0.02], 2))
    model.update(systems("general_head", "general_head", [0.002], 3))
    model["k_y"] = model.k * np.exp(np.sin(model.x / 9e3) + np.cos(model.y / 7e3))
    bottoms = model.bottom.sel(x=model.well_x, y=model.well_y).reset_coords(drop=True)
    model["well_screen_top"], model["well_screen_bottom"] = (bottoms.sel(layer=it, drop=True) - 1 for it in (0, 7))
    model["well"] = np.array([f"well {it}" for it in range(model.sizes["well"])], object)
    for column in "y", "x", "screen_top", "screen_bottom":
        model[f"observation_{column}"] = "observation", np.resize(model[f"well_{column}"].values, 1000)
    for axis, origin, metres, unit in ("y", 51, 111_250, "degrees_north"), ("x", 4, 68_700, "degrees_east"):
        for name in axis, f"well_{axis}", f"observation_{axis}":
            model[name] = model[name].dims, origin + model[name].values / metres, {"units": unit}
    if "time" in model.dims:
        model["time"] = np.datetime64("2020-01-01") + (86400 * model.time.values).astype("m8[s]")
    model.k.attrs["units"] = "m/d"
    model = model.drop_vars("well_layer").drop_encoding().transpose(..., *cells)
    sides: dict[Any, int] = {"y": 256, "x": 256, "layer": model.sizes["layer"]}
    chunks = {
        name: {"chunks": [sides.get(axis, 1) for axis in it.dims]} for name, it in model.items() if "y" in it.dims
    }
    model.to_zarr(path, encoding=chunks, write_empty_chunks=True)


def solve(store: Path) -> tuple[float, float, float]:
    """Seconds by the clock and of the processor, and sweeps."""
    before, started = os.times(), time.monotonic()
    lines = subprocess.check_output([program("freewheel"), "simulate", store, "--here", "--json"]).splitlines()
    sweeps = sum(json.loads(line)["sweeps"] for line in lines)
    return time.monotonic() - started, sum(os.times()[2:4]) - sum(before[2:4]), sweeps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    for name, default in ("side", 800), ("seed", 1), ("months", 0), ("repeats", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    stores = province, national = [options.folder / f"{name}.zarr" for name in ("province", "national")]
    if not national.exists():
        province_store.write(Province(options.side, options.seed, physics="table"), province, options.months)
        write_national(province, national, options.seed)
        for store in stores:
            subprocess.run([program("freewheel"), "seal", store], check=True, capture_output=True)
    runs = [[solve(store) for store in stores] for _ in range(options.repeats)]
    for store, found in zip(stores, zip(*runs, strict=True), strict=True):
        wall_s, processor_s, sweeps = map(statistics.median, zip(*found, strict=True))
        print(f"{store.stem:9} {wall_s:.2f} s, {processor_s:.2f} s of processor, {sweeps:.0f} sweeps")


if __name__ == "__main__":
    main()
