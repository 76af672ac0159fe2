"""Reads that wait for a site hold up no read of a result that is in reach."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import wait_until
from local_cluster import LocalCluster


@pytest.mark.parametrize(("route", "body", "turns"), [("values", [{"layer": 0}], 2), ("verify", None, 4)])
def test_a_result_is_read_while_others_wait_for_a_lost_site(tmp_path, without_spares, route, body, turns):
    with ThreadPoolExecutor(turns) as threads:
        with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
            cluster.run("load", "basin:side=40", "--name", "wide", "--blocks", 6).json()
            cluster.run("load", "basin:side=20", "--name", "small").json()
            wide, small = (cluster.run("submit", name, "--wait").json() for name in ("wide", "small"))
            lost = 1 if any(cluster.folder.glob(f"worker[45]/data/blobs/{small['snapshot']}-*")) else 2
            cluster.stop(f"worker{2 * lost}", f"worker{2 * lost + 1}")

            def read(job):
                return cluster.call("POST", f"/v1/jobs/{job['id']}/{route}", body)[0]

            def is_away():
                return not all(it["reachable"] for it in cluster.ask("GET", "/v1/cluster")["sites"])

            wait_until(lambda: is_away() and read(small) == 200, "the other sites to go on")
            waiting = [threads.submit(read, wide) for _ in range(turns)]
            time.sleep(1)  # So that they have the turns.
            assert read(small) == 200
            assert not any(it.done() for it in waiting)
