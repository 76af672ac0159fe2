"""Ground on which many switches turn at once. One run of the nonlinear tiers must find the heads that Newton's steps find."""

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

from support import freewheel

SIDE, CELL = 96, 100.0
PLAN, CELLS = ("y", "x"), ("y", "x", "layer")


def noise(seed, width):
    field = ndimage.gaussian_filter(np.random.default_rng(seed).normal(size=(SIDE, SIDE)), width)
    return field / field.std()


def in_top_layer(values):
    return CELLS, np.stack([values, *np.full((2, SIDE, SIDE), np.nan)], -1)


def landscape(relief=10.0, soil=30.0, recharge=3e-4, well_rate=1.0):
    """Three layers beside the sea, with rivers in the valleys, a drain in every other cell, and 40 shallow wells."""
    valley = abs(noise(1, 8))
    top = 2 + relief * (np.arange(SIDE) / SIDE + valley) + 0.1 * noise(2, 1)
    is_sea = np.broadcast_to(np.arange(SIDE) == 0, top.shape)
    is_river = (valley < 0.04) & ~is_sea
    centres, wells = CELL * np.arange(SIDE), np.random.default_rng(3).integers(2, SIDE, (2, 40))
    variables = {
        "top": (PLAN, top),
        "bottom": (CELLS, top[..., None] - soil - [0, 10, 60]),
        "k": (CELLS, np.stack([k * np.exp(noise(4 + i, 3)) for i, k in enumerate([5, 0.5, 10])], -1)),
        "k_vertical": 0.1,
        "convertible": ("layer", [True, False, False]),
        "upstream_weighting": True,
        "recharge": recharge,
        "general_head": in_top_layer(np.where(is_sea, 0, np.nan)),
        "general_head_conductance": 500.0,
        "river_stage": in_top_layer(np.where(is_river, top - 0.5, np.nan)),
        "river_bottom": in_top_layer(np.where(is_river, top - 1, np.nan)),
        "river_conductance": 10.0,
        "drain_elevation": in_top_layer(np.where(is_river | is_sea, np.nan, top)),
        "drain_conductance": 1000.0,
        "well_layer": 0,
        "well_y": ("well", centres[wells[0]]),
        "well_x": ("well", centres[wells[1]]),
        "well_rate": -well_rate,
    }
    return xr.Dataset(variables, {"y": centres, "x": centres, "layer": [0, 1, 2]})


def drains_run(model, heads):
    return heads > model.top


def cells_are_dry(model, heads):
    return heads < model.bottom[..., 0]


def wells_fail(model, heads):
    return (heads - model.bottom[..., 0]).sel(y=model.well_y, x=model.well_x) < 0.02


def rivers_lose_contact(model, heads):
    return (heads < model.river_bottom[..., 0]).values[model.river_bottom[..., 0].notnull()]


@pytest.mark.parametrize(
    ("ground", "trouble"),
    [
        ({"relief": 0.5, "recharge": 2e-3}, drains_run),
        ({"relief": 80.0, "soil": 4.0}, cells_are_dry),
        ({"soil": 15.0, "well_rate": 5000.0}, wells_fail),
        ({"recharge": 1e-6}, rivers_lose_contact),
    ],
)
def test_hard_ground_is_certified_in_one_run(tmp_path, ground, trouble):
    model, store = landscape(**ground), tmp_path / "model.zarr"
    model.to_zarr(store, consolidated=False)

    def solve(*options):
        job = freewheel("solve", store, "--blocks", 9, "--out", tmp_path / "x.npy", "--json", *options).json()
        return job["method"], xr.DataArray(np.load(tmp_path / "x.npy").reshape(SIDE, SIDE, 3)[..., 0], model.top.coords)

    (method, heads), (_, by_steps) = solve(), solve("--method", "grid-tiers")
    assert method == "nonlinear-tiers"
    assert abs(heads - by_steps).max() < 1e-3
    assert np.mean(trouble(model, heads)) > 0.3
