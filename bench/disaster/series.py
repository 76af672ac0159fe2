"""A modeller's nights, a simulation that grows, a calibration and gradients, on workers of several threads."""

import itertools
import json
import random
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike

from .meadow import CENTRES, COLUMN, INITIAL_HEAD, ROW, SIDE, Meadow, Values, through
from .stage import Stage
from .storm import weather

TOLERANCE = "--rtol", 1e-10


def in_a_storm(stage: Stage) -> None:
    """nights, a growing simulation, ensembles and gradients go on while workers fail and etcd is lost"""
    for worker in stage.cluster.workers:
        worker.kill()
        stage.cluster.start_worker(worker, "--threads", str(stage.dice.randint(1, 4)))
    stage.cluster.wait_for_workers()
    modeller = Modeller(stage)
    weather(stage, [modeller.solve_a_night, modeller.add_a_day, modeller.try_an_ensemble])
    stage.audit(has_other_jobs=True)


class Modeller:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._files, self._days = stage, itertools.count(), [Meadow()]
        model = stage.run("load", self._write(Meadow().dataset()), "--name", "meadow", "--blocks", 9)
        stage.record.note("model", name="meadow", id=model["id"])

    def solve_a_night(self, dice: random.Random) -> None:
        night, gradient = _draw_weather(dice), self._path(".zarr")
        stresses = self._write(night.dataset()[["river_stage", "recharge", "layer"]])
        submit = "submit", "meadow", "--stresses", stresses, "--key", stresses.stem, *TOLERANCE, "--wait"
        job = self._stage.told(self._stage.insist(*submit)[-1])
        self._compare(f"night {job['id']}", self._heads(job), night.heads())

        head = f"--head={CENTRES[COLUMN]},{CENTRES[ROW]},1"
        command = "gradient", job["id"], head, "--by=recharge", *TOLERANCE, "--out", gradient
        self._stage.insist(*command, unless=(gradient / "zarr.json").exists)
        found = xr.open_zarr(gradient, chunks=None)["recharge"]
        self._compare(f"the gradient of night {job['id']}", found, night.head_by_recharge())

    def add_a_day(self, dice: random.Random) -> None:
        self._days.append(_draw_weather(dice))
        store = self._write(through(self._days), self._stage.record.folder / "sent/days.zarr")
        steps, heads = self._stage.insist("simulate", store, *TOLERANCE), np.full((SIDE, SIDE), INITIAL_HEAD)
        for number, (job, day) in enumerate(zip(steps, self._days, strict=True)):
            self._stage.record.note("step", number=number, id=self._stage.told(job)["id"])
            heads = day.heads(a_day_after=heads)
        self._compare(f"step {len(steps) - 1}", self._heads(steps[-1]), heads)

        changed = [*self._days, Meadow()]
        changed[dice.randrange(len(self._days))] = _draw_weather(dice)
        self._stage.require_refusal("has changed", "simulate", self._write(through(changed), store), *TOLERANCE)

    def try_an_ensemble(self, dice: random.Random) -> None:
        variables = {"k": "k", "stage": "river_stage", "bed": "river_conductance", "rain": "recharge"}
        members = [{it: dice.uniform(0.5, 2) for it in dice.sample(list(variables), 2)} for _ in range(5)]
        scenarios = [
            {"name": str(number), "changes": [{"variable": variables[it], "scale": by} for it, by in member.items()]}
            for number, member in enumerate(members)
        ]
        observe = [{"x": CENTRES[COLUMN], "y": CENTRES[ROW], "layer": 1}, {"flow": "rivers"}]
        plan = {"scenarios": scenarios, "observe": observe, "keep_only_observed": dice.random() < 0.5}
        (file := self._path(".json")).write_text(json.dumps(plan))
        for line, member in zip(self._stage.insist("series", "meadow", file, *TOLERANCE), members, strict=True):
            meant = replace(Meadow(), **{it: by * getattr(Meadow, it) for it, by in member.items()})
            self._compare(f"member {line['name']} of {file.name}", np.divide(line["observed"], meant.observed()), 1)

    def _compare(self, what: str, found: ArrayLike, true: ArrayLike) -> None:
        error = np.abs(np.asarray(found) - np.asarray(true)).max() / np.abs(true).max()
        self._stage.record.note("compared", what=what, error=float(error))

    def _heads(self, job: Any) -> Values:
        self._stage.insist("fetch", job["id"], "--out", path := self._path(".npy"))
        return np.asarray(np.load(path)).reshape(SIDE, SIDE)

    def _write(self, model: xr.Dataset, path: Path | None = None) -> Path:
        path = path or self._path(".zarr")
        model.to_zarr(str(path), mode="w", write_empty_chunks=True)
        return path

    def _path(self, suffix: str) -> Path:
        return Path(self._stage.record.folder, "sent", f"{next(self._files)}{suffix}")


def _draw_weather(dice: random.Random) -> Meadow:
    return Meadow(stage=dice.uniform(18, 22), rain=dice.uniform(1e-4, 1e-3))
