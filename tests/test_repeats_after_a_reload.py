"""A site is away, and its models are loaded again at the others. A command that is repeated must find its work."""

import json
import subprocess

import pytest

from lab import wait_until
from lab.build import program
from local_cluster import LocalCluster
from support import aquifer, save_system
from test_exports import opened, transient
from test_nights import varied, write_stresses
from test_reloads import reload, switch_off_a_site
from test_repeats import with_a_new_well
from test_zarr import plain, write


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        yield cluster


def test_a_repeat_moves_its_job_although_the_worker_that_is_asked_has_not_seen_the_reload(cluster, tmp_path):
    load = ["load", save_system(tmp_path / "aquifer", *aquifer(400)), "--blocks", 6]
    submission = {"model": "aquifer", "method": "gauss-seidel", "rtol": 1e-30, "audit": True, "key": "audited"}
    model, job = cluster.run(*load).json()["id"], cluster.ask("POST", "/v1/jobs", submission)["id"]
    wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{job}")["audited"], "an audited report")
    edited = submission | {"edits": [{"unknown": 7, "add": 1}], "priority": "low", "audit": False}
    jobs = [(submission, job)]
    # More than run side by side, so the last is queued.
    for number in range(12):
        asked = edited | {"key": f"edited {number}"}
        jobs.append((asked, cluster.ask("POST", "/v1/jobs", asked)["id"]))
    switch_off_a_site(cluster)
    twin = reload(cluster, [*load, "--api", cluster.apis[1], "--credentials", cluster.authority.parent])
    assert twin != model
    for asked, job in (jobs[0], jobs[-1], jobs[1]):
        repeated = cluster.ask("POST", "/v1/jobs", asked)
        assert (repeated["id"], repeated["model"]) == (job, twin)


def test_a_night_with_other_wells_in_a_water_table_can_be_repeated_after_a_reload(cluster, tmp_path):
    load = ["load", write(valley := varied("table"), tmp_path / "valley.zarr"), "--blocks", 9]
    model = cluster.run(*load).json()["id"]
    stresses = write_stresses(with_a_new_well(valley, 1), tmp_path / "night.zarr")
    nightly = ["submit", "valley", "--stresses", stresses, "--key", "tonight", "--wait"]
    job = cluster.run(*nightly).json()
    switch_off_a_site(cluster)
    assert reload(cluster, load) != model
    cluster.run("cluster", "up").json()
    assert cluster.run(*nightly).json()["id"] == job["id"]


def test_an_edit_to_a_well_in_a_water_table_can_be_repeated_after_a_reload(cluster, tmp_path):
    def submit(rate):
        (edits := tmp_path / "edits.json").write_text(json.dumps([{"row": 10, "column": 10, "add": rate}]))
        return cluster.run("submit", "valley", "--edits", edits, "--key", "tonight", "--wait")

    load = ["load", write(varied("table"), tmp_path / "valley.zarr"), "--blocks", 9]
    model, job = cluster.run(*load).json()["id"], submit(-5000).json()
    assert job["model"] == model
    switch_off_a_site(cluster)
    assert reload(cluster, load) != model
    cluster.run("cluster", "up").json()
    assert submit(-5000).json()["id"] == job["id"]
    assert "asks for something else" in submit(-4000).json(2)["error"]["message"]


def test_a_simulation_takes_up_its_own_store_after_a_site_was_away(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_HOME", str(cluster.home))
    # Large enough to be spread over the sites.
    store, out = write(transient(plain(300), [30, 60, 90]), tmp_path / "years.zarr"), tmp_path / "heads.zarr"
    simulate = ["simulate", store, "--out", out, "--no-budget"]
    with subprocess.Popen([program("freewheel"), *simulate], stdout=subprocess.DEVNULL) as first:
        try:
            wait_until(lambda: any(out.glob("head/c/*")), "the first chunk", 120, pause=0.005)
        finally:
            first.kill()
    switch_off_a_site(cluster)

    def is_absent():
        return not all(site["reachable"] for site in cluster.run("workers").json()["sites"])

    wait_until(is_absent, "the site to be missed")
    away = cluster.run(*simulate, "--patience", 15)
    assert "nothing is ever written over" not in away.stdout
    cluster.run("cluster", "up").json()
    # A store that the other sites have finished is refused like any other, so the command is repeated only if it failed.
    assert away.status == 0 or cluster.run(*simulate).status == 0
    assert (opened(out)["head"].isnull() != plain(300).active).all()
