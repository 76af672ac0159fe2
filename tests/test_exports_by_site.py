"""An export to a place at each site, which are finished one after another."""

import shutil

import xarray as xr

from lab import wait_until
from object_store import ObjectStore
from operated_cluster import OperatedCluster
from support import BAD_INPUT
from test_zarr import plain, write


def test_an_export_that_stops_between_two_sites_last_writes_is_taken_up(tmp_path, monkeypatch):
    folders = [tmp_path / site for site in ("near", "far")]
    for folder in folders:
        (folder / "results").mkdir(parents=True)
    with (
        ObjectStore(folders[0]) as near,
        ObjectStore(folders[1]) as far,
        OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster,
    ):
        cluster.stop(*cluster.workers)
        for name, store in zip(cluster.workers, (near, near, far, far), strict=True):
            for variable, value in store.environment.items():
                monkeypatch.setenv(variable, value)
            cluster.start(name)
        wait_until(lambda: all("is ready at" in cluster.log(name) for name in cluster.workers), "the workers to start")
        cluster.up().json()
        cluster.run("load", write(plain(60), tmp_path / "plain.zarr"), "--blocks", 4).json()
        job = cluster.run("submit", "plain", "--wait").json()["id"]
        fetch = "fetch", job, "--out", "s3://results/heads.zarr", "--by-site", "--chunk", 10

        last_write = "PUT", "results/heads.zarr/zarr.json"
        far.fault = lambda request: (403, b"") if (request.verb, request.key) == last_write else None
        assert cluster.run(*fetch).status != 0
        assert [(folder / last_write[1]).exists() for folder in folders] == [True, False]
        far.fault = lambda request: None
        cluster.run(*fetch).json()
        assert "nothing is ever written over" in cluster.run(*fetch).json(BAD_INPUT)["error"]["message"]
        cluster.run("fetch", job, "--out", tmp_path / "whole.zarr", "--chunk", 10).json()

    for folder in folders:
        shutil.copytree(folder / "results/heads.zarr", tmp_path / "merged.zarr", dirs_exist_ok=True)
    xr.testing.assert_equal(*(xr.open_zarr(tmp_path / name)["head"] for name in ("merged.zarr", "whole.zarr")))
