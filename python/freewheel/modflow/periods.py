"""Reads what changes with time. A package's PERIOD block holds until its next one, which may be empty."""

from collections.abc import Iterator, Mapping
from itertools import pairwise
from typing import Any, TypeVar

import numpy as np

from ..errors import BadInput
from ..groundwater import Barriers, Stresses
from ..groundwater.aquifer import Cells, Mask
from ..groundwater.stresses import Kind
from . import lists, support, versions
from .drying import highest_wet
from .grid import Grid
from .simulation import Package, Simulation

T = TypeVar("T")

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
"""For each package, its kind of stress and MODFLOW's names for the values."""
LAYER_ARRAYS = {"rcha": "irch", "evta": "ievt"}
"""The packages that are given as arrays, and the array that says in which layer each acts."""


class Periods:
    """All is read at once, so that a fault in the last period is found before the first is solved."""

    def __init__(self, simulation: Simulation, grid: Grid) -> None:
        self._grid, self._storage = grid, dict(_kinds_of_period(simulation.find("sto")))
        self.durations = list(_time_steps(simulation.tdis))
        """Those of each period's steps."""
        self._arrays = {it: _read_arrays(it, grid) for it in simulation.packages if it.kind in LAYER_ARRAYS}
        self._array_cells = dict.fromkeys(self._arrays, np.arange(0, grid.start.size, grid.shape[0]))
        self._lists = {
            it: _read_lists(it, grid) for it in simulation.packages if it.kind in (*support.BOUNDARIES, "hfb")
        }
        for package, given in self._lists.items():
            periods = sorted(it for it in given if it < len(self.durations)) if package.kind == "hfb" else []
            for rows in (given[it] for it in periods[:-1] if len(given[it].ids)):
                versions.refuse_doubled_barriers(grid, *(grid.cells(ids, package) for ids in np.hsplit(rows.ids, 2)))

    def given(self) -> dict[str, dict[int, Any]]:
        """Each list and array as it was read, by its name and then by period."""
        tables = {
            f"the rows of {it.filename}": {at: np.hstack(rows) for at, rows in given.items()}
            for it, given in self._lists.items()
        }
        return tables | {
            f"{name.upper()} of {it.filename}": given[name] for it, given in self._arrays.items() for name in given
        }

    def is_transient(self, period: int) -> bool:
        return bool(latest(self._storage, period))

    def stresses(self, period: int, wet: Mask) -> Stresses:
        """Periods are asked for in order, each with the cells that MODFLOW has in its equations as the period begins."""
        found = Stresses(np.full(self._grid.start.size, np.nan))
        for package, given in self._lists.items():
            if (rows := latest(given, period)) is not None and len(rows.ids):
                _add_list(found, package, rows, self._grid)
        for package, arrays in self._arrays.items():
            values = {name: latest(arrays[name], period) for name in COLUMNS[package.kind][1].split()}
            _add_arrays(found, package, self._place_arrays(package, period, wet), values, self._grid, period)
        return found

    def _place_arrays(self, package: Package, period: int, wet: Mask) -> Cells:
        """In later versions, a block that names no layers leaves each value where it has passed down to, even after rewetting."""
        cells, layers, name = self._array_cells[package], self._grid.shape[0], LAYER_ARRAYS[package.kind]
        if (layer := self._arrays[package][name].get(period)) is not None:
            if not ((layer >= 1) & (layer <= layers)).all():
                raise BadInput(f"{name.upper()} in {package.filename} names a layer that the grid does not have")
            cells = cells - cells % layers + layer - 1
        elif _passes_down(package) and period in package.periods():
            cells = highest_wet(self._grid.aquifer, wet)[cells]
        self._array_cells[package] = cells
        return cells


def latest(given: Mapping[int, T], period: int) -> T | None:
    return given.get(max((earlier for earlier in given if earlier <= period), default=-1))


def _time_steps(tdis: Package) -> Iterator[list[float]]:
    lines, periods = lists.lines(tdis.block("perioddata"), tdis.folder), tdis.dimension("nper")
    if len(lines) != periods:
        raise BadInput(f"{tdis.filename} has {len(lines)} periods, but NPER is {periods}")
    for line in lines:
        length, steps = line.real(line.word(0, "PERLEN")), line.integer(line.word(1, "NSTP"))
        multiplier = line.real(line.word(2, "TSMULT"))
        if not (0 <= length < np.inf and steps > 0 and 0 < multiplier < np.inf):
            raise line.refusal("PERLEN must be at least 0, and NSTP and TSMULT more than 0")
        weights = multiplier ** np.arange(steps)
        yield (length * weights / weights.sum()).tolist()


def _kinds_of_period(sto: Package | None) -> Iterator[tuple[int, bool]]:
    """From which periods on the model is transient, or is not."""
    if sto:
        yield 0, True
        for period, block in sto.periods().items():
            if block.lines[1:]:
                raise block.lines[1].refusal("a period has one line, STEADY-STATE or TRANSIENT")
            yield from ((period, line.keyword == "transient") for line in block.lines)


def _read_lists(package: Package, grid: Grid) -> dict[int, lists.Rows]:
    limit, cells = ("maxhfb", 2) if package.kind == "hfb" else ("maxbound", 1)
    values = len(COLUMNS[package.kind][1].split()) if package.kind in COLUMNS else 1
    widths = cells * len(grid.shape), values + 2 * (package.dimension("nseg", 1) - 1), len(package.auxiliary())
    most, given = package.dimension(limit, 0), {}
    package.block("dimensions")
    for period, block in package.periods().items():
        given[period] = rows = lists.read(block, package.folder, *widths)
        if len(rows.ids) > most:
            raise block.begin.refusal(f"this period has {len(rows.ids)} rows, but {limit.upper()} is {most}")
    return given


def _read_arrays(package: Package, grid: Grid) -> dict[str, dict[int, Any]]:
    """By name, and then by period. Each array holds until it is given again."""
    if grid.kind == "disu":
        raise BadInput(f"READASARRAYS in {package.filename} needs a DIS or DISV grid")
    # The older versions read these arrays row by row, and the newer ones whole.
    layout = grid.layer._replace(reads=(*grid.layer.reads, grid.layer.size))
    layouts = dict.fromkeys(COLUMNS[package.kind][1].split(), layout)
    layouts[LAYER_ARRAYS[package.kind]] = layout._replace(is_integer=True)
    if clash := layouts.keys() & (auxiliary := dict.fromkeys(package.auxiliary(), layout)):
        raise BadInput(f"{package.filename} has an auxiliary variable named {clash.pop().upper()}; rename it")
    periods = {period: package.arrays(block, layouts | auxiliary) for period, block in package.periods().items()}
    return {name: {period: it[name] for period, it in periods.items() if name in it} for name in layouts}


def _add_list(found: Stresses, package: Package, rows: lists.Rows, grid: Grid) -> None:
    columns = list(rows.values.T.copy())
    if package.kind == "hfb":
        one, other = (grid.cells(ids, package) for ids in np.hsplit(rows.ids, 2))
        versions.check_barriers(grid, np.concatenate([one, other]))
        found.barriers.append(Barriers(one, other, *columns))
        return
    cells = grid.cells(rows.ids, package)
    if package.kind == "chd":
        is_once = np.isnan(found.fixed_heads[cells]) & (np.bincount(cells)[cells] == 1)
        grid.aquifer.require(is_once & np.isfinite(columns[0]), "must have just one fixed head", cells)
        found.fixed_heads[cells] = columns[0]
        return
    if (kind := COLUMNS[package.kind][0]) != "evapotranspiration":
        return found.add(kind, cells, *columns, passes_down=_passes_down(package))
    # Its curve bends at each PXDP, a part of the extinction depth, where the rate is the part PETM of the whole. That is
    # the sum of one straight ramp for each segment.
    surface, rate, depth, *bends = columns
    pxdp, petm = bends[: len(bends) // 2], bends[len(bends) // 2 :]
    for (upper, lower), (more, less) in zip(pairwise([0.0, *pxdp, 1.0]), pairwise([1.0, *petm, 0.0]), strict=True):
        ramp = surface - upper * depth, (more - less) * rate, (lower - upper) * depth
        found.add(kind, cells, *ramp, passes_down=_passes_down(package))


def _passes_down(package: Package) -> bool:
    return package.kind.startswith(("rch", "evt")) and "fixed_cell" not in package.options


def _add_arrays(
    found: Stresses, package: Package, cells: Cells, values: dict[str, Any], grid: Grid, period: int
) -> None:
    if missing := [name.upper() for name, array in values.items() if array is None]:
        if len(missing) == len(values):
            return
        raise BadInput(f"{package.filename} has no {missing[0]} for period {period + 1}")
    # As in MODFLOW, what falls on a cell that IDOMAIN removes is lost.
    is_active = grid.aquifer.active[cells]
    columns = (array[is_active] for array in values.values())
    found.add(COLUMNS[package.kind][0], cells[is_active], *columns, passes_down=_passes_down(package))
