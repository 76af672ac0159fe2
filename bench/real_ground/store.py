"""A model of real ground in Zarr, written a tile at a time on all cores, and sealed."""

import json
import os
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xarray as xr
import zarr

from basin import Window
from cores import on_all_cores
from lab.build import program

from .model import RealGround, Wells, squares
from .recipes import STRESSES

CHUNK = 256
WELLS_A_CHUNK = 1 << 20


class Written(NamedTuple):
    active_cells: int
    wells: int
    seal: str
    """The same for every true copy."""


def write(model: RealGround, path: Path, only_stresses: bool = False) -> Written:
    """Where the ground repeats, its chunks are hard links, and take neither time nor room."""
    chunk, copies = min(CHUNK, model.tile), defaultdict(list)
    for tile in model.tiles(model.whole):
        copies[model.original(tile)].append(tile)

    group = zarr.open_group(path, mode="w-")
    arrays = {
        name: group.create_array(
            name,
            shape=(*sample.shape[:-2], *model.shape[:2]),
            dtype=sample.dtype,
            chunks=(*sample.shape[:-2], chunk, chunk),
            fill_value=0 if name == "active" else np.nan,
            dimension_names=("drain_system", "layer", "y", "x")[-sample.ndim :],
        )
        for name, sample in model.ground(next(iter(copies))).items()
        if (name in STRESSES if only_stresses else name not in ("well_yield", "specific_yield"))
    }

    def link(name: str, original: Window, copy: Window) -> None:
        folder = path.joinpath(name, "c", *["0"] * (arrays[name].ndim - 2))
        for pair in zip(squares(original, chunk), squares(copy, chunk)):
            source, target = (folder / f"{it.rows.start // chunk}/{it.columns.start // chunk}" for it in pair)
            if source.exists():
                target.parent.mkdir(exist_ok=True)
                os.link(source, target)

    def write_tile(original: Window) -> tuple[int, list[Wells]]:
        ground = model.ground(original)
        for name, array in arrays.items():
            array[..., *original.within(model.whole)] = ground[name]
            for copy in copies[original][1:]:
                link(name, original, copy)
        return int(ground["active"].sum()) * len(copies[original]), [model.wells(it, ground) for it in copies[original]]

    counts, wells = zip(*on_all_cores(write_tile, list(copies)))
    rows, columns, rates = map(np.concatenate, zip(*(part for parts in wells for part in parts)))
    order, (height, width, layers) = np.lexsort((columns, rows)), model.shape
    y, x = model.sheet.dy * (height - 0.5 - np.arange(height)), model.sheet.dx * (0.5 + np.arange(width))
    table = {"well_y": y[rows[order]], "well_x": x[columns[order]], "well_rate": rates[order]}
    rest = xr.Dataset({name: ("well", it) for name, it in table.items()}, {"layer": np.arange(layers), "y": y, "x": x})
    rest["well_layer"] = model.recipe.pumped_layer
    if not model.confined and not only_stresses:
        rest = rest.assign(convertible=True, upstream_weighting=True)
    chunks = {name: {"chunks": min(WELLS_A_CHUNK, len(rates))} for name in table}
    rest.to_zarr(path, mode="a", encoding=chunks, write_empty_chunks=True, consolidated=False)
    sealed = subprocess.check_output([program("freewheel"), "seal", path, "--json"])
    return Written(sum(counts), len(rates), json.loads(sealed)["hash"])
