"""Starting from the result of a job on another model, whose blocks may be as large and yet own other unknowns."""

import json

import numpy as np
import pytest
import xarray as xr

from local_cluster import LocalCluster
from support import BAD_INPUT
from valley import WELL, head_of, through, valley, write


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        yield cluster


def load(cluster, name, model, quarry):
    """With one inactive cell, in this row."""
    active = xr.ones_like(model.y * model.x, bool)
    active[quarry, 3] = False
    store = write(model.assign(active=active), cluster.home / f"{name}.zarr", seal=True)
    assert cluster.run("simulate" if "time" in model.dims else "load", store, "--name", name).status == 0


@pytest.fixture(scope="module")
def earlier(cluster):
    load(cluster, "earlier", valley(), quarry=2)
    return cluster.run("submit", "earlier", "--wait").json()


def test_a_result_is_refused_as_a_start_where_an_inactive_cell_has_moved(cluster, earlier):
    load(cluster, "moved", valley(), quarry=9)
    start = "--from-job", earlier["id"], "--reduction", 1e-4
    (batch := cluster.home / "batch.json").write_text(json.dumps({"scenarios": [{"edits": [WELL | {"add": -1}]}]}))
    (edits := cluster.home / "edits.json").write_text(json.dumps([WELL | {"add": -1}]))
    for command in [("submit", "moved"), ("submit", "moved", "--edits", edits), ("series", "moved", batch)]:
        assert "has other unknowns" in cluster.run(*command, *start).json(BAD_INPUT)["error"]["message"]


def test_nor_is_it_the_past_of_a_time_step_there(cluster, earlier):
    load(cluster, "later", through([1, 2], valley()), quarry=9)
    status, answer = cluster.persist("POST", "/v1/jobs", {"model": "later", "time_step": 1, "from_job": earlier["id"]})
    assert status == 400 and b"has other unknowns" in answer


def test_it_is_taken_by_another_model_with_the_same_active_cells(cluster, earlier):
    load(cluster, "sandier", valley(k=6.0), quarry=2)
    warm = cluster.run("submit", "sandier", "--from-job", earlier["id"], "--wait").json()
    cold = cluster.run("submit", "sandier", "--wait").json()
    assert warm["from_job"] == earlier["id"]
    assert np.isclose(head_of(cluster, warm), head_of(cluster, cold), atol=1e-4)
