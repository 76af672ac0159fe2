"""A regional model in Zarr, written a chunk at a time on all cores."""

from pathlib import Path

import numpy as np
import xarray as xr
import zarr

from basin import Window
from cores import on_all_cores

from .region import Array, Region, season

CHUNK = 256
IN_FIRST_LAYER = ("general_head", "river_stage", "drain_elevation")


def write(region: Region, path: Path, steps: int = 0, only_stresses: bool = False, processes: int | None = None) -> int:
    """Returns the number of active cells. With `steps` the model is transient, and its recharge has seasons."""
    side, layers = region.side, np.arange(region.layers)

    def grids(window: Window) -> tuple[dict[str, tuple[tuple[str, ...], Array]], Array, int]:
        aquifer = region.aquifer(window)
        recharge, pumping = region.stresses(window, aquifer)
        variables = {} if only_stresses else aquifer | {"initial_head": region.initial_head(aquifer)}
        for name in variables.keys() & IN_FIRST_LAYER:
            variables[name] = np.where(layers == 0, variables[name][..., None], np.nan)
        found = {name: (("y", "x", "layer")[: values.ndim], values) for name, values in variables.items()}
        seasons = ("y", "x", "time"), recharge[..., None] * season(np.arange(steps))
        found["recharge"] = seasons if steps else (("y", "x"), recharge)
        return found, pumping, int((aquifer["active"] > 0).sum())

    def write_chunk(window: Window) -> tuple[Array, int]:
        found, pumping, active_cells = grids(window)
        for name, (_, values) in found.items():
            arrays[name][window.within(region.box.whole)] = values
        rows, columns, layers = np.nonzero(pumping)
        wells = [rows + window.rows.start, columns + window.columns.start, layers, -pumping[rows, columns, layers]]
        return np.stack(wells), active_cells

    group = zarr.open_group(path, mode="w-")
    arrays = {
        name: group.create_array(
            name,
            shape=(side, side, *sample.shape[2:]),
            dtype=sample.dtype,
            chunks=tuple({"layer": len(layers), "time": 1}.get(it, min(side, CHUNK)) for it in dimensions),
            fill_value=0 if name == "active" else np.nan,
            dimension_names=dimensions,
            config={"write_empty_chunks": True},
        )
        for name, (dimensions, sample) in grids(Window(range(1), range(1)))[0].items()
    }
    spans = [range(side)[start : start + CHUNK] for start in range(0, side, CHUNK)]
    chunks = on_all_cores(write_chunk, [Window(rows, columns) for rows in spans for columns in spans], processes)
    *places, rates = np.hstack([wells for wells, _ in chunks])
    rows, columns, well_layers = (it.astype(int) for it in places)

    centres = region.widths.cumsum() - region.widths / 2
    rest = xr.Dataset(coords={"y": centres, "x": centres, "layer": layers})
    rest = rest.assign_coords(dy=("y", region.widths), dx=("x", region.widths))
    if len(rates):
        wells = {"y": centres[rows], "x": centres[columns], "layer": well_layers, "rate": rates}
        rest = rest.assign({f"well_{name}": ("well", values) for name, values in wells.items()})
    if not only_stresses:
        rest = rest.assign(convertible=("layer", region.convertible), upstream_weighting=region.upstream_weighting)
    if steps:
        rest = rest.assign_coords(time=region.step_days * np.arange(1, steps + 1)).assign(region.storage)
    rest.to_zarr(path, mode="a", write_empty_chunks=True)
    return sum(active_cells for _, active_cells in chunks)
