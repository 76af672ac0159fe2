"""The half of BMI that takes steps, and XMI's calls for solving one again."""

import contextlib
import math
import os
import tempfile
import warnings
from pathlib import Path
from typing import Any, Unpack

from .. import datasets, flows
from ..errors import BadInput
from ..extras import needing
from ..layered import State, _spans
from ..options import job_flags
from ..records import Certificate, Job
from . import settings
from .exchange import Exchange
from .pipe import Pipe
from .session import Session

with needing("coupling"):
    import xarray as xr

BETWEEN_STEPS, IN_A_STEP, SOLVING, SOLVED = range(4)
NEXT_CALLS = (
    "update or prepare_time_step",
    "prepare_solve",
    "solve or finalize_solve",
    "finalize_time_step or prepare_solve",
)


class Aquifer(Exchange):
    """A layered model with a `time`, whose steps its caller takes. Every step that is accepted is certified.

    A call that raises leaves the time and the outputs as they were. As a context manager, it ends with `finalize`.
    """

    def __init__(self, **options: Unpack[settings.Settings]) -> None:
        self._options = settings.checked(dict(options))
        self._settings: dict[str, Any] = {}
        self._phase, self._scratch = BETWEEN_STEPS, contextlib.ExitStack()

    def __enter__(self) -> "Aquifer":
        return self

    def __exit__(self, *_: object) -> None:
        self.finalize()

    def initialize(self, config_file: xr.Dataset | str | os.PathLike[str]) -> None:
        """Loads a model, given as to `layered.solve`, or that which a `.toml` file names with its settings."""
        if self._open:
            raise BadInput("a model is open already; call finalize first")
        if not isinstance(config_file, xr.Dataset | str | os.PathLike):
            raise BadInput("give a dataset, or the path of a Zarr store, a NetCDF file or a .toml file")
        model, given = config_file, self._options
        if not isinstance(model, xr.Dataset) and Path(model).suffix == ".toml":
            model, of_file = settings.read(model)
            given = of_file | given
        cluster, spans = given.get("cluster"), _spans(x=given.get("x", ...), y=given.get("y", ...))
        after = settings.job_before(given)
        flags = job_flags(given, frozenset(given)) | spans | {"name": given.get("name")}
        with contextlib.ExitStack() as scratch, contextlib.ExitStack() as on_failure:
            if isinstance(model, xr.Dataset) or Path(model).is_file() and Path(model).suffix != ".zip":
                if cluster:
                    raise BadInput(
                        "a cluster reads its model from Zarr; write that with `layered.save`, and give its path"
                    )
                folder = Path(scratch.enter_context(tempfile.TemporaryDirectory(prefix="freewheel-")))
                with datasets.opened(model, folder) as (_, store):
                    model = store
            pipe = Pipe(os.fspath(model), **flags, **(cluster._flags() if cluster else {"here": True}))
            on_failure.callback(pipe.close)
            self._open, self._settings, self._phase = Session(pipe, after), given, BETWEEN_STEPS
            self._scratch, _ = scratch.pop_all(), on_failure.pop_all()

    def finalize(self) -> None:
        """Ends the solver. Nothing stays on a cluster, unless the model has a `name`."""
        session, self._open = self._open, None
        with self._scratch:
            if session and (failure := session.pipe.close()):
                warnings.warn(f"the coupled model is still on the cluster: {failure}", RuntimeWarning, stacklevel=2)

    def get_component_name(self) -> str:
        return "Freewheel"

    def get_start_time(self) -> float:
        return 0.0

    def get_current_time(self) -> float:
        """The end of the last step that was accepted."""
        return float(self._session.times[self._session.step])

    def get_end_time(self) -> float:
        return float(self._session.times[-1])

    def get_time_step(self) -> float:
        """The length of the step that comes next, or of the last once all are taken."""
        step = min(self._session.step, self._session.steps - 1)
        return float(self._session.times[step + 1] - self._session.times[step])

    def get_time_units(self) -> str:
        return self._session.variables.unit((0, 1))

    @property
    def date(self) -> str | None:
        """The current time as ISO 8601 has it, if the model has dates."""
        return self._session.dates[self._session.step] if self._session.dates else None

    def update(self) -> None:
        """Solves the next step once, and accepts it."""
        self._expect_a_step("update")
        self._session.update()

    def update_until(self, time: float) -> None:
        """Takes the steps up to this time, which must be the end of one."""
        self._expect("update_until", BETWEEN_STEPS)
        session = self._session
        ahead = range(session.step, session.steps + 1)
        last = min(ahead, key=lambda step: abs(session.times[step] - time))
        if not math.isclose(session.times[last], time, rel_tol=1e-9):
            raise BadInput(f"no step from now on ends at {time}; the nearest time is {session.times[last]}")
        while session.step < last:
            self.update()

    def get_subcomponent_count(self) -> int:
        return 1

    def prepare_time_step(self, dt: float = 0.0) -> None:
        """Begins the next step. Its length is the model's, so `dt` must be that, or 0."""
        self._expect_a_step("prepare_time_step")
        if dt and not math.isclose(dt, self.get_time_step(), rel_tol=1e-9):
            raise BadInput(f"this step lasts {self.get_time_step()} by the model's time, and cannot last {dt}")
        self._phase = IN_A_STEP

    def prepare_solve(self, component_id: int = 1) -> None:
        self._expect("prepare_solve", IN_A_STEP, SOLVED, component=component_id)
        self._phase = SOLVING

    def solve(self, component_id: int = 1) -> bool:
        """Solves the step from the accepted heads before it, with the values that are set now, and certifies that.

        Returns:
            Whether no head in the window or at an observation has moved by more than `closure` since the last call in this
            step. So the first is false. If no input has changed since the last, it is true at no cost.
        """
        self._expect("solve", SOLVING, component=component_id)
        moved = self._session.solve()
        return bool(math.isfinite(moved) and moved <= self._settings.get("closure", 1e-4))

    def finalize_solve(self, component_id: int = 1) -> None:
        """The last `solve` must have been certified, but need not have been true."""
        self._expect("finalize_solve", SOLVING, component=component_id)
        if not self._session.is_solved:
            raise BadInput("this step has no certified solve of its latest values; call solve first")
        self._phase = SOLVED

    def do_time_step(self) -> None:
        """`prepare_solve`, one `solve` and `finalize_solve`."""
        self._expect("do_time_step", IN_A_STEP, SOLVED)
        self._phase = IN_A_STEP
        self._session.solve()
        self._phase = SOLVED

    def finalize_time_step(self) -> None:
        """Accepts the last solve. Values that have been set since then are for the next step."""
        self._expect("finalize_time_step", SOLVED)
        session, trial = self._session, self._job()
        try:
            session.accept(trial)
        finally:
            self._phase = BETWEEN_STEPS if session.accepted is trial else SOLVED

    def _expect(self, call: str, *phases: int, component: int = 1) -> None:
        if self._session and self._phase not in phases:
            raise BadInput(f"{call} is out of order; call {NEXT_CALLS[self._phase]} next")
        if component != 1:
            raise BadInput(f"there is no component {component!r}; the only one is 1")

    def _expect_a_step(self, call: str) -> None:
        self._expect(call, BETWEEN_STEPS)
        if self._session.step == self._session.steps:
            raise BadInput(f"the model's time has ended, at {self.get_end_time()}")

    def _job(self) -> Job:
        if job := self._session.job:
            return job
        raise BadInput("no step has been solved yet")

    @property
    def certificate(self) -> Certificate:
        """That of the heads which the outputs are of."""
        return self._job().certified()

    @property
    def budget(self) -> xr.Dataset:
        """That of the whole model at those heads, as `State.budget` has it."""
        return flows.budget(self._session.pipe.ask("budget", job=self._job().id)[0])

    def verify(self) -> dict[str, Any]:
        """Computes their residual again from what is stored, and returns what `freewheel verify --json` prints."""
        return dict(self._session.pipe.ask("verify", job=self._job().id)[0])

    @property
    def state(self) -> State:
        """On a cluster: those heads, to read any other window or write a file from. They go when others replace them."""
        job, session = self._job(), self._session
        if not (cluster := self._settings.get("cluster")):
            raise BadInput("only a model on a cluster has a state; use get_value")
        end = session.step + bool(session.trial)
        return State(session.times[end], job.certified(), job, cluster, session.dates[end] if session.dates else None)
