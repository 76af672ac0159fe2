"""Workers that have little more memory than a job needs."""

import math
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import wait_until
from local_cluster import LocalCluster
from open_bugs import Breach, promised
from operated_cluster import OperatedCluster
from test_room import PROGRAM_MB


@pytest.mark.xfail(strict=True, raises=Breach, reason="J90: a drained worker is not expected back")
def test_a_job_is_not_too_large_while_a_machine_reboots(tmp_path, monkeypatch):
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:

        def await_memory(mb):
            wait_until(lambda: cluster.run("workers").json()["sites"][0]["memory_bytes"] == 1e6 * mb, "the limits")

        def limit_memory(mb):
            monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(PROGRAM_MB + mb))
            cluster.run("cluster", "down").json(), cluster.run("cluster", "up").json()
            await_memory(3 * mb)

        cluster.run("load", "basin:side=192", "--blocks", 6, "--overlap", 2).json()
        limit_memory(1)
        refused = cluster.run("submit", "basin").json(1)["error"]["message"]
        limit_memory(each := math.ceil(float(re.search(r"needs about ([\d.]+) MB", refused)[1]) / 2.1))
        cluster.kill("worker2", signal.SIGTERM)
        wait_until(lambda: not cluster.is_running("worker2"), "the worker to be drained")
        await_memory(2 * each)
        error = cluster.run("submit", "basin", "--patience", 30).lines[-1]["error"]
        with promised():
            assert error["kind"] != "too-large"


class LimitedCluster(OperatedCluster):
    def spawn(self, name, command):
        return super().spawn(name, ["prlimit", "--data=200000000", "--core=0", *command])


@pytest.mark.xfail(strict=False, reason="J58: an allocation may fail, at any step, and its worker then aborts")
def test_no_worker_dies_of_a_job_with_a_load_beside_it(tmp_path):
    with LimitedCluster(tmp_path, "--sites=1", "--workers=3") as cluster, ThreadPoolExecutor() as pool:
        cluster.restart_all()
        for number, side in enumerate([250, 280, 265] * 2):
            cluster.run("load", f"transport:side={side}", "--name", f"m{side}", "--blocks", 3, "--patience", 10)
            method = ["--method", "tiers"] * (number % 2)
            job = pool.submit(cluster.run, "submit", f"m{side}", "--wait", "--time-limit", 6, "--patience", 10, *method)
            time.sleep(1)
            cluster.run("load", "basin:side=280", "--name", f"beside{number}", "--blocks", 3, "--patience", 10)
            job.result()
            assert all(map(cluster.is_running, cluster.workers))
