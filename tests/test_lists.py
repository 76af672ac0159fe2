"""A list of jobs shows one moment."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import wait_until
from operated_cluster import OperatedCluster


class InTurn(OperatedCluster):
    def spawn(self, name, command):
        return super().spawn(name, [*command, "--one-job-at-a-time"])


def test_no_list_shows_a_job_begun_before_the_one_ahead_of_it_has_ended(tmp_path):
    def states():
        jobs = sorted(cluster.ask("GET", "/v1/jobs?limit=4", api=cluster.apis[3]), key=lambda job: job["id"])
        return tuple(job["state"] for job in jobs)

    def stutter():
        while not is_over.wait(0.003):
            with cluster.paused("worker3"):
                time.sleep(0.04)

    def submit():
        try:
            for turn in range(60):
                *_, job = (cluster.ask("POST", "/v1/jobs", {"model": "basin", "key": f"{turn}{it}"}) for it in "abcd")
                path = f"/v1/jobs/{job['id']}"
                wait_until(lambda path=path: cluster.ask("GET", path)["certified"], "the job", pause=0.01)
        finally:
            is_over.set()

    is_over, seen = threading.Event(), set()
    with InTurn(tmp_path, "--sites=1", "--workers=4") as cluster, ThreadPoolExecutor() as threads:
        cluster.restart_all()
        cluster.run("load", "basin:side=40", "--blocks", 1).json()
        others = [threads.submit(stutter), threads.submit(submit)]
        while not is_over.is_set():
            seen.add(states())
        [it.result() for it in others]
    pairs = {pair for listed in seen for pair in itertools.pairwise(listed)}
    assert pairs and all(older == "converged" or newer == "queued" for older, newer in pairs), seen
