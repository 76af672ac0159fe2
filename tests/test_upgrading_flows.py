"""Models that format 6 stored, whose forcings list no wells. They go on as they were, and give flows once they are loaded again."""

import zipfile

import pytest
import xarray as xr

from lab.build import ROOT
from operated_cluster import OperatedCluster
from stored_cluster import SIZE, put_back
from stored_water_tables import STORES
from support import BAD_INPUT

STORED = ROOT / "tests/data/format-6-water-tables.zip"
"""Written by cf76650f, with `stored_water_tables.py`."""


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    with zipfile.ZipFile(STORED) as archive:
        archive.extractall(tmp_path, [name for name in archive.namelist() if name.startswith("stores/")])
    monkeypatch.chdir(tmp_path / "stores")
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        cluster.keys = {job["key"]: job for job in put_back(cluster, STORED)["jobs"]}
        cluster.up().json()
        yield cluster


def test_its_nights_are_repeated_under_their_keys_and_its_twin_has_flows(cluster):
    store, earlier = STORES / "well.zarr", cluster.keys["night"]
    cluster.run("seal", "well.zarr").json()
    assert cluster.run("submit", "well", "--stresses", store, "--key", "night").json()["id"] == earlier["id"]
    refusal = cluster.run("fetch", earlier["id"], "--flows", "--out", "flows.nc").json(BAD_INPUT)
    assert "load and solve it again" in refusal["error"]["message"]
    twin, again = (cluster.run("load", store).json()["id"] for _ in range(2))
    assert earlier["model"] != twin == again
    cluster.run("fetch", cluster.run("submit", "well", "--wait").json()["id"], "--flows", "--out", "flows.nc").json()
    pumped = cluster.run("budget", earlier["id"]).json()["wells"]["outflow"]
    assert xr.load_dataset("flows.nc").flow_by_well.sum() == pytest.approx(-pumped) and pumped > 0


def test_its_unfinished_simulation_goes_on_and_is_then_solved_again_for_its_flows(cluster):
    earlier = {job["id"] for job in cluster.keys.values()}
    first, *_, last = cluster.run("simulate", STORES / "months.zarr").lines
    assert first["id"] in earlier and last["id"] not in earlier and last["certified"]
    cluster.run("simulate", STORES / "months.zarr", "--flows", "--out", "flows.nc").json()
    assert abs(xr.load_dataset("flows.nc").storage_flow).max() > 0
