"""A slow job is judged as before when its run begins again. Its snapshots thin out to a tenth of its age, and the last
resort is judged from one to the next, so close ones would condemn it.
"""

import numpy as np
import pytest

from lab import wait_until
from local_cluster import LocalCluster


def kill_the_coordinator(cluster, job):
    cluster.stop(cluster.run("workers").json()["coordinator_machine"])


def make_it_give_way(cluster, job):
    """To as many as a cluster runs at once, of which a model may have six."""
    models = [cluster.run("load", "basin:side=12", "--name", f"m{at}").json()["name"] for at in range(3)]
    endless = {"method": "gauss-seidel", "rtol": 1e-30, "status_share": 0, "priority": "high"}
    urgent = [cluster.ask("POST", "/v1/jobs", endless | {"model": it})["id"] for it in (6 * models)[:16]]
    wait_until(lambda: cluster.run("status", job).json()["state"] == "queued", "it to give way")
    for other in urgent:
        cluster.run("cancel", other).json()


@pytest.mark.parametrize("interrupt", [kill_the_coordinator, make_it_give_way])
def test_an_old_jobs_snapshots_stay_as_far_apart_when_its_run_begins_again(tmp_path, interrupt):
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=40", "--blocks", 1).json()
        job = cluster.run("submit", "basin", "--method", "gauss-seidel").json()["id"]

        def reports_since(seconds):
            times = [it["elapsed_s"] for it in cluster.run("status", job).json()["history"]]
            return [time for time in times if time > seconds]

        wait_until(lambda: reports_since(6), "the job to be six seconds old", 120)
        interrupt(cluster, job)
        (*_, age) = reports_since(6)
        times = wait_until(lambda: len(since := reports_since(age)) > 5 and since, "six more reports", 120)
        assert np.median(np.diff(times)) > 0.4
