"""FloPy misreads some valid files as it loads them, and then writes what it has made of them."""

import contextlib
import warnings
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from . import objects
from .grid import Grid
from .periods import Periods, latest
from .simulation import read
from .text import Folder

Values: TypeAlias = dict[str, dict[int, NDArray[Any]]]
"""By name, and then by the period from which each holds."""


def check(simulation: Any, grid: Grid, periods: Periods) -> None:
    """Where these differ from the files in the simulation's own folder, that must be the user's doing and not FloPy's."""
    try:
        in_files = _values_in(Folder(Path(simulation.sim_path)))
    except BadInput:
        return
    ours = _values(grid, periods)
    changed = [name for name in ours if name in in_files and not _agree(in_files[name], ours[name])]
    loaded = _as_loaded(simulation) if changed else {}
    if misread := [name for name in changed if name in loaded and not _agree(in_files[name], loaded[name])]:
        raise BadInput(
            f"FloPy reads {', '.join(misread)} otherwise than MODFLOW does from the files in {simulation.sim_path}; "
            "pass that folder or, if the simulation has the values that you mean, write it first"
        )


def _as_loaded(simulation: Any) -> Values:
    from flopy import mf6

    options = {"sim_ws": simulation.sim_path, "verbosity_level": 0, "use_pandas": simulation.simulation_data.use_pandas}
    # If FloPy cannot load the files, the simulation did not come from them.
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        with objects.written(mf6.MFSimulation.load(**options)) as folder:
            return _values_in(folder)
    return {}


def _values_in(folder: Folder) -> Values:
    grid = Grid(files := read(folder))
    return _values(grid, Periods(files, grid))


def _values(grid: Grid, periods: Periods) -> Values:
    return {name.upper(): {0: array} for name, array in grid.arrays.items()} | periods.given()


def _agree(right: dict[int, NDArray[Any]], other: dict[int, NDArray[Any]]) -> bool:
    def is_same(array: NDArray[Any], found: NDArray[Any] | None) -> bool:
        if found is None or found.shape != array.shape:
            return not array.size and (found is None or not found.size)
        return np.allclose(found, array, rtol=1e-9, atol=0, equal_nan=True)

    return all(is_same(array, latest(other, period)) for period, array in right.items())
