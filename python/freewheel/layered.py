"""Solves a layered groundwater model that is an xarray dataset. Install with `pip install '.[xarray]'`.

docs/python.md lists the variables. Each may leave out any dimension along which it is constant.
"""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike

from .cluster import Cluster
from .errors import BadInput
from .groundwater import Aquifer, Barriers, Boundary, Flow, Plan, Solver, State, Storage, Stresses
from .groundwater.aquifer import Cells
from .records import Vector

AXES = ("y", "x", "layer")
"""In the order in which cells are numbered."""
GROUND = ("top", "bottom", "k", "k_vertical", "active", "convertible", "specific_storage", "specific_yield")
BOUNDARIES = {
    Boundary.rivers: ("river_stage", "river_conductance", "river_bottom"),
    Boundary.drains: ("drain_elevation", "drain_conductance"),
    Boundary.general_heads: ("general_head", "general_head_conductance"),
}
WELLS = ("well_layer", "well_y", "well_x", "well_rate")
STRESSES = ("fixed_head", "recharge", "barrier_x", "barrier_y", *WELLS, *sum(BOUNDARIES.values(), ()))


def solve(
    model: xr.Dataset | str | os.PathLike[str],
    *,
    rtol: float = 1e-8,
    time_limit_s: float | None = None,
    cluster: Cluster | None = None,
    progress: bool | None = None,
) -> xr.Dataset:
    """Finds the steady state or, if the model has a `time`, the state at each time.

    Args:
        model: A dataset, a Zarr folder or a NetCDF file. The other arguments are as for `freewheel.modflow.run`.

    Returns:
        `head`, with the model's coordinates and NaN where a cell is inactive or dry; `inflow` and `outflow` by kind of
        `boundary`; and the certified `residual` and `relative_residual`.
    """
    solver = Solver(rtol, time_limit_s, cluster, progress)
    dataset = model if isinstance(model, xr.Dataset) else _open(Path(model))
    if unknown := sorted(map(str, set(dataset.data_vars) - {*GROUND, *STRESSES, "initial_head"})):
        raise BadInput(f"not supported: the variables {', '.join(unknown)}; drop them, or see docs/python.md for names")
    reader = _Reader(dataset)
    aquifer = reader.aquifer()
    heads = reader.cells("initial_head", aquifer.top[:: reader.layers].repeat(reader.layers))
    aquifer.require(np.isfinite(heads), "must have an initial_head")
    if "time" not in dataset.dims:
        return reader.result(solver.settle(aquifer, reader.stresses(aquifer), heads))

    if aquifer.storage is None or "initial_head" not in dataset:
        raise BadInput("a model with a time needs a specific_storage and an initial_head")
    times = dataset["time"].values
    if times.dtype.kind not in "iuf" or not ((durations := np.diff(times, prepend=0)) > 0).all():
        raise BadInput("time must be rising numbers above 0: the end of each step, in the unit that k is in")
    results = []
    for step, duration in enumerate(durations):
        state = solver.settle(aquifer, _Reader(dataset.isel(time=step)).stresses(aquifer), heads, float(duration))
        heads = state.heads
        results.append(reader.result(state))
    return xr.concat(results, dataset["time"], join="outer", fill_value={"inflow": 0.0, "outflow": 0.0})


def at_wells(
    result: xr.Dataset, *, x: ArrayLike, y: ArrayLike, layer: ArrayLike, names: Sequence[str] | None = None
) -> xr.DataArray:
    """The head in the cell that holds each well, along a dimension `well`. For a window, use `result.head.sel`."""
    indices = _Reader(result).locate(y, x, layer)
    found = result["head"].isel({axis: xr.DataArray(at, dims="well") for axis, at in zip(AXES, indices, strict=True)})
    return found if names is None else found.assign_coords(well=list(names))


def _open(path: Path) -> xr.Dataset:
    try:
        return xr.load_dataset(path, engine="zarr" if path.is_dir() else None)
    except (OSError, ValueError) as error:
        raise BadInput(f"cannot read {path} as Zarr or NetCDF: {error}") from error


class _Reader:
    def __init__(self, dataset: xr.Dataset) -> None:
        if missing := [axis for axis in AXES if axis not in dataset.indexes]:
            raise BadInput(f"the model has no coordinate {' and no '.join(missing)}")
        self._dataset, self._sizes = dataset, {axis: dataset.sizes[axis] for axis in AXES}
        self._shape, self.layers = tuple(self._sizes.values()), self._sizes["layer"]

    def cells(self, name: str, default: Vector | float | None = None) -> Vector:
        if default is not None and name not in self._dataset:
            return np.broadcast_to(default, int(np.prod(self._shape)))
        return self._spread(name, AXES)

    def aquifer(self) -> Aquifer:
        bottom, k = self.cells("bottom"), self.cells("k")
        top = np.column_stack([self._spread("top", AXES[:2]), bottom.reshape(-1, self.layers)[:, :-1]]).ravel()
        plan = Plan.of_rectangles(self._widths("y"), self._widths("x"))
        faces = plan.faces(top - bottom, k, k, self.cells("k_vertical", k))
        active, convertible, storage = self.cells("active", 1.0) > 0, self.cells("convertible", 0.0) > 0, None
        if "specific_storage" in self._dataset:
            specific_yield = self.cells("specific_yield", None if convertible.any() else 0.0)
            storage = Storage(self.cells("specific_storage") * (top - bottom), specific_yield, convertible)
        return Aquifer(active, top, bottom, plan.area.repeat(self.layers), convertible, faces, self._name, storage)

    def stresses(self, aquifer: Aquifer) -> Stresses:
        fixed_heads = self.cells("fixed_head", np.nan)
        return Stresses(fixed_heads, list(self._boundaries(aquifer)), list(self._barriers()))

    def result(self, state: State) -> xr.Dataset:
        flows = np.array(list(state.budget.values())).reshape(-1, len(Flow._fields))
        variables = {
            "head": (AXES, state.heads.reshape(self._shape)),
            "inflow": ("boundary", flows[:, 0]),
            "outflow": ("boundary", flows[:, 1]),
            "residual": state.residual,
            "relative_residual": state.relative_residual,
        }
        coordinates = {name: values for name, values in self._dataset.coords.items() if set(values.dims) <= set(AXES)}
        result = xr.Dataset(variables, {**coordinates, "boundary": np.array(list(state.budget), dtype=object)})
        return result.transpose("layer", "y", "x", "boundary")

    def locate(self, y: ArrayLike, x: ArrayLike, layer: ArrayLike) -> list[Cells]:
        """The indices, along each axis, of the cells that hold these wells."""
        y, x, layer = np.broadcast_arrays(*map(np.atleast_1d, (y, x, layer)))
        indices = [self._holding("y", y), self._holding("x", x), self._dataset.indexes["layer"].get_indexer(layer)]
        if (outside := np.flatnonzero(np.min(indices, axis=0) < 0)).size:
            well = outside[0]
            raise BadInput(f"the well at layer {layer[well]}, y {y[well]}, x {x[well]} is outside the grid")
        return indices

    def _boundaries(self, aquifer: Aquifer) -> Iterator[Boundary]:
        if "recharge" in self._dataset:
            rate = self._spread("recharge", AXES[:2])
            tops = np.flatnonzero(~np.isnan(rate)) * self.layers
            yield Boundary.recharge(tops, rate[~np.isnan(rate)] * aquifer.area[tops])
        if any(name in self._dataset for name in WELLS):
            layer, y, x, rate = (self._variable(name, ("well",)).values for name in WELLS)
            cells = np.asarray(np.ravel_multi_index(self.locate(y, x, layer), self._shape))
            if (idle := cells[~aquifer.active[cells]]).size:
                raise BadInput(f"a well is in the cell at {self._name(idle[0])}, which is inactive")
            yield Boundary.wells(cells, np.broadcast_to(rate, cells.shape))
        for make, names in BOUNDARIES.items():
            if any(name in self._dataset for name in names):
                level, *rest = map(self.cells, names)
                cells = np.flatnonzero(~np.isnan(level))
                yield make(cells, *(values[cells] for values in (level, *rest)))  # type: ignore[operator]

    def _barriers(self) -> Iterator[Barriers]:
        for name, axis, stride in ("barrier_y", 0, self._shape[1] * self.layers), ("barrier_x", 1, self.layers):
            characteristic = self.cells(name, np.nan)
            if (characteristic < 0).any():
                raise BadInput(f"{name} is negative at {self._name(int((characteristic < 0).argmax()))}")
            cells = np.flatnonzero(~np.isnan(characteristic))
            # The grid's far edge is closed already.
            cells = cells[cells // stride % self._shape[axis] + 1 < self._shape[axis]]
            if cells.size:
                yield Barriers(cells, cells + stride, characteristic[cells])

    def _variable(self, name: str, axes: Sequence[str]) -> xr.Variable:
        if name not in self._dataset:
            raise BadInput(f"the model needs a variable {name}")
        variable = self._dataset[name].variable
        if extra := set(variable.dims) - set(axes):
            raise BadInput(f"{name} may vary along {', '.join(axes)}, but not along {extra.pop()}")
        return variable

    def _spread(self, name: str, axes: Sequence[str]) -> Vector:
        spread = self._variable(name, axes).set_dims({axis: self._sizes[axis] for axis in axes})
        return np.asarray(spread.values, dtype=np.float64).ravel()

    def _widths(self, axis: str) -> Vector:
        if f"d{axis}" in self._dataset.coords:
            return abs(self._spread(f"d{axis}", [axis]))
        steps = np.diff(self._dataset[axis].values.astype(np.float64))
        if not steps.size or not np.allclose(steps, steps[0], rtol=1e-6, atol=0):
            raise BadInput(f"{axis} is not evenly spaced, so give the cells' widths as a coordinate d{axis}")
        return np.full(steps.size + 1, abs(steps.mean()))

    def _holding(self, axis: str, places: Vector) -> Cells:
        centres, widths = self._dataset[axis].values, self._widths(axis)
        order = np.argsort(centres)
        begins = (centres - widths / 2)[order]
        index = order[np.searchsorted(begins, places, side="right") - 1]
        return np.where((places >= begins[0]) & (places <= (centres + widths / 2).max()), index, -1)

    def _name(self, cell: int) -> str:
        y, x, layer = (self._dataset[axis].values[at] for axis, at in zip(AXES, np.unravel_index(cell, self._shape)))
        return f"layer {layer}, y {y}, x {x}"
