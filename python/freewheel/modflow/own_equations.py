"""Steps through a simulation's periods in our own equations, and writes the heads as MODFLOW would."""

import contextlib
import functools
import os
import re
import struct
import warnings
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from .. import drafts
from ..cluster import Cluster
from ..errors import BadInput
from ..extras import needing
from ..groundwater import Aquifer, Flow, Solver, State
from ..records import ShortWell, Vector
from . import islands, misreading, objects, versions
from .drying import DRY_HEAD
from .grid import Grid
from .periods import Periods
from .simulation import read
from .standard import Follower
from .text import Folder

INACTIVE_HEAD = 1e30
"""How a head file marks such a cell."""
HEAD_FILE = re.compile(r"|\.(hds?|hed|heads?|bhd|bin|out|[\d_-]+)")
"""The extensions that head files go by. A number or a date names no format."""
BY_CELL = ("heads", "dry", "failing")


@dataclass(frozen=True, eq=False)
class Step(State):
    """The end of a time step. Its arrays have MODFLOW's shape. `period` and `step` count from 0, as in FloPy."""

    period: int
    step: int
    period_time: float
    time: float


@dataclass(frozen=True, eq=False)
class Solution:
    steps: list[Step]
    set_aside: list[str]
    """The packages and options that concern only MODFLOW's own solver and output files."""
    _simulation: Any = field(repr=False)

    @functools.cached_property
    def model(self) -> Any:
        """FloPy's model, for plotting. That of a folder is loaded when it is first asked for."""
        if not isinstance(self._simulation, Path):
            return self._simulation.get_model()
        with needing("modflow"):
            import flopy
        # FloPy's faster reader of lists loses a period that has no blank line before it.
        return flopy.mf6.MFSimulation.load(sim_ws=self._simulation, verbosity_level=0, use_pandas=False).get_model()

    @property
    def heads(self) -> Vector:
        """At the end of the last step, with NaN where a cell is inactive."""
        return self.steps[-1].heads

    @property
    def budget(self) -> dict[str, Flow]:
        """That of the last step, by kind of boundary."""
        return self.steps[-1].budget


# For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
# `own_equations` is off by default: see `Import::own_equations` in crates/cli/src/commands/modflow/import.rs.
def solve(
    simulation: str | os.PathLike[str] | Any,
    *,
    hds: str | os.PathLike[str] | None = None,
    rtol: float | None = None,
    max_error: float | None = None,
    time_limit_s: float | None = None,
    cluster: Cluster | None = None,
    progress: bool | None = None,
    own_equations: bool = False,
) -> Solution:
    """Finds the heads and the water budget of every time step.

    Args:
        simulation: A folder with `mfsim.nam`, or FloPy's simulation, as FloPy would write it. Nothing is written there.
        hds: Where to write every step's heads, for `flopy.utils.HeadFile`, once all have been found.
        rtol: Each step ends when its `relative_residual` is at most this. The default is 1e-8, or as small as float64
            heads allow if that is more. With `max_error` there is no default.
        max_error: Prove each step's heads to be this near an exact solution of that step's equations.
        time_limit_s: Give up if one solve takes this long.
        cluster: Where to solve. The default is this machine.
        progress: Whether to show a bar. The default is to do so in a terminal or a notebook.
        own_equations: Keep the cells that MODFLOW's standard formulation would take out as they dry. The heads may then
            differ from its heads by metres.

    Raises:
        BadInput: The model is wrong, or has packages or options that are not supported. The message names them.
            Or cells dry in such a way that MODFLOW has no heads that could be certified.
        NotCertified: Some step's heads were not certified.
    """
    solver = Solver(rtol, max_error, time_limit_s, cluster, progress)
    if hds is not None and not Path(hds).parent.is_dir():
        raise BadInput(f"cannot write {hds}: there is no such folder")
    if hds is not None and not HEAD_FILE.fullmatch(Path(hds).suffix.lower()):
        raise BadInput(f"cannot write {hds} as {Path(hds).suffix}: this writes MODFLOW's head file, such as heads.hds")
    given = _folder(Path(simulation)) if isinstance(simulation, str | os.PathLike) else simulation
    with contextlib.nullcontext(Folder(given)) if isinstance(given, Path) else objects.written(given) as folder:
        grid = Grid(files := read(folder))
        periods = Periods(files, grid)
    if not isinstance(given, Path):
        misreading.check(given, grid, periods)
    aquifer, heads, time = grid.aquifer, grid.start, 0.0
    may_lose_cells = aquifer.formulation != "newton" and (aquifer.active & aquifer.convertible).any()
    follower = Follower(files, grid, solver) if may_lose_cells and not own_equations else None
    steps: list[Step] = []
    for period, durations in enumerate(periods.durations):
        wet = aquifer.active & ~follower.dry if follower else aquifer.active
        stresses, is_transient = periods.stresses(period, wet), periods.is_transient(period)
        if is_transient and not all(duration > 0 for duration in durations):
            raise BadInput(f"period {period + 1} is transient, so its length must be positive")
        period_time = 0.0
        for step, duration in enumerate(durations):
            problem = stresses, heads, duration if is_transient else None
            state = follower.settle(*problem) if follower else islands.settle(solver, aquifer, *problem)
            _warn_of_failing_wells(aquifer, state)
            versions.warn_of_confined_cells(aquifer, state)
            heads, period_time, time = state.heads, period_time + duration, time + duration
            shaped: dict[str, Any] = vars(state) | {name: grid.shaped(getattr(state, name)) for name in BY_CELL}
            wells = tuple(_placed(well, grid) for well in state.shortfall.wells)
            shaped["shortfall"] = replace(state.shortfall, wells=wells)
            steps.append(Step(**shaped, period=period, step=step, period_time=period_time, time=time))
    if hds is not None:
        drafts.write(hds, lambda file: _write_heads(file, steps, grid))
    return Solution(steps, files.set_aside, given)


def _placed(well: ShortWell, grid: Grid) -> ShortWell:
    """With its cell numbered as in MODFLOW's arrays, and those of its layer, row and column that the grid has."""
    place, layer = divmod(well.unknown, grid.shape[0])
    row, column = divmod(place, grid.shape[2]) if grid.kind == "dis" else (None, None)
    unknown = layer * (grid.start.size // grid.shape[0]) + place
    return replace(well, unknown=unknown, row=row, column=column, layer=None if grid.kind == "disu" else layer)


def _warn_of_failing_wells(aquifer: Aquifer, state: State) -> None:
    if state.failing.any():
        what = f"cells are too dry to give all that is pumped ({aquifer.count(state.failing)})"
        warnings.warn(f"{what}; MODFLOW's wells take all or nothing", RuntimeWarning, stacklevel=3)


def _folder(path: Path) -> Path:
    folder = path.parent if path.name == "mfsim.nam" else path
    if not (folder / "mfsim.nam").is_file():
        raise BadInput(f"{folder} has no mfsim.nam")
    return folder.absolute()


def _write_heads(file: BinaryIO, steps: list[Step], grid: Grid) -> None:
    """A record for each layer of each step. A layer of DISV, and the whole of DISU, is one row."""
    marks_dry_cells = grid.aquifer.formulation != "newton"
    rows, columns = grid.shape[1:] if grid.kind == "dis" else (1, grid.shape[-1])
    for step in steps:
        when = step.step + 1, step.period + 1, step.period_time, step.time
        marked = np.where(step.dry & marks_dry_cells, DRY_HEAD, np.nan_to_num(step.heads, nan=INACTIVE_HEAD))
        for layer, heads in enumerate(marked.reshape(-1, rows * columns), 1):
            file.write(struct.pack("<2i2d16s3i", *when, b"HEAD".ljust(16), columns, rows, layer))
            file.write(heads.astype("<f8").tobytes())
