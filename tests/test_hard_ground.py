"""Ground on which many switches turn at once. One run of the nonlinear tiers must find the heads that Newton's steps find."""

import numpy as np
import pytest
import xarray as xr

from landscapes import HARD, landscape
from support import freewheel

SIDE = 96


@pytest.mark.parametrize("name", HARD)
def test_hard_ground_is_certified_in_one_run(tmp_path, name):
    ground, trouble = HARD[name]
    model, store = landscape(SIDE, **ground), tmp_path / "model.zarr"
    model.to_zarr(store, consolidated=False)

    def solve(*options):
        job = freewheel("solve", store, "--blocks", 9, "--out", tmp_path / "x.npy", "--json", *options).json()
        return job["method"], xr.DataArray(np.load(tmp_path / "x.npy").reshape(SIDE, SIDE, 3)[..., 0], model.top.coords)

    (method, heads), (_, by_steps) = solve(), solve("--method", "grid-tiers")
    assert method == "nonlinear-tiers"
    assert abs(heads - by_steps).max() < 1e-3
    assert np.mean(trouble(model, heads)) > 0.3
