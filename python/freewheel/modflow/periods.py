"""Reads what changes with time. A package's PERIOD block holds until its next one, which may be empty."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any

import numpy as np

from ..errors import BadInput
from ..groundwater import Barriers, Stresses
from ..groundwater.stresses import Kind
from .grid import Grid

COLUMNS: dict[str, tuple[Kind, str]] = {
    "wel": ("wells", "q"),
    "ghb": ("general_heads", "bhead cond"),
    "riv": ("rivers", "stage cond rbot"),
    "drn": ("drains", "elev cond"),
    "rch": ("recharge", "recharge"),
    "rcha": ("recharge", "recharge"),
    "evt": ("evapotranspiration", "surface rate depth"),
    "evta": ("evapotranspiration", "surface rate depth"),
}
"""For each package, its kind of stress and FloPy's names for the values."""
LAYER_ARRAYS = {"rcha": "irch", "evta": "ievt"}
"""The packages that are given as arrays, and the array that says in which layer each acts."""


def time_steps(simulation: Any) -> Iterator[list[float]]:
    """The durations of each period's steps."""
    for length, steps, multiplier in simulation.tdis.perioddata.get_data():
        weights = float(multiplier) ** np.arange(steps)
        yield (length * weights / weights.sum()).tolist()


def is_transient(model: Any, period: int) -> bool:
    if (sto := model.get_package("sto")) is None:
        return False
    for earlier in range(period, -1, -1):
        if sto.transient.get_data(earlier) or sto.steady_state.get_data(earlier):
            return bool(sto.transient.get_data(earlier))
    return True


def stresses(model: Any, grid: Grid, period: int) -> Stresses:
    found = Stresses(np.full(grid.start.size, np.nan))
    for package in model.packagelist:
        if package.package_type in LAYER_ARRAYS:
            _add_arrays(found, package, grid, period)
        elif "stress_period_data" in getattr(package.blocks.get("period"), "datasets", ()):
            rows = _rows(package, period)
            if rows is not None and len(rows):
                _add_list(found, package, rows, grid)
    return found


def _latest(periods: Iterable[int], period: int) -> int | None:
    return max((earlier for earlier in periods if earlier <= period), default=None)


def _rows(package: Any, period: int) -> Any:
    data = package.stress_period_data
    given = data.get_data() or {}
    # FloPy's data leave out an empty block, which turns the package off.
    headers = (header.get_transient_key() for header in package.blocks["period"].block_headers)
    rows = given.get(_latest({*given, *data.empty_keys, *headers} - {None}, period))
    # An empty file comes back as one row with no cell.
    return None if rows is not None and len(rows) == 1 and rows[0][0] is None else rows


def _add_list(found: Stresses, package: Any, rows: Any, grid: Grid) -> None:
    def columns(*names: str) -> list[Any]:
        try:
            return [rows[name].astype(np.float64) for name in names]
        except (TypeError, ValueError) as error:
            raise BadInput(f"FloPy cannot read a number in {package.filename}: {error}") from error

    if package.package_type == "hfb":
        one, other = grid.cells(rows["cellid1"], package), grid.cells(rows["cellid2"], package)
        found.barriers.append(Barriers(one, other, *columns("hydchr")))
        return
    cells = grid.cells(rows["cellid"], package)
    if package.package_type == "chd":
        is_once = np.isnan(found.fixed_heads[cells]) & (np.bincount(cells)[cells] == 1)
        grid.aquifer.require(is_once & np.isfinite(*columns("head")), "must have just one fixed head", cells)
        found.fixed_heads[cells] = rows["head"]
        return
    kind, names = COLUMNS[package.package_type]
    if kind != "evapotranspiration":
        return found.add(kind, cells, *columns(*names.split()))
    # Its curve bends at each PXDP, a part of the extinction depth, where the rate is the part PETM of the whole. That is
    # the sum of one straight ramp for each segment.
    surface, rate, depth = columns(*names.split())
    pxdp, petm = (columns(*(name for name in rows.dtype.names if name.startswith(it))) for it in ("pxdp", "petm"))
    for (upper, lower), (more, less) in zip(pairwise([0.0, *pxdp, 1.0]), pairwise([1.0, *petm, 0.0]), strict=True):
        found.add(kind, cells, surface - upper * depth, (more - less) * rate, (lower - upper) * depth)


def _add_arrays(found: Stresses, package: Any, grid: Grid, period: int) -> None:
    def latest(name: str) -> Any:
        data = getattr(package, name)
        given = {key: array for key, array in (data.get_data() or {}).items() if array is not None}
        key = _latest(given, period)
        return None if key is None else np.ravel(data.get_data(key, apply_mult=True))

    if grid.kind == "disu":
        raise BadInput(f"READASARRAYS in {package.filename} needs a DIS or DISV grid")
    (kind, names), layer_array = COLUMNS[package.package_type], LAYER_ARRAYS[package.package_type]
    values = {name: latest(name) for name in names.split()}
    if missing := [name.upper() for name, array in values.items() if array is None]:
        if len(missing) == len(values):
            return
        raise BadInput(f"{package.filename} has no {missing[0]} for period {period + 1}")
    layers, layer = grid.shape[0], latest(layer_array)
    if layer is not None and not ((layer >= 0) & (layer < layers)).all():
        raise BadInput(f"{layer_array.upper()} in {package.filename} names a layer that the grid does not have")
    cells = np.arange(0, grid.start.size, layers) + (0 if layer is None else layer)
    # As in MODFLOW, what falls on a cell that IDOMAIN removes is lost.
    is_active = grid.aquifer.active[cells]
    found.add(kind, cells[is_active], *(array[is_active] for array in values.values()))
