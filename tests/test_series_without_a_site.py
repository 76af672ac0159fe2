"""A site is lost under batches and a simulation. Each goes on at the other sites, or says what it waits for and what helps."""

from types import SimpleNamespace

import pytest

from lab import wait_until
from local_cluster import LocalCluster
from test_exports import transient
from test_nights import varied, write_stresses
from test_reloads import reload, switch_off_a_site
from test_room import PROGRAM_MB
from test_zarr import plain, write

ENDLESS = {"method": "gauss-seidel", "rtol": 1e-30, "status_share": 0, "priority": "low"}


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    with LocalCluster(home, "--sites=3", "--workers=6") as cluster:

        def start(members, keep_only=(), **options):
            plan = {"each": {"model": "valley", "from_job": origin} | options, "members": members}
            return f"/v1/batches/{cluster.ask('POST', '/v1/batches', plan | {'keep_only': keep_only})['id']}"

        load = ["load", write(valley := varied("linear"), home / "valley.zarr"), "--blocks", 6]
        model, origin = cluster.run(*load).json()["id"], cluster.run("submit", "valley", "--wait").json()["id"]
        # Large enough to be spread over the sites.
        simulate = ["simulate", write(transient(plain(300), [30, 60, 90]), home / "years.zarr"), "--detach"]
        simulate += ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0, "--priority", "low"]
        simulation = cluster.run(*simulate).json()
        wait_until(
            lambda: simulation["model"] in {it["model"] for it in cluster.ask("GET", "/v1/jobs")}, "its first step"
        )
        wells = [{"edits": [{"row": 9, "column": 9 + at % 20, "layer": 1, "add": -1 - at}]} for at in range(60)]
        night = str(write_stresses(valley.assign(recharge=2 * valley.recharge), home / "night.zarr"))
        wall = {"edits": [{"row": [5, 9], "scale_couplings": 0.5}]}
        clay = {"conductivity": [{"layer": 0, "factor": 2}], "stresses": night}
        kinds = start([wells[0], wall, clay, {"stresses": night}], **ENDLESS)
        measured = start(wells[:1], reduction=1e-30, **ENDLESS)
        wait_until(lambda: all(cluster.ask("GET", kinds)["members"]), "every kind of member to be submitted")
        jobs = [member["job"] for member in cluster.ask("GET", kinds)["members"]]
        models = {cluster.ask("GET", f"/v1/jobs/{job}")["model"] for job in jobs}
        observed = start(wells, keep_only=[{"row": 9, "column": 9}])
        switch_off_a_site(cluster)
        advice = wait_until(lambda: cluster.ask("GET", kinds)["obstacle"], "the batch to say what it waits for")
        twin = cluster.run(*load).json()["id"]
        yield SimpleNamespace(**locals())


def obstacle_of(scene, path, words):
    def told():
        obstacle = scene.cluster.ask("GET", path)["obstacle" if "batches" in path else "error"]
        return obstacle and words in obstacle["message"] and obstacle["message"]

    return wait_until(told, "its advice")


def test_a_batch_whose_method_the_other_sites_cannot_hold_stays_and_says_so(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(PROGRAM_MB + 28))
    with LocalCluster(tmp_path, "--sites=2", "--workers=4") as cluster:

        def has_decided():
            batch = cluster.ask("GET", path)
            return (batch["model"] != model or "no room" in str(batch["obstacle"])) and batch

        load = ["load", "basin:side=80", "--blocks", 16]
        each = {"model": "basin", "method": "plain", "rtol": 1e-30, "status_share": 0}
        model, plan = cluster.run(*load).json()["id"], {"each": each, "members": [{}] * 20}
        path = f"/v1/batches/{cluster.ask('POST', '/v1/batches', plan)['id']}"
        cluster.kill("worker2"), cluster.kill("worker3")
        assert reload(cluster, load) != model
        assert wait_until(has_decided, "the batch to move, or to say why not")["model"] == model
        cluster.run("cluster", "up").json()
        wait_until(lambda: "out of reach" not in str(cluster.ask("GET", path)["obstacle"]), "it to go on")


def test_members_of_every_kind_move_with_their_batch_and_stay_the_same_jobs(scene):
    def have_moved():
        jobs = [scene.cluster.ask("GET", f"/v1/jobs/{job}") for job in scene.jobs]
        return all(job["state"] in ("queued", "running") and job["model"] not in scene.models for job in jobs)

    assert "load the model again" in scene.advice["message"]
    wait_until(have_moved, "its members to go on")
    batch = wait_until(lambda: not (it := scene.cluster.ask("GET", scene.kinds))["obstacle"] and it, "no obstacle")
    assert batch["model"] == scene.twin and [member["job"] for member in batch["members"]] == scene.jobs
    scene.cluster.ask("POST", f"{scene.kinds}/cancel")


def test_a_batch_whose_tolerance_is_measured_at_the_lost_site_stays_and_says_so(scene):
    obstacle_of(scene, scene.measured, "cancel this batch")
    assert scene.cluster.ask("GET", scene.measured)["model"] == scene.model


def test_a_simulation_in_its_first_step_moves_as_its_advice_says(scene):
    cluster, old = scene.cluster, scene.simulation

    def first_step():
        twin = cluster.ask("GET", f"/v1/simulations/{old['model']}")["moved_to"]
        return twin and any((it["model"], it["state"]) == (twin, "running") for it in cluster.ask("GET", "/v1/jobs"))

    obstacle_of(scene, f"/v1/simulations/{old['model']}", "and the simulation goes on at the other sites")
    cluster.run("rebalance", "years").json()
    wait_until(first_step, "its first step to run at the other sites")
    assert old["model"] not in {job["model"] for job in cluster.ask("GET", "/v1/jobs")}
    [ended] = cluster.run("simulations", "--cancel", old["model"]).json()
    assert (ended["id"], ended["state"]) == (old["id"], "cancelled")


def test_a_batch_that_keeps_only_what_is_observed_ends_without_the_site(scene):
    def has_ended():
        return (batch := scene.cluster.ask("GET", scene.observed))["state"] != "running" and batch

    members = wait_until(has_ended, "the batch to end", 120)["members"]
    assert {member["outcome"] for member in members} == {"converged"}
    assert all(member["has_extract"] or not member["is_deleted"] for member in members)


def test_what_has_not_moved_goes_on_when_the_site_returns(scene):
    """It comes last, since the others need the site to be away."""

    def goes_on():
        batch = scene.cluster.ask("GET", scene.measured)
        job = batch["members"][0] and scene.cluster.ask("GET", f"/v1/jobs/{batch['members'][0]['job']}")
        return job and not batch["obstacle"] and (job["state"], job["model"]) == ("running", scene.model)

    scene.cluster.run("cluster", "up").json()
    wait_until(goes_on, "the batch that stayed to go on")
