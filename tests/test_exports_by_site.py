"""An export to a place at each site, which are finished one after another."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
import xarray as xr

from lab import wait_until
from object_store import ObjectStore
from operated_cluster import OperatedCluster
from support import BAD_INPUT
from test_zarr import plain, write
from valley import refusal


@pytest.fixture
def sites(tmp_path, monkeypatch, request):
    """A cluster, two sites' object stores, and a command that exports a result. A third site shares the first's."""
    count = getattr(request, "param", 2)
    folders = [tmp_path / site for site in ("near", "far")]
    for folder in folders:
        (folder / "results").mkdir(parents=True)
    with (
        ObjectStore(folders[0]) as near,
        ObjectStore(folders[1]) as far,
        OperatedCluster(tmp_path, f"--sites={count}", f"--workers={2 * count}") as cluster,
    ):
        cluster.stop(*cluster.workers)
        for name, store in zip(cluster.workers, (near, near, far, far, near, near), strict=False):
            for variable, value in store.environment.items():
                monkeypatch.setenv(variable, value)
            cluster.start(name)
        # For the workers that are started again.
        for variable, value in far.environment.items():
            monkeypatch.setenv(variable, value)
        wait_until(lambda: all("is ready at" in cluster.log(name) for name in cluster.workers), "the workers to start")
        cluster.up().json()
        cluster.run("load", write(plain(60), tmp_path / "plain.zarr"), "--blocks", 2 * count).json()
        job = cluster.run("submit", "plain", "--wait").json()["id"]
        fetch = "fetch", job, "--out", "s3://results/heads.zarr", "--by-site", "--chunk", 10
        yield cluster, (near, far), fetch


def assert_is_whole(cluster, stores, fetch):
    merged, whole = cluster.home / "merged.zarr", cluster.home / "whole.zarr"
    cluster.run(*fetch[:2], "--out", whole, "--chunk", 10).json()
    for store in stores:
        assert (store.folder / "results/heads.zarr/zarr.json").exists()
        shutil.copytree(store.folder / "results/heads.zarr", merged, dirs_exist_ok=True)
    xr.testing.assert_equal(*(xr.open_zarr(it)["head"] for it in (merged, whole)))


def test_an_export_that_stops_between_two_sites_last_writes_is_taken_up(sites):
    cluster, (near, far), fetch = sites
    last_write = "PUT", "results/heads.zarr/zarr.json"
    far.fault = lambda request: (403, b"") if (request.verb, request.key) == last_write else None
    assert cluster.run(*fetch).status != 0
    assert [(it.folder / last_write[1]).exists() for it in (near, far)] == [True, False]
    far.fault = lambda request: None
    cluster.run(*fetch).json()
    assert "nothing is ever written over" in cluster.run(*fetch).json(BAD_INPUT)["error"]["message"]
    assert_is_whole(*sites)


def await_spares(cluster, job):
    status = "status", job, "--live"
    wait_until(lambda: cluster.run(*status).json().get("survives", {}).get("site_with_equations"), "the spares", 90)


def await_its_loss(cluster):
    wait_until(lambda: not all(it["reachable"] for it in cluster.ask("GET", "/v1/cluster")["sites"]), "the loss")


def far_homes(cluster, job):
    rows = cluster.ask("GET", f"/v1/models/{cluster.run('status', job).json()['model']}/rows")["dataset"]
    return [it["home"] for it in cluster.ask("GET", f"/v1/datasets/{rows}/sites/site1")]


def bring_back(cluster, job):
    for name in cluster.workers[2:4]:
        cluster.start(name)
    wait_until(lambda: all(far_homes(cluster, job)), "the site to return")
    cluster.up().json()


@pytest.mark.parametrize("sites", [2, 3], indirect=True)
def test_a_site_that_dies_during_an_export_is_waited_for_and_named(sites):
    cluster, (_, far), fetch = sites
    await_spares(cluster, fetch[1])
    is_writing, is_dead = Event(), Event()

    def never_gets_a_chunk(request):
        if request.verb == "PUT" and "/head/c/" in request.key and not is_dead.is_set():
            is_writing.set()
            is_dead.wait(60)
            return 503, b""

    far.fault = never_gets_a_chunk
    with ThreadPoolExecutor() as pool:
        export = pool.submit(cluster.run, *fetch, "--patience", 20)
        assert is_writing.wait(60)
        for name in cluster.workers[2:4]:
            cluster.kill(name)
        is_dead.set()
        error = export.result().lines[-1]["error"]
    assert error["kind"] == "unavailable" and "no worker at site1" in error["message"]
    # Only two sites of three go on answering.
    if len(cluster.workers) > 4:
        await_its_loss(cluster)
        assert "no worker at site1" in refusal(cluster.run(*fetch, "--patience", 10).lines[-1])
    bring_back(cluster, fetch[1])
    cluster.run(*fetch).json()
    assert_is_whole(*sites)


@pytest.mark.parametrize("sites", [3], indirect=True)
def test_an_export_that_was_begun_without_a_site_is_finished_without_it(sites):
    cluster, (near, far), fetch = sites
    await_spares(cluster, fetch[1])
    for name in cluster.workers[2:4]:
        cluster.kill(name)
    await_its_loss(cluster)
    near.fault = lambda it: (403, b"") if (it.verb, it.key) == ("PUT", "results/heads.zarr/zarr.json") else None
    assert cluster.run(*fetch).status != 0 and (near.folder / "results/heads.zarr/head").exists()
    near.fault = lambda request: None
    bring_back(cluster, fetch[1])
    cluster.run(*fetch).json()
    assert not (far.folder / "results/heads.zarr").exists()
    assert_is_whole(cluster, [near], fetch)


def test_heads_that_were_solved_anew_without_a_site_do_not_go_beside_its_part(sites):
    cluster, (near, _), fetch = sites
    simulate = "simulate", cluster.home / "plain.zarr", *fetch[2:]
    near.fault = lambda it: (403, b"") if (it.verb, it.key) == ("PUT", "results/heads.zarr/zarr.json") else None
    assert cluster.run(*simulate).status != 0
    near.fault = lambda request: None
    for name in cluster.workers[2:4]:
        cluster.kill(name)
    wait_until(lambda: any(it["absent"] for it in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence", 180)
    assert "has a part at site1" in refusal(cluster.run(*simulate).lines[-1])
    assert not (near.folder / "results/heads.zarr/zarr.json").exists()
