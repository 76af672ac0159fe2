"""A job on a model from Zarr fits in half as much memory again as it is said to need."""

import re

import numpy as np
import pytest
import xarray as xr

from test_containment import WORKERS, WatchedCluster
from test_crowds import plain
from test_room import PROGRAM_MB
from test_zarr import write


class Outgrown(Exception):
    pass


UNCOUNTED = pytest.mark.xfail(
    strict=True, raises=Outgrown, reason="J6: changes, and boundaries in every cell, are not counted"
)


@pytest.mark.parametrize(
    "own", [{}, pytest.param({"changes": [{"variable": "k", "scale": 2}]}, marks=UNCOUNTED)], ids=["plain", "changed"]
)
def test_one_layer_fits_in_what_it_is_said_to_need(tmp_path, own):
    def limit_to(mb):
        cluster.prefix = ["env", f"FREEWHEEL_MEMORY_MB={PROGRAM_MB + mb}"]
        cluster.restart()
        cluster.until("/v1/cluster", lambda it: 0.9 < (it["sites"][0]["memory_bytes"] or 0) / (WORKERS * 1e6 * mb) <= 1)

    model, job = plain(1400), {"model": "thin", "rtol": 1e-3}
    if not own:
        model = model.drop_vars(["general_head", "general_head_conductance"])
        model["fixed_head"] = xr.where(model.x % 20_000 == 0, 20.0, np.nan)
    with WatchedCluster(tmp_path) as cluster:
        cluster.run("load", write(model, tmp_path / "thin.zarr"), "--blocks", 36).json()
        limit_to(40)
        refusal = cluster.insist("POST", "/v1/jobs", job | own | {"key": "asks"})[1]["error"]["message"]
        limit_to(round(1.5 * float(re.search(r"needs about ([\d.]+) MB", refusal)[1]) / WORKERS) - PROGRAM_MB)
        ended = cluster.end_of(**job, **own, key="fits")
        assert cluster.deaths == 0
        if "more than was estimated" in str(ended["message"]):
            raise Outgrown(ended["message"])
        assert ended["certified"]
