"""Long queues, long lists and long texts take a worker no more memory than it has."""

import base64
import json
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import sparse

from local_cluster import LocalCluster
from support import save_system
from test_crowds import plain
from test_zarr import write

LIMIT_MB = 300


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(LIMIT_MB))
    monkeypatch.setenv("FREEWHEEL_THREADS", "1")
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        yield cluster


def peak_mb(cluster):
    def of(name):
        with open(f"/proc/{cluster.pid(name)}/status") as status:
            return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) * 1024 / 1e6

    return max(of("worker0"), of("worker1"))


def test_a_crowd_looks_at_a_long_queue_of_large_jobs(cluster, tmp_path):
    line = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (20_000, 20_000))
    cluster.run("load", save_system(tmp_path / "line", line, np.ones(20_000)), "--name", "slow").json()

    def what_if(number):
        edits = [{"unknown": 40 * well, "add": -1 - number / 1000} for well in range(450)]
        job = {"model": "slow", "method": "gauss-seidel", "priority": "low", "key": f"k{number}", "edits": edits}
        return cluster.ask("POST", "/v1/jobs", job)["id"]

    def look(number):
        assert [it["id"] for it in cluster.ask("GET", f"/v1/jobs?key=k{number}")] == [queued[number]]
        assert [it["id"] for it in cluster.ask("GET", "/v1/jobs?unended=true")] == sorted(queued)
        assert b'freewheel_jobs{state="queued"}' in cluster.persist("GET", "/metrics")[1]

    with ThreadPoolExecutor(60) as pool:
        queued = list(pool.map(what_if, range(800)))
        list(pool.map(look, range(60)))
    assert peak_mb(cluster) < LIMIT_MB
    cluster.ask("POST", f"/v1/jobs/{queued[-1]}/cancel")
    assert cluster.ask("GET", "/v1/jobs?key=k799")[0]["state"] == "cancelled"


def test_a_batch_keeps_twenty_thousand_single_cells_of_a_large_grid(cluster, tmp_path):
    cluster.run("load", write(plain(side := 500), tmp_path / "plain.zarr")).json()
    job = cluster.run("submit", "plain", "--wait").json()["id"]
    cluster.run("fetch", job, "--out", tmp_path / "x.npy").json()
    cells = random.Random(1).sample(range(side**2), 20_000)
    observe = [{"row": it // side, "column": it % side, "layer": 0} for it in cells]
    plan = {"scenarios": [{}], "observe": observe, "keep_only_observed": True}
    (tmp_path / "plan.json").write_text(json.dumps(plan))
    observed = cluster.run("series", "plain", tmp_path / "plan.json", "--from-job", job).json()["observed"]
    assert observed == pytest.approx(np.load(tmp_path / "x.npy").ravel()[cells], abs=1e-6)


def test_lists_that_swell_when_they_are_unpacked_are_refused(cluster):
    cluster.run("load", "basin:side=10").json()
    job, count = cluster.run("submit", "basin", "--wait").json()["id"], 6_000_000
    length = bytes(count >> 7 * at & 127 | (128 if at < 3 else 0) for at in range(4))
    packed, numbers = {"cells": base64.b64encode(length + bytes(count)).decode()}, {"unknown": [0] * 4_000_000}
    for path in ("models/basin", f"jobs/{job}"):
        for observation in (packed, numbers):
            body = json.dumps([observation], separators=(",", ":")).encode()
            status, answer = cluster.persist("POST", f"/v1/{path}/observations", body)
            assert status == 400 and b"at a time" in answer
    assert peak_mb(cluster) < LIMIT_MB


def test_a_models_record_takes_no_long_text(cluster):
    model = cluster.ask("POST", "/v1/models", {"name": "valley", "gallery": "basin:side=10"})
    load = {"name": "long", "layout": cluster.ask("GET", f"/v1/models/{model['id']}/layout")}
    derivation = {"parent": model["id"], "source": "m" * 100_000, "difference": "edited"}
    for more in ({"units": {"length": {"size": 1, "statement": "m" * 100_000}}}, {"derivation": derivation}):
        status, answer = cluster.persist("POST", "/v1/loads", load | more)
        assert status == 400 and b"bytes at most" in answer
    cluster.ask("POST", "/v1/loads", load | {"units": {"length": {"size": 1, "statement": "m" * 80}}})


def test_a_layout_takes_no_long_text(cluster):
    model = cluster.ask("POST", "/v1/models", {"name": "vale", "gallery": "basin:side=10"})
    layout = cluster.ask("GET", f"/v1/models/{model['id']}/layout")
    origin = {"store": "/it.zarr", "is_sealed": False, "variables": {}, "plan": "0" * 64, "layers": [1]}
    for more in ({"store": "/" + "x" * 200_000}, {"variables": {"x" * 200_000: None}}):
        load = {"name": "wordy", "layout": layout | {"origin": origin | more}}
        status, answer = cluster.persist("POST", "/v1/loads", load)
        assert status == 400 and b"bytes at most" in answer
    factor = {"tile": layout["blocks"][0]["tile"], "layers": {"start": 0, "end": 1}, "factor": 2}
    for more in (
        {"origin": origin | {"multipliers": [factor] * 10_000}},
        {"legend": layout["legend"] | {"centres": [[{"first": 0, "step": 1, "count": 1}] * 10_000, []]}},
        {"cut": [len(layout["blocks"])] + [0] * 500_000},
    ):
        status, answer = cluster.persist("POST", "/v1/loads", {"name": "wordy", "layout": layout | more})
        assert status == 400 and b"lists are too long" in answer
    cluster.ask("POST", "/v1/loads", {"name": "wordy", "layout": layout | {"origin": origin}})
