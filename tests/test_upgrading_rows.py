"""Layered models that were stored as rows, before there were tiles and before a job had withdrawals of its own."""

import json
import zipfile

import numpy as np
import pytest

from lab.build import ROOT
from operated_cluster import OperatedCluster
from stored_cluster import SIZE, put_back
from stored_water_tables import MORE_PUMPING, STEADY, STORES, months
from test_upgrading_water_tables import afresh, assert_is_sound, heads

STORED = ROOT / "tests/data/format-5-water-tables.zip"
"""Written by dea0063c, with stored_water_tables.py."""

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    with zipfile.ZipFile(STORED) as archive:
        archive.extractall(tmp_path, [name for name in archive.namelist() if name.startswith("stores/")])
    monkeypatch.chdir(tmp_path / "stores")
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        cluster.said = put_back(cluster, STORED)
        cluster.keys = {job["key"]: job for job in cluster.said["jobs"]}
        cluster.up().json()
        yield cluster


def test_results_verify_and_a_model_that_is_loaded_again_gets_a_twin_with_the_same_answers(cluster):
    for name in STEADY:
        earlier = cluster.keys[name]
        assert_is_sound(cluster, earlier["id"], "capped")
        cluster.run("seal", f"{name}.zarr").json()
        twin = cluster.run("load", STORES / f"{name}.zarr", "--name", name).json()
        assert twin["id"] != earlier["model"] and twin["has_tiles"]
        assert cluster.run("submit", name, "--key", name).json()["id"] == earlier["id"]
        job = cluster.run("submit", name, "--wait").json()
        assert job["model"] == twin["id"]
        assert heads(cluster, job["id"]) == pytest.approx(heads(cluster, earlier["id"]), abs=1e-3), name


def test_other_wells_need_no_model_of_their_own_and_do_not_outlive_their_job(cluster):
    models = len(cluster.run("models").json())
    (edits := cluster.home / "edits.json").write_text(json.dumps(MORE_PUMPING))
    submit = "submit", "well", "--edits", edits, "--wait", "--key"
    assert cluster.run(*submit, "edited").json()["id"] == cluster.keys["edited"]["id"]
    for earlier, command in {"edited": (*submit, "anew"), "well": ("submit", "well", "--wait")}.items():
        job, earlier = cluster.run(*command).json()["id"], cluster.keys[earlier]["id"]
        assert_is_sound(cluster, job, "capped")
        assert heads(cluster, job) == pytest.approx(heads(cluster, earlier), abs=1e-3)
    assert len(cluster.run("models").json()) == models


def test_an_unfinished_simulation_goes_on(cluster):
    assert cluster.run("simulate", STORES / "months.zarr").status == 0
    [before], [now] = cluster.said["simulations"], cluster.run("simulations").json()
    assert now["certified"][:2] == before["certified"] and len(now["certified"]) == 5
    for job in now["certified"]:
        assert_is_sound(cluster, job, "capped")
    assert np.concatenate([heads(cluster, job) for job in now["certified"]]) == pytest.approx(
        afresh(months()), abs=1e-3
    )
