"""One odd cell in a layered model is solved or refused. It never makes a job that cannot end."""

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, layered
from lab import wait_until
from local_cluster import LocalCluster
from open_bugs import Breach, promised
from support import BAD_INPUT


def valley():
    """Two layers, held at 20 m along the west, with rain."""
    centres = np.arange(20) * 100.0 + 50
    model = xr.Dataset({"top": 60.0, "bottom": ("layer", [0.0, -50.0])}, {"layer": [1, 2], "y": centres, "x": centres})
    model["k"], model["recharge"] = 5.0, 1e-3 + 0 * model.y * model.x
    return model.assign(fixed_head=xr.where((model.x == 50) & (model.layer == 1), 20.0, np.nan))


@pytest.mark.xfail(raises=Breach, strict=True, reason="G17: a block that fails its check is waited for")
def test_a_recharge_that_overflows_is_refused_or_ends_its_job(tmp_path):
    """It is the usual "no data" of a float64 raster."""
    model = valley().assign(convertible=True)
    model["recharge"] = model.recharge.where((model.x != 550) | (model.y != 550), np.finfo(float).min)
    model.to_zarr(store := tmp_path / "valley.zarr", consolidated=False)
    layered.seal(store)
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        if cluster.run("load", store).status != BAD_INPUT:
            path = f"/v1/jobs/{cluster.run('submit', 'valley').json()['id']}"
            with promised():
                wait_until(lambda: cluster.ask("GET", path)["state"] == "not-certified", "the job to end", 8)


@pytest.mark.xfail(raises=Breach, strict=True, reason="G18: a cell's extent is taken from its row, which has none")
def test_a_lone_water_table_cell_may_lose_water_in_a_later_step():
    model = valley().assign(initial_head=25.0, specific_storage=1e-5, specific_yield=0.2)
    model = model.assign_coords(time=[30.0, 60.0, 90.0]).assign(convertible=model.layer == 1)
    model["active"] = (model.layer == 2) | (model.x < 1000) | ((model.x == 1550) & (model.y == 550))
    layered.solve(model, progress=False)
    with promised(BadInput):
        layered.solve(model.assign(recharge=model.recharge * xr.DataArray([1, -0.2, 1], dims="time")), progress=False)
