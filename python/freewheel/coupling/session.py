"""A coupled model's state: its accepted step, any trial of the next, and the arrays that the coupler holds.

Whatever can fail is done before anything is changed, so an error or Ctrl-C leaves the state as it was.
"""

import functools
import weakref
from collections.abc import Iterable

import numpy as np

from ..errors import BadInput
from ..records import Job, Vector
from .inputs import Input, Mask
from .pipe import Pipe
from .variables import OBSERVATIONS, OF_THE_GRID, WELLS, Variable, Variables

STARTING = ("head", "dry", "water_table")


class Session:
    def __init__(self, pipe: Pipe, after: Job | None) -> None:
        described, _ = pipe.ask(None)
        self.pipe, self.variables = pipe, Variables(described)
        self.times: list[float] = described["times"]
        self.dates: list[str] | None = described["dates"]
        if after and after.json["model"] != described["model"]:
            raise BadInput(
                f"job {after.id} is no step of this model; give the `name` that its model has on the cluster"
            )
        # A job of the step that the model was stored with has no `time_step`.
        self.step: int = (after.json.get("time_step") or 0) + 1 if after else 0
        """The one that comes next."""
        self.accepted = after
        self.trial: Job | None = None
        self.is_solved = False
        """Whether the trial is of the values that have been sent."""
        self._inputs: dict[str, Input] = {}
        self._outputs: dict[str, Vector] = {}
        """Those that have been read of the present job."""
        self._pointers: dict[str, Vector] = {}
        self._stored: dict[str, tuple[int, Vector]] = {}
        self._active: dict[tuple[str, ...], Mask] = {}

    @property
    def job(self) -> Job | None:
        """That which the outputs are of."""
        return self.trial or self.accepted

    @property
    def steps(self) -> int:
        return len(self.times) - 1

    def input(self, variable: Variable) -> Input:
        if variable.name not in self._inputs:
            # With no cycle of references, a coupling that is dropped ends at once.
            this, size = weakref.proxy(self), self.variables.size(variable.axes)
            own, active = lambda: this.stored(variable), lambda: this.active(variable.axes)
            place = functools.partial(self.variables.place, variable)
            self._inputs[variable.name] = Input(variable.name, size, own, active, place)
        return self._inputs[variable.name]

    def stored(self, variable: Variable, step: int | None = None) -> Vector:
        """The model's own values, by default for the step that comes next."""
        step = min(self.step if step is None else step, self.steps - 1) if variable.varies else 0
        if self._stored.get(variable.name, (None,))[0] != step:
            _, (values,) = self.pipe.ask("stored", variable=variable.base, system=variable.system or 0, step=step)
            self._stored[variable.name] = step, values
        return self._stored[variable.name][1]

    def active(self, axes: tuple[str, ...]) -> Mask:
        if axes == WELLS:
            return np.ones(self.variables.size(axes), bool)
        if axes not in self._active:
            cells = self.pipe.ask("stored", variable="active", system=0, step=0)[1][0] > 0
            # A column is active if any of its cells is.
            self._active[axes] = np.logical_or.reduce(cells.reshape(-1, self.variables.size(axes)))
        return self._active[axes]

    def values(self, variable: Variable) -> Vector:
        if variable.place is not None:
            return self.input(variable).values()
        if variable.name in OF_THE_GRID:
            return self.stored(variable)
        if variable.name not in self._outputs:
            self._outputs |= self._read(self.job, [variable.name])
        return self._outputs[variable.name]

    def pointer(self, variable: Variable) -> Vector:
        if variable.place is not None:
            return self.input(variable).pointer()
        if variable.name not in self._pointers:
            self._pointers[variable.name] = self.values(variable).copy()
        view = self._pointers[variable.name].view()
        view.flags.writeable = False
        return view

    def _read(self, job: Job | None, names: Iterable[str]) -> dict[str, Vector]:
        wanted = [self.variables[name] for name in dict.fromkeys(names) if name not in OF_THE_GRID]
        if job is None:
            return {it.name: self._at_the_start(it) for it in wanted}
        found, maps = {}, [it for it in wanted if it.name != "observation_head"]
        if len(maps) < len(wanted):
            _, (found["observation_head"],) = self.pipe.ask("observe", job=job.id)
        if maps:
            _, arrays = self.pipe.ask("read", job=job.id, variables=[(it.base, it.system) for it in maps])
            found |= {it.name: values for it, values in zip(maps, arrays, strict=True)}
        return found

    def _at_the_start(self, variable: Variable) -> Vector:
        if variable.name in STARTING:
            return self.pipe.ask("stored", variable=variable.name, system=0, step=0)[1][0]
        return np.full(self.variables.size(variable.axes), np.nan if variable.name == "observation_head" else 0.0)

    def _send(self) -> None:
        was_solved, self.is_solved = self.is_solved, False
        for it in self._inputs.values():
            it.notice_writes()
        unsent = {name: it for name, it in self._inputs.items() if not it.is_sent}
        for name, it in unsent.items():
            self.pipe.ask("set", it.given, input=self.variables[name].place, values=it.given.size)
            it.is_sent = True
        self.is_solved = was_solved and not unsent

    def _solved(self) -> Job:
        """A certified job of the next step, from the values that are set now."""
        self._send()
        if self.trial and self.is_solved:
            return self.trial
        # A solve that has failed leaves a job too.
        self._keep()
        job = Job.from_json(self.pipe.ask("solve", step=self.step, past=self.accepted and self.accepted.id)[0])
        job.certified()
        return job

    def _keep(self) -> None:
        self.pipe.ask("keep", accepted=self.accepted and self.accepted.id, trial=self.trial and self.trial.id)

    def _show(self, outputs: dict[str, Vector]) -> None:
        self._outputs = outputs
        for name in self._pointers.keys() & outputs.keys():
            self._pointers[name][:] = outputs[name]

    def solve(self) -> float:
        """Returns how far any head has moved since the last trial. It is infinite for the first."""
        job = self._solved()
        if job is self.trial:
            return 0.0
        # Observations are exchanged outside the window too.
        heads = ["head", "observation_head"] if self.variables.size(OBSERVATIONS) else ["head"]
        outputs, moved = self._read(job, [*heads, *self._pointers]), np.inf
        if self.trial:
            moves = [abs(outputs[name] - self.values(self.variables[name])) for name in heads]
            moved = np.fmax.reduce(np.concatenate(moves), initial=0.0)
        self.trial, self.is_solved = job, True
        self._show(outputs)
        self._keep()
        return float(moved)

    def update(self) -> None:
        job = self._solved()
        self.accept(job, self._read(job, self._pointers))

    def accept(self, job: Job, outputs: dict[str, Vector] | None = None) -> None:
        varying = {name: it for name, it in self._inputs.items() if self.variables[name].varies}
        for it in varying.values():
            it.notice_writes()
        own = [(it, self.stored(self.variables[name], self.step + 1)) for name, it in varying.items() if it.shows_own()]
        self.step, self.accepted, self.trial, self.is_solved = self.step + 1, job, None, False
        if outputs is not None:
            self._show(outputs)
        for it, values in own:
            it.show(values)
        self._keep()
