"""Reads what changes with time. A package's PERIOD block holds until its next one, which may be empty."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from ..errors import BadInput
from ..groundwater import Barriers, Boundary, Stresses
from .grid import Grid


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
        if package.package_type == "rcha":
            found.boundaries.extend(_recharge_arrays(package, grid, period))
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
    match package.package_type:
        case "chd":
            is_once = np.isnan(found.fixed_heads[cells]) & (np.bincount(cells)[cells] == 1)
            grid.aquifer.require(is_once & np.isfinite(*columns("head")), "must have just one fixed head", cells)
            found.fixed_heads[cells] = rows["head"]
        case "wel":
            found.boundaries.append(Boundary.wells(cells, *columns("q")))
        case "ghb":
            found.boundaries.append(Boundary.general_heads(cells, *columns("bhead", "cond")))
        case "riv":
            found.boundaries.append(Boundary.rivers(cells, *columns("stage", "cond", "rbot")))
        case "drn":
            found.boundaries.append(Boundary.drains(cells, *columns("elev", "cond")))
        case "rch":
            found.boundaries.append(_recharge(package, grid, cells, *columns("recharge")))


def _recharge_arrays(package: Any, grid: Grid, period: int) -> Iterator[Boundary]:
    def latest(data: Any) -> Any:
        given = {key: array for key, array in (data.get_data() or {}).items() if array is not None}
        key = _latest(given, period)
        return None if key is None else np.ravel(data.get_data(key, apply_mult=True))

    if grid.kind == "disu":
        raise BadInput(f"READASARRAYS in {package.filename} needs a DIS or DISV grid")
    if (rate := latest(package.recharge)) is not None:
        layers, layer = grid.shape[0], latest(package.irch)
        if layer is not None and not ((layer >= 0) & (layer < layers)).all():
            raise BadInput(f"IRCH in {package.filename} names a layer that the grid does not have")
        cells = np.arange(rate.size) * layers + (0 if layer is None else layer)
        # As in MODFLOW, recharge passes through a dry cell, but is lost on one that IDOMAIN removes.
        is_active = grid.aquifer.active[cells]
        yield _recharge(package, grid, cells[is_active], rate[is_active])


def _recharge(package: Any, grid: Grid, cells: Any, rate: Any) -> Boundary:
    return Boundary.recharge(cells, rate * grid.aquifer.area[cells], sinks=not package.fixed_cell.get_data())
