"""An island whose wells balanced when it was loaded, and which a night overdraws."""

import numpy as np
import pytest
import xarray as xr

from freewheel import layered
from test_nights import write_stresses
from test_zarr import write


def mainland_and_island(rates):
    model = xr.Dataset(coords={"y": 100.0 * np.arange(20), "x": 100.0 * np.arange(24), "layer": [0, 1]})
    return model.assign(
        top=30.0,
        bottom=("layer", [0.0, -20.0]),
        k=5.0,
        k_vertical=0.5,
        active=model.x != 1000,
        convertible=model.layer == 0,
        upstream_weighting=True,
        general_head=xr.where((model.x == 0) & (model.layer == 0), 20.0, np.nan),
        general_head_conductance=100.0,
        initial_head=15.0,
        recharge=xr.where(model.x < 1000, 1e-4, 0.0) * xr.ones_like(model.y),
        well_y=("well", [500.0, 300.0]),
        well_x=("well", [1500.0, 2000.0]),
        well_layer=("well", [0, 0]),
        well_rate=("well", rates),
    )


def test_an_island_that_a_night_overdraws_falls_until_its_well_fails(connected, tmp_path):
    connected.load("overdrawn", write(mainland_and_island([-32.0, 32.0]), tmp_path / "model.zarr"), blocks=6)
    night = write_stresses(mainland_and_island([-64.0, 32.0]), tmp_path / "night.zarr", write_empty_chunks=True)
    for _ in range(10):
        state = layered.night("overdrawn", night, connected, time_limit_s=60)
        assert state.shortfall.total == pytest.approx(32, rel=1e-5)
