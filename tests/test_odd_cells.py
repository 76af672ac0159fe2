"""One odd cell in a layered model is solved or refused. It never makes a job that cannot end."""

import numpy as np
import xarray as xr

from freewheel import layered
from local_cluster import LocalCluster
from support import BAD_INPUT


def valley():
    """Two layers, held at 20 m along the west, with rain."""
    centres = np.arange(20) * 100.0 + 50
    model = xr.Dataset({"top": 60.0, "bottom": ("layer", [0.0, -50.0])}, {"layer": [1, 2], "y": centres, "x": centres})
    model["k"], model["recharge"] = 5.0, 1e-3 + 0 * model.y * model.x
    return model.assign(fixed_head=xr.where((model.x == 50) & (model.layer == 1), 20.0, np.nan))


def test_a_value_that_overflows_is_refused_with_its_cell(tmp_path):
    """The largest number is the usual "no data" of a float64 raster."""
    model, most = valley().assign(convertible=True), np.finfo(float).max
    is_odd = (model.x == 550) & (model.y == 550)
    evaporation = {"evapotranspiration_surface": 60.0, "evapotranspiration_depth": 2.0}
    odd_models = [
        model.assign(recharge=model.recharge.where(~is_odd, -most)),
        model.assign(evapotranspiration_rate=xr.where(is_odd, most, 0.0), **evaporation),
    ]
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        for number, odd in enumerate(odd_models):
            odd.to_zarr(store := tmp_path / f"valley-{number}.zarr", write_empty_chunks=True)
            layered.seal(store)
            message = cluster.run("load", store).json(BAD_INPUT)["error"]["message"]
            assert "overflows" in message and "y 550.0, x 550.0" in message


def test_a_lone_water_table_cell_may_lose_water_in_a_later_step():
    model = valley().assign(initial_head=25.0, specific_storage=1e-5, specific_yield=0.2)
    model = model.assign_coords(time=[30.0, 60.0, 90.0]).assign(convertible=model.layer == 1)
    model["active"] = (model.layer == 2) | (model.x < 1000) | ((model.x == 1550) & (model.y == 550))
    layered.solve(model, progress=False)
    model = model.assign(recharge=model.recharge * xr.DataArray([1, -0.2, 1], dims="time"))
    lone = layered.solve(model, progress=False)["head"].sel(layer=1, x=1550, y=550).values
    assert lone[0] > lone[1] < lone[2]
