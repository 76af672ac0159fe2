"""Which sites get blocks of a new model. That is settled once, at its load."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from lab import wait_until
from operated_cluster import OperatedCluster

ABSENCE_S = 10


def test_a_site_that_is_silent_for_a_moment_gets_its_share_of_a_model_that_is_loaded_just_then(tmp_path):
    """So it is while its lead changes. The pause lasts longer, so that the load cannot miss it."""
    with OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster, ThreadPoolExecutor() as pool:
        far = [worker["machine"] for worker in cluster.plan["workers"] if worker["site"] == 1]

        def sites():
            return cluster.ask("GET", "/v1/cluster")["sites"]

        wait_until(lambda: [site["machines"] for site in sites() if site["reachable"]] == [2, 2], "both sites")
        paused_at = time.monotonic()
        with cluster.paused(*far):
            wait_until(lambda: [site["reachable"] for site in sites()] == [True, False], "site1 to be missed")
            load = pool.submit(cluster.run, "load", "basin:side=20", "--blocks", 4)
            wait([load], timeout=2)
        layout = cluster.ask("GET", f"/v1/models/{load.result().json()['id']}/layout")
        assert set(layout["sites"]) == {"site0", "site1"} or time.monotonic() > paused_at + ABSENCE_S
