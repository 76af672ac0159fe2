"""A bound on the error that one job could prove, or that a refusal names, can be had again, and checked."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from local_cluster import LocalCluster
from operated_cluster import OperatedCluster
from support import NOT_CERTIFIED, aquifer, freewheel, save_system


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        yield cluster


def test_the_witness_that_is_fetched_proves_its_own_jobs_bound(cluster, tmp_path):
    a, b = aquifer(60)
    sides = np.random.default_rng(0).normal(size=(6, b.size)) * 10.0 ** np.array([0, 0, 1, 1, 1, 2])[:, None]
    system = save_system(tmp_path / "system", a, b)

    def fetch(job, *options):
        cluster.run("fetch", job["id"], *options, "--out", tmp_path / "fetched.npy").json()
        return np.load(tmp_path / "fetched.npy")

    def solve(model, at):
        np.save(rhs := tmp_path / f"b{at}.npy", sides[at])
        return cluster.run("submit", model, "--rhs", rhs, "--max-error", 2e-6, "--wait", "--time-limit", 20).lines[-1]

    for model in ("first", "second", "third"):
        cluster.run("load", system, "--name", model, "--blocks", 6).json()
        with ThreadPoolExecutor(6) as threads:
            jobs = list(threads.map(solve, [model] * 6, range(6)))
        for side, job in ((side, job) for side, job in zip(sides, jobs) if job["certified"]):
            x, v = fetch(job), fetch(job, "--witness")
            assert v.min() > 0 and (a @ v).min() > 0
            assert v.max() * (abs(side - a @ x) / (a @ v)).max() <= 1.05 * job["error_bound"]


def test_a_second_job_proves_what_the_first_did(cluster):
    cluster.run("load", "contrast:side=60,seed=1", "--name", "model", "--blocks", 4).json()
    submit = ["submit", "model", "--method", "tiers", "--max-error", 0.003, "--wait"]
    first = cluster.run(*submit, "--time-limit", 100).lines[-1]
    second = cluster.run(*submit, "--time-limit", 100).lines[-1]
    assert first["certified"] and second["certified"], (first["message"], second["message"])


def test_the_error_that_a_refusal_names_can_be_certified():
    def solve(max_error, *options):
        return freewheel(
            "solve", "channels:side=100,seed=1", "--max-error", max_error, "--workers=3", "--json", *options
        )

    advice = re.search(r"an error of (\S+) or more can be certified", solve(1e-7).json(NOT_CERTIFIED)["message"])
    job = solve(advice[1], "--time-limit", 100).lines[-1]
    assert job["certified"], job["message"]


def test_a_bound_that_its_fences_did_not_prove_fails_to_verify(tmp_path):
    def tighten_the_radius(record):
        record["certificate"]["criterion"]["enclosure"]["radius"] /= 2

    def tighten_the_report(record):
        record["report"]["error_bound"] /= 2

    def swap_the_fences(record):
        record["fences"].reverse()

    def store_as_format_10(record):
        del record["fences"]

    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", "wetland:side=8", "--blocks", 4).json()
        changes = [tighten_the_radius, tighten_the_report, swap_the_fences, store_as_format_10, lambda record: None]
        jobs = [cluster.run("submit", "wetland", "--max-error", 1e-3, "--wait").json() for _ in changes]
        cluster.stop(*cluster.workers)
        for job, change in zip(jobs, changes, strict=True):
            record = json.loads(cluster.records()[key := f"catalog/job/{job['id']:020}"])
            change(record)
            cluster.put(key, json.dumps(record))
        cluster.up().json()
        found = [json.loads(cluster.run("verify", job["id"]).stdout) for job in jobs]
        assert [it["verified"] for it in found] == [False, False, False, True, True]
        proved = [
            None if change is swap_the_fences else job["error_bound"] for job, change in zip(jobs, changes, strict=True)
        ]
        assert [it["error_bound"] for it in found] == proved
