"""Real ground through time, from the first of January: its store, and the check of a step."""

import os
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

from lab.build import program

from . import balance
from .fields import Array
from .maps import DAYS
from .model import RealGround
from .recipes import STRESSES
from .store import CHUNK

DIMENSIONS = ("drain_system", "layer", "y", "x")


@dataclass(frozen=True)
class Steps:
    model: RealGround
    count: int
    daily: bool = True
    """Otherwise each is a calendar month."""
    still: bool = False
    """The stresses stay January's, and have no time."""
    in_periods: bool = False
    """The stresses lie along `period`, with one for each month."""

    @property
    def days(self) -> Array:
        return np.ones(self.count) if self.daily else np.resize(DAYS, self.count).astype(float)

    @property
    def months(self) -> Array:
        """Whose stresses each step has, from 1."""
        return np.resize(
            np.arange(1, 2 if self.still else 13).repeat(DAYS if self.daily and not self.still else 1), self.count
        )

    def write(self, path: Path, initial_heads: Array) -> None:
        """The heads are by [row, column, layer]. Steps of the same month share their chunks, as hard links."""
        model, (height, width, layers) = self.model, self.model.shape
        january = replace(model, month=1).variables(model.whole)
        rows, columns = np.nonzero(january["well_rate"])
        grids = january | {
            "initial_head": np.moveaxis(np.nan_to_num(initial_heads).reshape(model.shape), -1, 0),
            "specific_storage": balance.specific_storage(model, january),
        }
        varying = [] if self.still else [name for name in STRESSES if name in grids]
        for name in ["well_rate", *varying, *(["specific_yield"] if model.confined else [])]:
            del grids[name]

        y, x = model.sheet.dy * (height - 0.5 - np.arange(height)), model.sheet.dx * (0.5 + np.arange(width))
        places = {"time": self.days.cumsum(), "layer": np.arange(layers), "y": y, "x": x}
        store = xr.Dataset({name: (DIMENSIONS[-it.ndim :], it) for name, it in grids.items()}, places)
        store = store.assign(
            well_y=("well", y[rows]), well_x=("well", x[columns]), well_layer=model.recipe.pumped_layer
        )
        if self.still:
            store["well_rate"] = "well", january["well_rate"][rows, columns]
        if self.in_periods:
            store = store.assign_coords(period=np.unique(self.months), step_period=("time", self.months))
        if not model.confined:
            store = store.assign(convertible=True, upstream_weighting=True)
        chunks = {name: {"chunks": (*it.shape[:-2], CHUNK, CHUNK)} for name, it in grids.items()}
        store.to_zarr(path, mode="w-", encoding=chunks, write_empty_chunks=True, consolidated=False)

        for month in () if self.still else np.unique(self.months):
            stresses = january if month == 1 else replace(model, month=int(month)).variables(model.whole)
            steps = np.array([month - 1]) if self.in_periods else np.flatnonzero(self.months == month)
            self._write_stress(path, "well_rate", stresses["well_rate"][rows, columns], steps)
            for name in varying:
                self._write_stress(path, name, stresses[name], steps)
        subprocess.run([program("freewheel"), "seal", path], check=True, capture_output=True)

    def _write_stress(self, path: Path, name: str, values: Array, steps: Array) -> None:
        is_table = values.ndim == 1
        array = zarr.open_group(path).require_array(
            name,
            shape=(int(self.months.max()) if self.in_periods else self.count, *values.shape),
            dtype=values.dtype,
            chunks=(1, *values.shape) if is_table else (1, *values.shape[:-2], CHUNK, CHUNK),
            fill_value=np.nan,
            dimension_names=(
                "period" if self.in_periods else "time",
                *(["well"] if is_table else DIMENSIONS[-values.ndim :]),
            ),
        )
        array[int(steps[0])] = values
        first = path / name / "c" / str(steps[0])
        for chunk in [it for it in first.rglob("*") if it.is_file()]:
            for step in steps[1:]:
                (link := first.with_name(str(step)) / chunk.relative_to(first)).parent.mkdir(
                    parents=True, exist_ok=True
                )
                os.link(chunk, link)

    def relative_residual(self, step: int, heads: Array, before: Array) -> float:
        model = replace(self.model, month=int(self.months[step]))
        return balance.relative_residual(model, heads, balance.Past(before, self.days[step]))
