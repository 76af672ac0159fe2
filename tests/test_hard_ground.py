"""Ground on which many switches turn at once. One run of the nonlinear tiers must find the heads that Newton's steps find."""

import json

import numpy as np
import pytest
import xarray as xr

from landscapes import HARD, landscape
from open_bugs import Breach, promised
from support import freewheel

SIDE = 96


@pytest.mark.parametrize("name", HARD)
def test_hard_ground_is_certified_in_one_run(tmp_path, name):
    ground, trouble = HARD[name]
    model, store = landscape(SIDE, **ground), tmp_path / "model.zarr"
    model.to_zarr(store, write_empty_chunks=True)

    def solve(*options):
        job = freewheel("solve", store, "--blocks", 9, "--out", tmp_path / "x.npy", "--json", *options).json()
        return job["method"], xr.DataArray(np.load(tmp_path / "x.npy").reshape(SIDE, SIDE, 3)[..., 0], model.top.coords)

    (method, heads), (_, by_steps) = solve(), solve("--method", "grid-tiers")
    assert method == "nonlinear-tiers"
    assert abs(heads - by_steps).max() < 1e-3
    assert np.mean(trouble(model, heads)) > 0.3


@pytest.mark.xfail(strict=False, raises=Breach, reason="J9: the sealed aquifer's level may not settle")
def test_an_aquifer_that_is_sealed_in_tight_rock_settles_in_many_blocks(tmp_path):
    """It takes 28 sweeps in one block. In sixteen, timing decides."""
    y, x = np.mgrid[:32, :32, :1][:2]
    top, cells = 100 + 5 * np.sin(y / 16) * np.cos(x / 16), ("y", "x", "layer")
    k = np.full((32, 32, 4), [300, 3e-13, 3e-13, 3e-13])
    k[6:25, 6:25, 2] = 30
    model = xr.Dataset(coords={"y": 100.0 * np.arange(32), "x": 100.0 * np.arange(32), "layer": [1, 2, 3, 4]})
    model = model.assign(top=(cells[:2], top[..., 0]), bottom=(cells, top - [100, 120, 140, 160]), convertible=True)
    model = model.assign(k=(cells, k * np.exp(np.sin(x / 5) * np.cos(y / 5))), recharge=1e-3)
    model = model.assign(drain_elevation=(model.top - 1).where(model.layer == 1), drain_conductance=1e3)
    model.to_zarr(tmp_path / "m.zarr", write_empty_chunks=True)
    for _ in range(30):
        ran = freewheel("solve", tmp_path / "m.zarr", "--blocks", 16, "--threads", 2, "--time-limit", 20, "--json")
        job = json.loads(ran.stdout)
        with promised():
            assert job["state"] == "converged" and job["sweeps"] <= 300
