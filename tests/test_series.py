"""Scenarios and time steps, judged by SciPy on systems that are edited here, whole."""

import contextlib
import itertools
import json
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from scipy import sparse

import freewheel
import random_forms
from freewheel import BadInput, NotCertified, series
from lab import wait_until
from lab.build import ROOT
from local_cluster import LocalCluster
from support import aquifer, relative_residual

RTOL = 1e-8


def with_scaled_couplings(a, inside, factor):
    inside = sparse.diags(inside.astype(float))
    change = (factor - 1) * inside @ (a - sparse.diags(a.diagonal())) @ inside
    return a + change - sparse.diags(np.asarray(change.sum(axis=1)).ravel())


@pytest.fixture(params=["here", "on a cluster"])
def place(request):
    """A matrix that is no grid, and how a series is told of it."""
    a, b = aquifer(60)
    if request.param == "here":
        return a, b, a, {"b": b}
    cluster = request.getfixturevalue("connected")
    return a, b, cluster.load("aquifer", a, b, blocks=7), {"cluster": cluster, "fetch": True}


def test_each_scenario_solves_the_system_with_its_own_edits_and_no_others(place):
    a, b, model, options = place
    number = np.arange(b.size)
    edits = {
        "well": [{"unknown": np.int64(17), "add": -5}],
        "clay": [{"unknown": (0, 2000), "scale_couplings": 0.01}, {"scale": 2}],
        "lake": [{"unknown": (5, 9), "add_diagonal": 3}, {"unknown": (5, 9), "set": 30}],
        "none": [],
    }
    lake = (number >= 5) & (number < 9)
    systems = {
        "well": (a, b - 5 * (number == 17)),
        "clay": (with_scaled_couplings(a, number < 2000, 0.01), 2 * b),
        "lake": (a + sparse.diags(3.0 * lake), np.where(lake, 30, b)),
        "none": (a, b),
    }
    observe = [{"unknown": 3000}, {"unknown": (10, 13)}]
    outcomes = series.scenarios(model, edits, observe=observe, **options | {"fetch": True})
    for name, outcome in outcomes.items():
        assert relative_residual(*systems[name], outcome.x) <= RTOL, name
        assert list(outcome.observed) == list(outcome.x[[3000, 10, 11, 12]])


def test_each_time_step_starts_from_the_certified_result_before_it(place):
    a, b, model, options = place
    capacity, durations = np.where(np.arange(b.size) < 100, 9.0, 0.5), [1.0, 1.0, 25.0]
    storage = [{"capacity": 0.5}, {"unknown": (0, 100), "capacity": 9}]
    # A step's tolerance is a share of its own right-hand side, which storage makes 2,000 times as large as `b`.
    edits, rtol = [[{"scale": scale}] for scale in (1, 0, -3)], RTOL / 100
    outcomes = series.steps(model, storage, durations, edits, rtol=rtol, **options)
    assert relative_residual(a, b, outcomes[0].x) <= 10 * RTOL
    for before, after, duration, scale in zip(outcomes, outcomes[1:], durations[1:], (0, -3)):
        rate = capacity / duration
        assert relative_residual(a + sparse.diags(rate), scale * b + rate * before.x, after.x) <= rtol
    assert outcomes[0].job.json["model"] == outcomes[1].job.json["model"] != outcomes[2].job.json["model"]


@pytest.mark.parametrize("where", ["here", "on a cluster"])
def test_no_certificate_of_a_random_series_is_false_in_exact_arithmetic(request, where):
    cluster = None if where == "here" else request.getfixturevalue("connected")
    assert sum(random_forms.trial(random_forms.small_series, seed, cluster=cluster)[0] for seed in range(6)) >= 9


def test_a_closed_basin_has_no_steady_state_when_pumped_but_falls_by_its_storage():
    a, _ = aquifer(30)
    a = a - sparse.diags(np.asarray(a.sum(axis=1)).ravel())
    pumping = [[{"unknown": 3, "add": -9}]] * 2
    outcomes = series.steps(a, 0.1, [5, 5], pumping, b=np.zeros(900))
    assert [outcome.x.mean() for outcome in outcomes] == pytest.approx([-0.5, -1.0])


def test_a_series_that_is_run_again_takes_up_its_jobs_and_one_that_discards_leaves_only_its_origin(connected):
    model = connected.load("again", "basin:side=24", blocks=4)
    edits = {"well": [{"row": 3, "column": 4, "add": -50}], "wall": [{"column": (5, 7), "scale_couplings": 1e-3}]}
    first, second = (series.scenarios(model, edits, cluster=connected) for _ in range(2))
    assert [outcome.job.id for outcome in first.values()] == [outcome.job.id for outcome in second.values()]
    jobs, models = len(connected.jobs()), len(connected.models())
    series.scenarios(model, edits, cluster=connected, discard=True)
    assert (len(connected.jobs()), len(connected.models())) == (jobs - 2, models - 1)


def test_a_slip_anywhere_in_a_series_is_refused_before_any_work(connected):
    model, before = connected.load("slip", "basin:side=24"), connected.jobs()
    for edit, message in [({"row": 24, "add": 1}, '"late": edit 0: there is no row 24'), ({"rate": 1}, "series.json")]:
        with pytest.raises(BadInput, match=message):
            series.scenarios(model, {"early": [], "late": [edit]}, cluster=connected)
    assert connected.jobs() == before


def test_a_series_raises_unless_all_is_certified():
    with pytest.raises(NotCertified):
        series.scenarios("basin:side=16", {"well": [{"unknown": 0, "add": 1}]}, rtol=1e-30)


def test_edits_by_http_store_only_the_blocks_that_they_change_and_survive_a_machine(tmp_path):
    def copies():
        """By worker, dataset, block and hash."""
        found = {}
        for file in cluster.folder.glob("*/data/blobs/*"):
            with contextlib.suppress(FileNotFoundError):
                found[file.parts[-4], *file.name.split("-")] = file.stat()
        return found

    def size(copies):
        return sum({file.st_ino: file.st_size for file in copies.values()}.values())

    with LocalCluster(tmp_path, "--workers=9") as cluster:
        cluster.ask("POST", "/v1/models", {"name": "basin", "gallery": "basin:side=200", "blocks": 36})
        before, corner = copies(), {"row": [0, 5], "column": [0, 5]}
        edits = [corner | {"scale_couplings": 0.1}, corner | {"add": -1}]
        job = cluster.ask("POST", "/v1/jobs", {"model": "basin", "edits": edits, "key": "edited"})
        # Later numbers are those of the job's snapshots.
        after = {name: file for name, file in copies().items() if int(name[1]) < job["id"]}
        assert {block for block, _ in {name[2:] for name in after} - {name[2:] for name in before}} == {"0"}
        files = {(worker, block, hash, file.st_ino) for (worker, _, block, hash), file in after.items()}
        assert len(files) == len({file[:3] for file in files}), "a worker has written the same bytes twice"
        # On a starved machine a worker may be set aside. It gets no new copies, so others must store what it has.
        logs = {log.parent.name: log.read_text() for log in cluster.folder.glob("worker*/log")}
        aside = re.findall(r"set worker (\S+) aside", "".join(logs.values()))
        sick = {worker for worker, log in logs.items() if any(f"has started id={it} " in log for it in aside)}
        rehoused = {name[2:] for name in before if name[0] in sick}
        counted = {name: file for name, file in after.items() if name in before or name[2:] not in rehoused}
        assert size(counted) < 1.3 * size(before)
        cluster.kill(cluster.run("workers").json()["workers"][-1]["machine"])
        certified = cluster.run("watch", job["id"]).json()

        original = freewheel.connect(cluster.apis, cluster.authority.parent)
        assert certified["matrix_hash"] != original.models()[0].matrix_hash
        assert cluster.run("verify", job["id"]).json()["verified"]
        heads = original.fetch(job["id"]).reshape(200, 200, 8)
        zones = [{"row": [30, 170], "column": [90, 99], "layer": 2}, {"row": 199, "column": 0}]
        expected = [*heads[30:170, 90:99, 2].ravel(), *heads[199, 0]]
        assert list(np.frombuffer(cluster.call("POST", f"/v1/jobs/{job['id']}/values", zones)[1])) == expected
        assert list(original.fetch_zones(job["id"], zones)) == expected


def test_a_job_whose_edited_blocks_are_all_lost_resumes_when_its_advice_is_followed(tmp_path):
    edits = [{"layer": 0, "add_diagonal": 1}, {"layer": 0, "add": 1}]
    job = {"model": "basin", "edits": edits, "key": "edited", "method": "gauss-seidel", "rtol": 1e-30}
    with LocalCluster(tmp_path, "--sites=2", "--workers=4") as cluster:
        cluster.run("load", "basin:side=96", "--blocks", 8).json()
        number = cluster.ask("POST", "/v1/jobs", job)["id"]

        def wait_to_be(state):
            wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{number}")["state"] == state, f"a job that is {state}")

        for machine in "worker2", "worker3":
            cluster.kill(machine)
            wait_until(lambda: not Path(f"/proc/{cluster.pid(machine)}/exe").exists(), f"{machine} to end")
            shutil.rmtree(cluster.folder / machine / "data")
        cluster.run("cluster", "up").json()
        wait_to_be("paused")
        cluster.run("load", "basin:side=96").json()
        assert cluster.ask("POST", "/v1/jobs", job)["id"] == number
        wait_to_be("running")


@contextlib.contextmanager
def one_worker_after_another_fails(cluster):
    """In turn the coordinator, the worker that clients ask first, and any other: killed, or paused for a second.

    Gives an event that is set by the second fault, since quick work could otherwise end while the first is mended.
    """

    def strike():
        dice = random.Random()
        for turn in itertools.count():
            view = cluster.run("workers").json()
            first = next(it["machine"] for it in view["workers"] if it["api"] == cluster.apis[0])
            victim = [view["coordinator_machine"] or first, first, dice.choice(view["workers"])["machine"]][turn % 3]
            if over.wait(dice.uniform(0, 0.3)):
                return turn
            if turn % 2:
                with cluster.paused(victim):
                    has_struck_twice.set()
                    time.sleep(1)
            else:
                cluster.kill(victim)
                time.sleep(0.5)
                cluster.run("cluster", "up").json()

    over, has_struck_twice = threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as thread:
        strikes = thread.submit(strike)
        try:
            yield has_struck_twice
        finally:
            over.set()
    assert strikes.result() >= 2


def test_every_step_and_scenario_is_right_while_workers_fail(tmp_path):
    a, b = aquifer(80)
    durations, scales = [1, 1, 2, 2] * 6, np.linspace(-1, 2, 24)
    with LocalCluster(tmp_path, "--workers=9") as cluster:
        connected = freewheel.connect(cluster.apis, cluster.authority.parent)
        model = connected.load("aquifer", a, b, blocks=12)
        start = connected.watch(connected.submit(model))
        before, options = connected.fetch(start), {"cluster": connected, "start": start, "fetch": True, "discard": True}
        with one_worker_after_another_fails(cluster) as has_struck_twice:
            steps = series.steps(model, 0.5, durations, [[{"scale": scale}] for scale in scales], **options)
            assert has_struck_twice.wait(240)
            leaks = {str(row): [{"unknown": row, "add_diagonal": 9}, {"add": 1}] for row in range(0, 6400, 800)}
            scenarios = series.scenarios(model, leaks, **options)
    for step, duration, scale in zip(steps, durations, scales, strict=True):
        rate = 0.5 / duration
        assert relative_residual(a + rate * sparse.eye(6400), scale * b + rate * before, step.x) <= RTOL
        before = step.x
    for row, outcome in scenarios.items():
        assert relative_residual(a + sparse.diags(9.0 * (np.arange(6400) == int(row))), b + 1, outcome.x) <= RTOL


@pytest.mark.parametrize("mode", [[], ["--steps"]], ids=["scenarios", "steps"])
def test_the_benchmark_certifies_and_checks_a_small_series_with_a_worker_killed(mode):
    command = [sys.executable, ROOT / "bench/scenarios", "--side=96", "--workers=9", "--count=6", *mode]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=600).stdout)
    assert figures["certified"] == 6 and figures["worst_checked_residual"] <= RTOL and figures["fault"]


@pytest.mark.parametrize("shape", [(10, 20, 20), (10, 1, 200), (1, 200, 10)])
def test_the_axes_that_were_guessed_for_a_matrix_are_not_taken_for_the_users(connected, shape):
    slow, middle, fast = (sparse.diags([-1.0, 2.01, -1.0], [-1, 0, 1], (side, side)) for side in shape)
    a, b, top = sparse.kronsum(sparse.kronsum(fast, middle), slow), np.ones(np.prod(shape)), {"layer": 0}
    model = connected.load(f"guessed-{shape[1]}", a, b)
    job = connected.watch(connected.submit(model, edits=[{"unknown": 3, "add_diagonal": 1}]))
    for call in [
        lambda: series.scenarios(a, {"edited": [top | {"add": 1}]}, b=b),
        lambda: series.steps(model, [top | {"capacity": 1}], [1], cluster=connected),
        lambda: series.batch(model, {"plain": {}}, observe=[top], cluster=connected),
        lambda: connected.submit(model, edits=[top | {"add": 1}]),
        lambda: connected.fetch_zones(job, [top]),
    ]:
        with pytest.raises(BadInput, match="give an `unknown`"):
            call()
    assert connected.fetch_zones(job, [{"unknown": 3}]) == connected.fetch(job)[3]
