"""Machines that are listed but have no worker, and workers that have been written off, hold nobody up."""

from lab import wait_until
from local_cluster import LocalCluster
from one_site import OneSite
from ports import reserved_port


def test_a_command_finds_the_workers_behind_a_thousand_addresses_that_have_none(tmp_path):
    port = reserved_port()
    idle = [f"https://127.0.{1 + number // 250}.{1 + number % 250}:{port}" for number in range(1000)]
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        apis = "--api", ",".join([*idle, *cluster.apis])
        cluster.run("load", "basin:side=8", *apis).json()
        job = cluster.run("submit", "basin", "--wait", *apis).json()
        assert cluster.run("watch", job["id"], *apis).json()["certified"]
        assert [it["id"] for it in cluster.run("jobs", *apis).json()] == [job["id"]]


def test_a_result_is_lost_for_good_once_both_of_its_holders_are_forgotten(tmp_path, copies):
    with OneSite(tmp_path, "abcdef"[: copies + 3]) as site:
        job = site.solve(blocks=40)
        site.closest_holders(job, copies)
        (lead,) = (it["lead"] for it in site.view()["sites"])
        holders = (
            [worker for worker in site.workers if blob in worker.blobs()]
            for blob in set().union(*(worker.blobs(job["snapshot"]) for worker in site.workers))
            if int(blob.split("-")[1]) < 40
        )
        # A new lead would never have heard from them.
        victims = next(it for it in holders if len(it) == copies and lead not in [worker.id for worker in it])
        for worker in victims:
            worker.kill()

        def loss():
            # Unlike the job's status, this is told even if the victims were most of the voters.
            api = next(f"https://{worker.api}" for worker in site.workers if worker.id == lead)
            return next((it for it in site.ask("GET", "/v1/losses", api=api) if it["job"] == job["id"]), None)

        assert not wait_until(loss, "the loss to be told")["for_good"]
        for worker in victims:
            wait_until(lambda: site.run("forget", worker.id).status == 0, "it to be forgotten")
        wait_until(lambda: (loss() or {}).get("for_good"), "the loss to be final", 30)
        assert "is lost" in site.run("fetch", job["id"], "--out", tmp_path / "x.npy").json(1)["error"]["message"]
