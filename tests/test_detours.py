"""In the lab: whatever the workers do for a user goes round a cut path, as plain jobs do."""

import itertools
import json
import subprocess

import pytest

from lab import Cluster, Fleet, Lab, Link, wait_until
from open_bugs import Breach, promised
from test_zarr import plain, write

PATIENCE_S = 8
"""In peace each of these takes about a second."""


@pytest.fixture
def cluster(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=2), slow_quarter=False), keep=tmp_path / "logs") as lab:
        if not lab.can_partition:
            pytest.skip("cutting a path needs root")
        cluster = Cluster(lab)
        cluster.client("load", write(plain(60), tmp_path / "valley.zarr"), "--blocks", 9)
        yield cluster


def at(cluster, site):
    return [worker for worker in cluster.workers if worker.site == site % 3]


def cut_from_the_next(cluster, site):
    """Returns the user at the third site, who reaches both."""
    for near, far in itertools.product(at(cluster, site), at(cluster, site + 1)):
        near.isolate(other=far.address)
    return cluster.clients[(site + 2) % 3]


def assert_ends_in_time(client, *arguments):
    command = client.spawn(*arguments, stdout=subprocess.DEVNULL)
    try:
        assert command.wait(PATIENCE_S) == 0
    finally:
        command.kill()


@pytest.mark.xfail(raises=Breach, reason="P4: the feeder calls each block's home directly")
def test_a_batch_goes_round_a_cut_between_the_coordinators_site_and_another(cluster, tmp_path):
    user = cut_from_the_next(cluster, cluster.coordinator().site)
    assert user("submit", "valley", "--wait")["certified"]
    scenarios = [{"edits": [{"row": 30, "column": 30, "layer": 2, "add": -rate}]} for rate in (10, 20)]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": scenarios}))
    batch = user("series", "valley", plan, "--detach")["id"]

    def state():
        return next(it["state"] for it in user("batches") if it["id"] == batch)

    with promised():
        wait_until(lambda: state() == "finished", "the batch to finish", PATIENCE_S, pause=0.3)


@pytest.mark.xfail(raises=Breach, reason="P3: every quick worker is given a part of the store to hash")
def test_a_load_from_zarr_goes_round_a_worker_that_has_no_way_out(cluster, tmp_path):
    speeds, leads = {it["machine"]: it["speed"] for it in cluster.client("workers")["workers"]}, cluster.leads()
    max((it for it in at(cluster, 1) if it not in leads), key=lambda it: speeds[it.name]).lose_route_out()
    assert cluster.client("submit", "valley", "--wait")["certified"]
    second = write(plain(60, seed=2), tmp_path / "second.zarr")
    with promised(subprocess.TimeoutExpired):
        assert_ends_in_time(cluster.client, "load", second, "--blocks", 9)


@pytest.mark.xfail(raises=Breach, reason="P10: the writer of a chunk asks the other sites' holders directly")
def test_an_export_goes_round_a_cut_between_two_sites(cluster, tmp_path):
    """The one chunk has cells of every site. Each pair is cut in turn, so it does not matter who writes it."""
    job = cluster.client("submit", "valley", "--wait")["id"]
    cluster.client("fetch", job, "--out", tmp_path / "in-peace.zarr")
    for site in range(3):
        user = cut_from_the_next(cluster, site)
        user("fetch", job, "--out", tmp_path / "x.npy")
        with promised(subprocess.TimeoutExpired):
            assert_ends_in_time(user, "fetch", job, "--out", tmp_path / f"{site}.zarr")
        cluster.lab.heal()


def test_a_job_goes_round_two_leads_that_have_no_way_out(cluster):
    """One is the coordinator. Each site still has two workers that reach everybody."""
    assert cluster.client("submit", "valley", "--wait")["certified"]
    coordinator = cluster.coordinator()
    rival, well = (it for it in cluster.leads() if it.site != coordinator.site)
    for lead in (coordinator, rival):
        lead.lose_route_out()
    assert_ends_in_time(cluster.clients[well.site], "submit", "valley", "--wait")
