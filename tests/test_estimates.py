"""A job on a model from Zarr fits in half as much memory again as it is said to need."""

import re

import numpy as np
import pytest
import xarray as xr

from test_containment import WORKERS, WatchedCluster
from test_crowds import plain
from test_room import PROGRAM_MB
from test_zarr import write


def limit_to(cluster, mb):
    cluster.prefix = ["env", f"FREEWHEEL_MEMORY_MB={PROGRAM_MB + mb}"]
    cluster.restart()
    cluster.until("/v1/cluster", lambda it: 0.9 < (it["sites"][0]["memory_bytes"] or 0) / (WORKERS * 1e6 * mb) <= 1)


def said_to_need(cluster, **job):
    refusal = cluster.insist("POST", "/v1/jobs", job)[1]["error"]["message"]
    return float(re.search(r"needs about ([\d.]+) MB", refusal)[1])


def with_few_boundaries(model):
    model = model.drop_vars(["general_head", "general_head_conductance"])
    return model.assign(fixed_head=xr.where(model.x % 20_000 == 0, 20.0, np.nan))


@pytest.mark.parametrize("own", [{}, {"changes": [{"variable": "k", "scale": 2}]}], ids=["plain", "changed"])
def test_one_layer_fits_in_what_it_is_said_to_need(tmp_path, own):
    model, job = plain(1400) if own else with_few_boundaries(plain(1400)), {"model": "thin", "rtol": 1e-3}
    with WatchedCluster(tmp_path) as cluster:
        cluster.run("load", write(model, tmp_path / "thin.zarr"), "--blocks", 36).json()
        limit_to(cluster, 40)
        limit_to(cluster, round(1.5 * said_to_need(cluster, **job, **own, key="asks") / WORKERS) - PROGRAM_MB)
        ended = cluster.end_of(**job, **own, key="fits")
        assert cluster.deaths == 0
        assert ended["certified"], ended["message"]


def test_a_change_of_k_is_charged_only_where_it_is(tmp_path):
    with WatchedCluster(tmp_path) as cluster:
        cluster.run("load", write(plain(1400), tmp_path / "thin.zarr"), "--blocks", 36).json()
        limit_to(cluster, 40)
        usual = said_to_need(cluster, model="thin", key="usual")
        corner, everywhere = (
            said_to_need(cluster, model="thin", key=key, changes=[{"variable": "k", "scale": 2, **where}])
            for key, where in {"corner": {"row": [0, 9], "column": [0, 9]}, "everywhere": {}}.items()
        )
        assert usual <= corner < 1.05 * usual and everywhere > 1.4 * usual


def test_a_boundary_in_every_cell_is_counted(tmp_path):
    with WatchedCluster(tmp_path) as cluster:
        for name, model in {"dense": plain(1400), "sparse": with_few_boundaries(plain(1400))}.items():
            cluster.run("load", write(model, tmp_path / f"{name}.zarr"), "--blocks", 36).json()
        limit_to(cluster, 40)
        dense, sparse = (said_to_need(cluster, model=name, key=name) for name in ("dense", "sparse"))
        assert dense > 1.1 * sparse


def test_a_column_is_counted_whole_where_a_layer_is_absent(tmp_path):
    layers = xr.DataArray([1, 2], {"layer": [1, 2]})
    model = plain(700).drop_vars("layer").assign(bottom=50.0 - 25 * layers)
    model = model.assign(drain_elevation=xr.where(layers == 2, 40.0, np.nan), drain_conductance=1.0)
    with WatchedCluster(tmp_path) as cluster:
        for name, first in {"covered": 1, "bare": 2}.items():
            store = write(model.assign(active=layers >= first), tmp_path / f"{name}.zarr")
            cluster.run("load", store, "--blocks", 9).json()
        limit_to(cluster, 20)
        covered, bare = (said_to_need(cluster, model=name, key=name) for name in ("covered", "bare"))
        assert 0.58 * covered < bare < covered
