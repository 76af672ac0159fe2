"""A new coordinator judges a slow job as the last one did."""

import numpy as np

from lab import wait_until
from local_cluster import LocalCluster


def test_an_old_jobs_snapshots_stay_as_far_apart_under_a_new_coordinator(tmp_path):
    """They thin out to a tenth of its age. The last resort is judged from one to the next, so close ones condemn it."""
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=40", "--blocks", 1).json()
        job = cluster.run("submit", "basin", "--method", "gauss-seidel").json()["id"]

        def reports_since(seconds):
            times = [it["elapsed_s"] for it in cluster.run("status", job).json()["history"]]
            return [time for time in times if time > seconds]

        (*_, age) = wait_until(lambda: reports_since(6), "the job to be six seconds old", 120)
        cluster.stop(cluster.run("workers").json()["coordinator_machine"])
        times = wait_until(lambda: len(since := reports_since(age)) > 5 and since, "six more reports", 120)
        assert np.median(np.diff(times)) > 0.4
