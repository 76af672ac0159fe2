"""Every documented command can be interrupted and run again.

Each runs once in peace. On the same data under another name it is then killed at several points, and repeated twice. Where a
kill falls is left to chance, since all must hold wherever it does. `FREEWHEEL_SEEDS=0..20` makes a long run.
"""

import csv
import json
import os
import random
import time

import numpy as np
import pytest
import xarray as xr

from lab import wait_until
from local_cluster import LocalCluster
from test_tidying import held_up
from valley import SIDE, STRESSES, WELL, head_of, through, valley, write

SEEDS = range(*map(int, os.environ.get("FREEWHEEL_SEEDS", "0..1").split("..")))
# Capitals stand for a file, or for the first night's job.
COMMANDS = [
    "submit MODEL --key KEY --wait",
    "submit MODEL --key KEY --wait --rhs VECTOR --x0 VECTOR",
    "submit MODEL --key KEY --wait --rhs COLUMNS --from-job last",
    "submit MODEL --key KEY --wait --edits WALL --from-job FIRST",
    "submit MODEL --key KEY --wait --stresses NIGHT --from-job last --keep-last 1",
    "series MODEL SCENARIOS --table TABLE",
    "series MODEL SCENARIOS --detach --from-job last",
    "series MODEL SCENARIOS --table TABLE --out FOLDER --from-job FIRST",
    "series MODEL SCENARIOS --table TABLE --discard",
    "series MODEL SCENARIOS --table TABLE --discard --out FOLDER --from-job last",
    "series MODEL OBSERVED --table TABLE --from-job last",
    "series MODEL STEPS --table TABLE --from-job last",
    "series MODEL STEPS --table TABLE --discard --out FOLDER",
    "simulate DAYS --name MODEL --out FOLDER",
    "simulate DAYS --name MODEL --detach --keep-every 2",
    "simulate DAYS --name MODEL --keep-last",
    "simulate DAYS --name MODEL --discard --out FOLDER",
    "simulate DAYS --name MODEL --discard --out ZARR --keep 1,3",
    "simulate DAYS --name MODEL --send --keep-every 2",
    "simulate DAYS --name MODEL --send --discard --out FOLDER",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def inputs(cluster):
    def saved(name, content):
        (path := cluster.home / name).write_text(json.dumps(content))
        return path

    wells = [{"edits": [WELL | {"add": -100 * at}]} for at in (1, 2, 3)]
    wall, night = [{"column": [4, 6], "scale_couplings": 0.1}], valley(rate=-100.0)[STRESSES]
    night = write(night, cluster.home / "night.zarr")
    members = [*wells, {"edits": wall}, {"conductivity": [{"factor": 2}]}, {"stresses": night}]
    steps = [well | {"duration": days} for well, days in zip(2 * wells, [30, 30, 10, 10, 30, 20], strict=True)]
    vectors = np.random.default_rng(1).uniform(size=(SIDE**2, 3))
    np.save(cluster.home / "vector.npy", vectors[:, 0]), np.save(cluster.home / "columns.npy", vectors)
    return {
        "STEADY": write(valley(), cluster.home / "valley.zarr"),
        "DAYS": write(through([1, 2, 4, 6, 7, 10], valley()), cluster.home / "days.zarr"),
        "NIGHT": night,
        "VECTOR": cluster.home / "vector.npy",
        "COLUMNS": cluster.home / "columns.npy",
        "WALL": saved("wall.json", wall),
        "SCENARIOS": saved("scenarios.json", {"scenarios": members, "observe": [WELL]}),
        "OBSERVED": saved("observed.json", {"scenarios": members, "observe": [WELL], "keep_only_observed": True}),
        "STEPS": saved("steps.json", {"steps": steps, "storage": [{"capacity": 200}], "observe": [WELL]}),
    }


class Trial:
    """A command on a model of its own, and all that it has brought about."""

    def __init__(self, cluster, inputs, command, folder):
        folder.mkdir()
        self.cluster, self.folder, self.name = cluster, folder, f"{abs(hash(folder)):x}-model"
        words = {"TABLE": folder / "table.csv", "FOLDER": folder / "heads", "ZARR": folder / "heads.zarr"}
        words |= inputs | {"MODEL": self.name, "KEY": self.name}
        if not command.startswith("simulate"):
            cluster.run("load", inputs["STEADY"], "--name", self.name).json()
            # To a time step it is no mere guess but the past, so both trials must have the same heads.
            rtol = 1e-10 if "STEPS" in command else 1e-3
            words["FIRST"] = cluster.run("submit", self.name, "--wait", "--keep-last", 1, "--rtol", rtol).json()["id"]
        self.arguments = [words.get(word, word) for word in command.split()] + ["--rtol", 1e-11]
        self.solved, self.lines = {}, None

    def stored(self):
        models = {it["id"] for it in self.cluster.ask("GET", "/v1/models") if it["name"].startswith(self.name)}
        jobs = [it for it in self.cluster.ask("GET", "/v1/jobs") if it["model"] in models]
        return models, jobs, [it for it in self.cluster.ask("GET", "/v1/batches") if it["model"] in models]

    def note_what_is_solved(self, lines):
        for job in [*lines, *self.stored()[1]]:
            if job.get("certified") is True:
                problem = tuple(job[key] for key in ("matrix_hash", "rhs_hash", "time_step", "rtol"))
                assert self.solved.setdefault(problem, job["id"]) == job["id"], f"{job['key']} was solved again"

    def kill(self, lines, seconds):
        """That long after so many lines."""
        with held_up(self.cluster, *self.arguments) as command:
            heard = [json.loads(line) for _ in range(lines) if (line := command.stdout.readline())]
            time.sleep(seconds)
        assert command.returncode in (0, -9) or self.has_finished_its_store(heard), heard
        self.note_what_is_solved(heard)

    def has_finished_its_store(self, lines):
        """A store is written once, so the command that has finished one is refused."""
        is_there = (self.folder / "heads.zarr").exists()
        return is_there and all("written over" in it["error"]["message"] for it in lines)

    def finish(self):
        outcome = self.cluster.run(*self.arguments)
        assert outcome.status == 0 or self.has_finished_its_store(outcome.lines[-1:]), outcome
        self.lines = outcome.lines
        self.note_what_is_solved(self.lines)

        def is_at_rest():
            series = self.cluster.ask("GET", "/v1/batches") + self.cluster.ask("GET", "/v1/simulations")
            return all(it["state"] != "running" for it in series)

        wait_until(is_at_rest, "the cluster to finish")

    def left(self):
        return [len(things) for things in self.stored()]

    def answers(self):
        found = {"kept": sorted(head_of(self.cluster, job) for job in self.stored()[1] if job["rtol"] < 1e-10)}
        found |= {path.name: np.load(path) for path in self.folder.glob("heads/*.npy")}
        if (store := self.folder / "heads.zarr").exists():
            found["store"] = xr.open_zarr(store, consolidated=False)["head"].values
        if (table := self.folder / "table.csv").exists():
            for name, _, certified, _, message, *values in list(csv.reader(table.read_text().splitlines()))[1:]:
                found[name, certified, message] = list(map(float, values))
        # No system call puts a file without a name over another, so SIGKILL can always leave one under its passing name.
        files = [it for it in self.folder.rglob("*") if store not in it.parents and it.suffix != ".partial"]
        return found | {"files": [len(files)]}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("command", COMMANDS)
def test_a_command_that_is_killed_and_repeated_does_what_it_does_in_peace(cluster, inputs, tmp_path, command, seed):
    calm, upset = (Trial(cluster, inputs, command, tmp_path / name) for name in ("calm", "upset"))
    started = time.monotonic()
    calm.finish()
    seconds, chance = time.monotonic() - started, random.Random(f"{command} {seed}")

    for share in (0.1, 0.3):
        upset.kill(0, chance.uniform(0, share) * seconds)
    for lines in sorted(chance.choices(range(1, len(calm.lines) + 1), k=2)):
        upset.kill(lines, chance.uniform(0, 0.01))
    for _ in range(2):
        upset.finish()
        wait_until(lambda: upset.left() == calm.left(), "as many models, jobs and batches to be left", 30)
        answers, expected = upset.answers(), calm.answers()
        assert list(map(str, sorted(answers, key=str))) == list(map(str, sorted(expected, key=str)))
        for name, values in expected.items():
            np.testing.assert_allclose(answers[name], values, atol=1e-5, err_msg=str(name))
