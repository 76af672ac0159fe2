"""Under upstream weighting a wet cell passes water into a dry one, and none comes back. The survey of free levels must see that."""

import json
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import freewheel
import support
from freewheel import layered
from test_zarr import write


def test_a_rainless_slope_with_wells_comes_to_rest():
    result = layered.solve(Path(__file__).parent / "data/rainless-slope.zip")
    assert result["relative_residual"] <= 1e-8


@pytest.mark.parametrize("lake", ["general_head", "fixed_head"])
@pytest.mark.parametrize(("initial", "level"), [(3.0, 12.0), (16.0, 16.0)])
def test_a_pond_that_a_lake_can_only_fill_stands_at_its_initial_head_or_else_at_the_lakes(
    tmp_path, lake, initial, level
):
    """The lake has only the upper layer, which over the pond is dry."""
    model = xr.Dataset(coords={"y": 50.0 * np.arange(4), "x": 50.0 * np.arange(8), "layer": [0, 1]})
    in_lake, is_upper = model.x < 200, model.layer == 0
    model = model.assign(top=30.0, bottom=xr.where(is_upper, xr.where(in_lake, 5.0, 20.0), 0.0), k=2.0)
    model = model.assign(active=is_upper | ~in_lake, convertible=True, upstream_weighting=True, initial_head=initial)
    model[lake] = xr.where(in_lake & is_upper, 12.0, np.nan)
    store = write(model.assign(general_head_conductance=50.0) if lake == "general_head" else model, tmp_path / "m.zarr")
    for guess in None, np.full(64, 1.0), np.full(64, 18.0):
        heads = freewheel.solve(store, x0=guess, time_limit_s=120).x.reshape(4, 8, 2)
        assert heads[:, 4:] == pytest.approx(level, abs=1e-4)


def test_a_rainless_bowl_drains_to_its_outlet(tmp_path):
    """The trickle gathers at the outlet. A job that is surveyed again and again for it has a report of each turn."""
    model = xr.Dataset(coords={"y": 1e3 * np.arange(31), "x": 1e3 * np.arange(31), "layer": [1]})
    top = 0.01 * np.hypot(model.y - 15e3, model.x - 15e3)
    model = model.assign(top=top, bottom=top - 5, k=10.0, convertible=True, upstream_weighting=True, initial_head=0.0)
    model = model.assign(general_head=xr.where(top == 0, -2.0, np.nan), general_head_conductance=100.0)
    store = write(model, tmp_path / "m.zarr")
    for _ in range(60):
        ran = support.freewheel(
            "solve", store, "--blocks", 1, "--time-limit", 20, "--json", "--out", tmp_path / "x.npy"
        )
        job = json.loads(ran.stdout)
        assert job["state"] == "converged" and len(job["history"]) <= 50
        assert abs(np.load(tmp_path / "x.npy").reshape(31, 31) - np.maximum(top - 5, -2)).max() < 1e-6
