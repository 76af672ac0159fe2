"""Workers that have little more memory than a job needs."""

import math
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lab import wait_until
from local_cluster import LocalCluster
from operated_cluster import OperatedCluster
from test_room import PROGRAM_MB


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
        assert error["kind"] != "too-large" and "may be rebooting" in error["message"]
        with ThreadPoolExecutor() as pool:
            job = pool.submit(cluster.run, "submit", "basin", "--wait")
            cluster.run("cluster", "up").json()
            assert job.result().json()["certified"]

        # One that is retired by name is not waited for, and nor is the one that has come back.
        cluster.run("drain", "worker1").json()
        wait_until(lambda: b"too-large" in cluster.call("POST", "/v1/jobs", {"model": "basin"})[1], "a final refusal")


class LimitedCluster(OperatedCluster):
    def spawn(self, name, command):
        return super().spawn(name, ["prlimit", "--data=200000000", "--core=0", *command])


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
