"""The province in Zarr, in the very form that xarray gives it by default, but a chunk at a time on all cores."""

import math
import subprocess
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

from basin import CELL_AREA, LAYERS, RIVER_BED_CONDUCTANCE, Window
from cores import on_all_cores
from lab.build import program
from province import (
    ANISOTROPY,
    DRAIN_CONDUCTANCE,
    INITIAL_DEPTH,
    MONTH,
    PUMPED_LAYER,
    SPECIFIC_STORAGE,
    SPECIFIC_YIELD,
    Province,
    season,
)

CHUNK = 256
WIDTH = math.sqrt(CELL_AREA)
CONDUCTANCES = {
    "general_head": {"general_head_conductance": RIVER_BED_CONDUCTANCE},
    "river_stage": {"river_conductance": RIVER_BED_CONDUCTANCE},
    "drain_elevation": {"drain_conductance": DRAIN_CONDUCTANCE},
}


def write(province, path, months=0, only_stresses=False, as_formula=False, only_land=False):
    """With `months`, it is a transient model with a seasonal recharge. `only_stresses` leaves out all but the night's.

    `as_formula` writes no chunks, but names the formula by which the solver's own copy of the province makes them.
    Such a store is small at any size. `only_land` has NaN under the open sea, and takes far less room for that.
    As xarray does, this leaves out empty chunks, which are taken for lost until the store is sealed.
    """
    side, times = province.basin.side, MONTH * np.arange(1, months + 1)
    attributes = {}
    if as_formula:
        assert (months, province.outline, province.geology) == (0, "coast", "layers"), "only that one has a formula"
        linear = str(province.physics == "linear").lower()
        formula = f"province:side={side},seed={province.seed},night={province.night},linear={linear}"
        attributes = {"freewheel_formula": formula}

    def grids(window):
        """Each variable's dimensions and values."""
        recharge = province.stresses(window)[0]
        seasons = (("y", "x", "time"), recharge[..., None] * season(np.arange(months)))
        found = {"recharge": seasons if months else (("y", "x"), recharge)}
        if only_stresses:
            return found
        aquifer = province.aquifer(window)
        found |= {
            name: (("y", "x"), aquifer["top"] - depth) for name, depth in [("top", 0), ("initial_head", INITIAL_DEPTH)]
        }
        aquifer |= {"k_vertical": ANISOTROPY * aquifer["k"]}
        for name in aquifer.keys() - {"top"}:
            values = aquifer[name]
            values = values if values.ndim == 3 else np.where(np.arange(LAYERS) == 0, values[..., None], np.nan)
            found[name] = (("y", "x", "layer"), values)
        return {name: grid for name, grid in found.items() if months or name != "initial_head"}

    def write_chunk(window):
        active = province.active(window) if only_land else None
        for name, (_, values) in () if as_formula else grids(window).items():
            if only_land and name != "active":
                is_used = active if name in ("k", "k_vertical") else active.any(axis=-1, keepdims=values.ndim == 3)
                values = np.where(is_used, values, np.nan)
            zarr.open_array(path, path=name)[window.within(province.basin.whole)] = values
        pumping = province.stresses(window)[1]
        rows, columns = np.nonzero(pumping)
        return np.stack([rows + window.rows.start, columns + window.columns.start, -pumping[rows, columns]])

    samples, group = grids(Window(range(1), range(1))), zarr.open_group(path, mode="w-")
    for name, (dimensions, sample) in samples.items():
        chunks = [{"layer": LAYERS, "time": 1}.get(dimension, CHUNK) for dimension in dimensions]
        shape, fill = (side, side, *sample.shape[2:]), False if sample.dtype == bool else np.nan
        group.create_array(
            name,
            shape=shape,
            dtype=sample.dtype,
            chunks=chunks,
            fill_value=fill,
            dimension_names=dimensions,
            attributes=attributes,
        )
    spans = [range(side)[start : start + CHUNK] for start in range(0, side, CHUNK)]
    wells = np.hstack(on_all_cores(write_chunk, [Window(rows, columns) for rows in spans for columns in spans]))
    rows, columns, rates = wells[:, np.lexsort(wells[1::-1])]

    centres = WIDTH * np.arange(side)
    rest = xr.Dataset({"well_layer": PUMPED_LAYER}, {"y": centres, "x": centres, "layer": np.arange(LAYERS)})
    rest = rest.assign(well_y=("well", WIDTH * rows), well_x=("well", WIDTH * columns), well_rate=("well", rates))
    for name in CONDUCTANCES.keys() & samples.keys():
        rest = rest.assign(CONDUCTANCES[name])
    if not only_stresses:
        rest["convertible"] = (rest.layer == 0) & (province.physics == "table")
    if months:
        rest = rest.assign_coords(time=times).assign(specific_storage=SPECIFIC_STORAGE, specific_yield=SPECIFIC_YIELD)
    rest.to_zarr(path, mode="a", write_empty_chunks=only_stresses)


def write_sealed(province: Province, path: Path, months: int = 0, only_stresses: bool = False) -> None:
    """Writes the store as a modeller is told to: sealed at once, unless it is a night, which has every chunk."""
    write(province, path, months, only_stresses)
    if not only_stresses:
        subprocess.run([program("freewheel"), "seal", path], check=True, capture_output=True)
