"""Ordinary coastal models: blocks that are all sea, and water that stands at the datum."""

import numpy as np
import pytest
import xarray as xr

from freewheel import layered
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
SIDE = 400


def coast(times, level=0.0, **variables):
    at = 100.0 * (np.arange(SIDE) + 0.5)
    model = xr.Dataset({"top": level + 10, "bottom": level - 50}, {"time": times, "layer": [1], "y": at, "x": at})
    model = model.assign(k=5.0 + 0 * model.layer * model.y * model.x, recharge=1e-4 + 0 * model.y * model.x)
    return model.assign(initial_head=level, specific_storage=1e-5, specific_yield=0.2, **variables)


@pytest.mark.parametrize("route", ["here", "sent", "read by the workers"])
@pytest.mark.parametrize(
    ("convertible", "shores"), [(False, [0.7] * 3), (True, [0.1, 0.7, 0.7]), (True, [0.7, 0.7, 0.1])], ids=str
)
def test_a_block_may_be_all_sea_in_any_step(connected, tmp_path, route, convertible, shores):
    model = coast([30.0, 60, 90], convertible=convertible)
    model["k"] = model.k / 100
    shore = xr.DataArray(shores, dims="time") if convertible else shores[0]
    model["fixed_head"] = xr.where(model.x < shore * SIDE * 100, 0.0, np.nan)
    if route == "read by the workers":
        states = list(layered.simulate(write(model, tmp_path / f"{tmp_path.name}.zarr"), connected))
        heads = xr.concat([state.window() for state in states], "time")
    else:
        heads = layered.solve(model, cluster=connected if route == "sent" else None)["head"]
    assert abs(heads.where(model.fixed_head == 0)).max() < 1e-6
    # So far inland, all the rain is stored.
    storativity = 0.2 * convertible + 1e-5 * (50 if convertible else 60)
    assert heads.isel(y=200, x=-1, layer=0).values == pytest.approx(1e-4 * model.time.values / storativity, rel=1e-3)


def test_an_hour_of_drizzle_on_a_water_table_at_the_datum_is_stored(connected, tmp_path):
    """Its local solves must not chase the rounding of its storage, or one sweep lasts minutes."""
    model = coast([1 / 24], convertible=True, general_head_conductance=50.0)
    model["general_head"] = xr.where(model.x == 50, 0.0, np.nan)
    [state] = layered.simulate(write(model, tmp_path / "drizzle.zarr"), connected, time_limit_s=120)
    assert state.window().isel(y=200, x=-1, layer=0) == pytest.approx(1e-4 / 24 / 0.2005)
