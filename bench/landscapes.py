"""Ground on which many switches turn at once, and how to tell where they have."""

import numpy as np
import xarray as xr
from scipy import ndimage

CELL = 100.0
PLAN, CELLS = ("y", "x"), ("y", "x", "layer")


def noise(side, seed, width):
    field = ndimage.gaussian_filter(np.random.default_rng(seed).normal(size=(side, side)), width)
    return field / field.std()


def in_top_layer(values):
    return CELLS, np.stack([values, *np.full((2, *values.shape), np.nan)], -1)


def landscape(side, relief=10.0, soil=30.0, recharge=3e-4, well_rate=1.0):
    """Three layers beside the sea, with rivers in the valleys, a drain in every other cell, and a shallow well in every 230."""
    valley = abs(noise(side, 1, 8))
    top = 2 + relief * (np.arange(side) / side + valley) + 0.1 * noise(side, 2, 1)
    is_sea = np.broadcast_to(np.arange(side) == 0, top.shape)
    is_river = (valley < 0.04) & ~is_sea
    centres, wells = CELL * np.arange(side), np.random.default_rng(3).integers(2, side, (2, side**2 // 230))
    variables = {
        "top": (PLAN, top),
        "bottom": (CELLS, top[..., None] - soil - [0, 10, 60]),
        "k": (CELLS, np.stack([k * np.exp(noise(side, 4 + i, 3)) for i, k in enumerate([5, 0.5, 10])], -1)),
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


HARD = {
    "lowland": ({"relief": 0.5, "recharge": 2e-3}, drains_run),
    "mountains": ({"relief": 80.0, "soil": 4.0}, cells_are_dry),
    "wells": ({"soil": 15.0, "well_rate": 5000.0}, wells_fail),
    "drought": ({"recharge": 1e-6}, rivers_lose_contact),
}
"""The arguments of each landscape, and its trouble."""
