"""Workers that are told how much memory they have keep within it, and a job that does not fit harms no other."""

import contextlib
import json
import math
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

import numpy as np
import pytest
from scipy import sparse

from lab import Cluster, CommandFailed, Fleet, Lab, Link, wait_until
from local_cluster import LocalCluster
from support import save_system
from test_room import PROGRAM_MB

ENDED = ("converged", "not-certified")


@pytest.fixture
def lab(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        yield lab


@contextlib.contextmanager
def held_to(cluster, mb):
    """Plays the kernel and systemd: a worker over the limit is killed, and started again. Gives the list of kills."""
    kills, over = [], threading.Event()

    def watch():
        while not over.wait(0.02):
            for worker in cluster.workers:
                if worker.resident_bytes("RssAnon") > mb * 1e6:
                    kills.append(worker)
                    worker.restart()

    kernel = threading.Thread(target=watch)
    kernel.start()
    try:
        yield kills
    finally:
        over.set()
        kernel.join()


def plane_with_conduits(folder, side):
    """A Poisson problem in which one cell in fifty is also joined to a far one. Its coarse levels fill in."""
    line, cells = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (side, side)), side * side
    ends = np.random.default_rng(0).integers(cells, size=(2, cells // 50))
    links = sparse.coo_matrix((np.ones(ends.shape[1]), ends), (cells, cells))
    links = links + links.T
    a = sparse.kronsum(line, line) + sparse.diags(np.ravel(links.sum(axis=1))) - links
    return save_system(folder / "conduits", a, np.ones(cells))


def unless_outgrown(client, *submission):
    """It must be admitted."""
    try:
        client(*submission)
    except CommandFailed as failure:
        assert "takes more than was estimated" in failure.last_line["message"], failure


def has_ended(client, job):
    with contextlib.suppress(OSError, HTTPException):  # The worker that was asked may just have been killed.
        return json.loads(client.request("GET", f"/v1/jobs/{job['id']}")[1]).get("state") in ENDED


def assert_kills_nobody(cluster, mb, *load):
    """It may be refused, or end either way."""
    client = cluster.client
    with held_to(cluster, mb) as kills:

        def unless_killed(*command):
            process = client.spawn(*command, "--json", stdout=subprocess.PIPE)
            wait_until(lambda: kills or process.poll() is not None, f"{command[0]} to end", 120)
            answer = None if kills else json.loads(process.stdout.readlines()[-1])
            assert kills or process.returncode == 0 or answer["error"]["kind"] == "too-large", answer
            return answer if process.returncode == 0 else None

        if unless_killed("load", *load, "--name", "model") and (job := unless_killed("submit", "model")):
            wait_until(lambda: kills or has_ended(client, job), "the job to end", 120)
    assert not kills


def test_a_job_that_takes_ten_times_its_estimate_has_no_worker_killed(lab, tmp_path):
    cluster = Cluster(lab, worker_options=["--memory-mb", 80])
    assert_kills_nobody(cluster, 80, plane_with_conduits(tmp_path, 500), "--blocks", 18)


def test_a_tiny_model_with_a_huge_overlap_has_no_worker_killed(lab):
    cluster = Cluster(lab, worker_options=["--memory-mb", 200])
    assert_kills_nobody(cluster, 200, "basin:side=24", "--blocks", 576, "--overlap", 64)


def test_a_sound_job_is_not_refused_or_ended_for_anothers_kills(lab, tmp_path):
    cluster = Cluster(lab, worker_options=["--memory-mb", 80])
    client = cluster.client
    client("load", plane_with_conduits(tmp_path, 500), "--name", "hog", "--blocks", 18)
    client("load", "basin:side=260", "--name", "nightly", "--blocks", 18)
    with held_to(cluster, 80):
        client("submit", "nightly", "--wait")
        with contextlib.suppress(CommandFailed):  # It may be refused.
            hog = client("submit", "hog", "--method", "tiers")
            wait_until(lambda: has_ended(client, hog), "the other job to end", 120)
        client("submit", "nightly", "--night", 1, "--wait")


def test_small_workers_keep_within_what_they_were_told(lab, tmp_path):
    """They are told a third more than the cluster says that one job needs, beside what the program takes."""
    cluster = Cluster(lab)
    client, commands = cluster.client, [worker.command for worker in cluster.workers]
    line, models = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (640, 640)), ["first", "second"]
    for scale, name in enumerate(models, 1):
        client(
            "load", save_system(tmp_path / name, scale * sparse.kronsum(line, line), np.ones(640**2)), "--blocks", 36
        )

    def restart_with(mb):
        [worker.kill() for worker in cluster.workers]
        [worker.start([*command, "--memory-mb", PROGRAM_MB + mb]) for worker, command in zip(cluster.workers, commands)]
        cluster.wait_for_workers()
        wait_until(
            lambda: all(1e6 * mb < (it["memory_bytes"] or 0) <= 3e6 * mb for it in client("workers")["sites"]),
            "the limits",
        )

    restart_with(1)
    with pytest.raises(CommandFailed, match="needs about") as refusal:
        client("submit", models[0])
    told = round(4 / 9 * max(map(float, re.findall(r"needs about ([\d.]+) MB of memory", str(refusal.value)))))
    restart_with(told)
    with ThreadPoolExecutor() as threads:
        nights = [["submit", model, "--rtol", 1e-4, "--wait"] for model in 3 * models]
        list(threads.map(lambda night: unless_outgrown(client, *night), nights))
    most = max(it.own_bytes() for it in cluster.workers) / 1e6
    assert most <= PROGRAM_MB + told


def test_a_job_that_fits_is_not_called_too_large_while_a_worker_is_down(tmp_path, monkeypatch):
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:

        def wait_for_memory(mb):
            wait_until(
                lambda: cluster.run("workers").json()["sites"][0]["memory_bytes"] == 1_000_000 * mb, "the limits"
            )

        def limit_memory(mb):
            monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(PROGRAM_MB + mb))
            cluster.run("cluster", "down").json(), cluster.run("cluster", "up").json()
            wait_for_memory(3 * mb)
            return mb

        cluster.run("load", "basin:side=192", "--blocks", 6, "--overlap", 2).json()
        limit_memory(1)
        refused = cluster.run("submit", "basin").json(1)["error"]["message"]
        # Three workers have 1.4 times what it needs, and so two have too little.
        mb = limit_memory(math.ceil(1.4 / 3 * float(re.search(r"needs about ([\d.]+) MB", refused)[1])))
        cluster.run("cancel", cluster.run("submit", "basin").json()["id"]).json()
        cluster.kill("worker2")
        wait_for_memory(2 * mb)
        answer = cluster.run("submit", "basin", "--patience", 5)
        assert "too-large" not in answer.stdout and "while workers of site0 are down" in answer.stdout
        with ThreadPoolExecutor() as threads:
            submission = threads.submit(cluster.run, "submit", "basin", "--night", 1, "--wait")
            cluster.run("cluster", "up").json()
            assert submission.result().json()["certified"]

        # Once the worker is written off, waiting cannot help.
        cluster.kill("worker2")
        wait_for_memory(2 * mb)
        (dead,) = [worker["id"] for worker in cluster.run("workers").json()["workers"] if not worker["alive"]]
        cluster.run("forget", dead).json()
        assert cluster.run("submit", "basin", "--night", 2).json(1)["error"]["kind"] == "too-large"
