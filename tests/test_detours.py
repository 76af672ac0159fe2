"""In the lab: whatever the workers do for a user goes round a cut path, as plain jobs do."""

import itertools
import json
import socket
import subprocess
import urllib.parse

import numpy as np
import pytest
import xarray as xr

from lab import Cluster, Fleet, Lab, Link, wait_until
from local_cluster import LocalCluster
from test_zarr import imbalance, plain, write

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


def coordinator_and_another_have_no_way_out(cluster):
    """Between those two a call needs two relays."""
    coordinator = cluster.coordinator()
    coordinator.lose_route_out()
    quickest_follower(cluster, coordinator.site + 1).lose_route_out()
    return cluster.clients[(coordinator.site + 2) % 3]


def coordinator_is_cut_from_a_neighbour(cluster):
    coordinator = cluster.coordinator()
    coordinator.isolate(other=quickest_follower(cluster, coordinator.site).address)
    return cluster.clients[coordinator.site]


def two_sites_are_cut_apart(cluster):
    return cut_from_the_next(cluster, cluster.coordinator().site)


def quickest_follower(cluster, site):
    """It is the likeliest to be given a part of a store to hash."""
    speeds, leads = {it["machine"]: it["speed"] for it in cluster.client("workers")["workers"]}, cluster.leads()
    return max((it for it in at(cluster, site) if it not in leads), key=lambda it: speeds[it.name])


def assert_ends_in_time(client, *arguments):
    command = client.spawn(*arguments, stdout=subprocess.DEVNULL)
    try:
        assert command.wait(PATIENCE_S) == 0
    finally:
        command.kill()


def test_a_batch_goes_round_a_cut_between_the_coordinators_site_and_another(cluster, tmp_path):
    user = cut_from_the_next(cluster, cluster.coordinator().site)
    assert user("submit", "valley", "--wait")["certified"]
    scenarios = [{"edits": [{"row": 30, "column": 30, "layer": 2, "add": -rate}]} for rate in (10, 20)]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": scenarios}))
    batch = user("series", "valley", plan, "--detach")["id"]

    def state():
        return next(it["state"] for it in user("batches") if it["id"] == batch)

    wait_until(lambda: state() == "finished", "the batch to finish", PATIENCE_S, pause=0.3)


def test_a_load_from_zarr_goes_round_a_worker_that_has_no_way_out(cluster, tmp_path):
    speeds, leads = {it["machine"]: it["speed"] for it in cluster.client("workers")["workers"]}, cluster.leads()
    max((it for it in at(cluster, 1) if it not in leads), key=lambda it: speeds[it.name]).lose_route_out()
    assert cluster.client("submit", "valley", "--wait")["certified"]
    second = write(plain(60, seed=2), tmp_path / "second.zarr")
    assert_ends_in_time(cluster.client, "load", second, "--blocks", 9)


def test_an_export_goes_round_a_cut_between_two_sites(cluster, tmp_path):
    """The one chunk has cells of every site. Each pair is cut in turn, so it does not matter who writes it."""
    job = cluster.client("submit", "valley", "--wait")["id"]
    cluster.client("fetch", job, "--out", tmp_path / "in-peace.zarr")
    for site in range(3):
        user = cut_from_the_next(cluster, site)
        user("fetch", job, "--out", tmp_path / "x.npy")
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


@pytest.mark.parametrize(
    "cut", [coordinator_and_another_have_no_way_out, coordinator_is_cut_from_a_neighbour, two_sites_are_cut_apart]
)
def test_a_simulation_and_a_batch_of_nights_go_round(cluster, tmp_path, cut):
    years = plain(305).assign(specific_storage=1e-4, initial_head=20.0).assign_coords(time=[30.0, 60, 90])
    nights = [plain(60).assign(recharge=plain(60, seed).recharge) for seed in (2, 3)]
    stores = [write(night, tmp_path / f"night{number}.zarr") for number, night in enumerate(nights)]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": [{"stresses": str(it)} for it in stores]}))

    coordinator, user = cluster.coordinator(), cut(cluster)
    user("simulate", write(years, tmp_path / "years.zarr"), "--detach")
    batch = user("series", "valley", plan, "--detach")["id"]

    def if_finished(path):
        series = json.loads(user.request("GET", path, via=near)[1])
        return series.get("state") == "finished" and series

    near = next(it for it in at(cluster, user.machine.site) if it is not coordinator)
    wait_until(lambda: if_finished("/v1/simulations/years"), "the simulation to finish", 60, pause=0.3)
    members = wait_until(lambda: if_finished(f"/v1/batches/{batch}"), "the batch to finish", 60, pause=0.3)["members"]
    user("fetch", members[1]["job"], "--out", tmp_path / "heads.zarr")
    assert imbalance(nights[1], xr.open_zarr(tmp_path / "heads.zarr", consolidated=False)["head"]) < 1e-6


def test_a_user_whose_site_is_cut_from_the_data_uploads_and_reads_an_archived_result(cluster, tmp_path):
    """The asked worker fetches the manifest, which has left etcd, from the disks of the other site."""
    small = cluster.client("load", "basin:side=12", "--name", "small")["id"]
    layout = json.loads(cluster.client.request("GET", f"/v1/models/{small}/layout")[1])
    home = int(layout["sites"][layout["blocks"][0]["site"]].removeprefix("site"))
    first, user = cluster.clients[home], cluster.clients[(home + 1) % 3]
    with_recent_jobs = cluster.etcd.usage()["manifests_in_etcd"] + 4 * 2
    jobs = [first("submit", "small", "--night", night, "--wait")["id"] for night in range(1, 6)]
    first("fetch", jobs[0], "--out", tmp_path / "in-peace.npy")
    wait_until(lambda: cluster.etcd.usage()["manifests_in_etcd"] <= with_recent_jobs, "the first job to be archived")

    cut_from_the_next(cluster, home)
    for worker in at(cluster, home):
        worker.isolate(other=user.machine.address)
    user("fetch", jobs[0], "--out", tmp_path / "x.npy")
    assert np.array_equal(np.load(tmp_path / "x.npy"), np.load(tmp_path / "in-peace.npy"))
    assert user("submit", "small", "--rhs", tmp_path / "x.npy", "--wait")["certified"]


def test_a_relay_calls_only_other_workers_and_only_for_who_has_the_token(tmp_path):
    """Its certificate would open etcd."""
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as local, socket.create_server(("127.0.0.1", 0)) as other:

        def relay(to, path, **options):
            query = urllib.parse.urlencode({"to": to, "path": path, "most_relays": 0})
            return local.call("GET", f"/v1/relay?{query}", **options)

        worker, elsewhere = local.apis[1], f"127.0.0.1:{other.getsockname()[1]}"
        wait_until(lambda: relay(worker, "/v1/models") == (200, b"[]"), "a call to be passed on")
        assert relay(worker, "/v1/jobs/7")[0] == 404
        assert relay(worker, "/v1/health", token="wrong")[0] == 401
        assert relay(worker, f"@{elsewhere}/v1/health")[0] == relay(worker, "/v1/relay")[0] == 400
        assert b"is not known as a worker" in relay(f"https://{elsewhere}", "/v1/health")[1]
        other.setblocking(False)
        with pytest.raises(BlockingIOError):
            other.accept()
