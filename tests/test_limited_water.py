"""Cliffs, ledges and storage give and take only so much. An aquifer that needs more is not certified, and one that does not is."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from freewheel import NotCertified, layered
from small_aquifers import island, wells, where
from test_invariance import LIMIT, heads
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def under_a_tarn(boundary, k):
    """A boundary holds a metre of water on a crag, of which about 400 times its `k` can fall to the island."""
    model = island()
    column = where(model, 1, 10, 20, otherwise=0) > 0
    crag = column & (model.layer == 1)
    return model.assign(
        **{boundary: xr.where(crag, 31.0, model.get(boundary, np.nan))},
        top=xr.where(column, 40.0, model.top),
        bottom=xr.where(crag, 30.0, model.bottom),
        convertible=model.layer == 1,
        active=model.active & (crag | ~column),
        k=xr.where(crag, k, 5.0),
    )


@pytest.mark.parametrize("blocks", [1, 9])
@pytest.mark.parametrize("boundary", ["general_head", "fixed_head"])
def test_no_more_comes_over_a_cliff_than_can_fall(tmp_path, boundary, blocks):
    assert heads(wells(under_a_tarn(boundary, 0.1), (5, 18, 2, -20.0)), tmp_path, blocks=blocks)[5, 18, 0] > -20
    with pytest.raises(NotCertified, match=r"loses \S+e-(8|9|\d\d) more water than can reach it"):
        heads(wells(under_a_tarn(boundary, 1e-11), (5, 18, 2, -1e-7)), tmp_path, blocks=blocks)


@pytest.mark.parametrize("is_fixed", [False, True])
def test_nor_from_perched_water(tmp_path, is_fixed):
    """The upper cell has a metre of water, of which 0.1 a day can fall."""

    def solve(rate):
        fixed = 21 if is_fixed else np.nan
        cells = [[1, 30 - 10 * it, 20 - 10 * it, 1, 1, 1, 1, it < 2, np.nan if it else fixed, 21] for it in range(3)]
        tables = dict(faces=[[0, 1, 2, 1, 5, 5, 0], [1, 2, 2, 1, 5, 5, 0]], wells=[[2, -rate]])
        tables |= {} if is_fixed else dict(general_heads=[[0, 21, 1e4]])
        tables = {name: np.array(it, float) for name, it in tables.items()}
        np.savez(tmp_path / "aquifer.npz", cells=cells, formulation="perched", **tables)
        return freewheel.solve(tmp_path, atol=0.01, x0=[21.0, 15.0, 14.0], time_limit_s=LIMIT).x

    assert solve(0.05)[1] == pytest.approx(20.5, abs=0.2)
    with pytest.raises(NotCertified, match="more water than can reach it"):
        solve(0.105)


@pytest.mark.parametrize("blocks", [1, 2])
def test_nor_from_more_ledges_than_a_block_reports(tmp_path, blocks):
    """Each of 1,000 ledges in a confined pocket gets 1e-12 a day."""
    model = xr.Dataset(coords={"layer": [1], "y": 100.0 * np.arange(9), "x": 100.0 * np.arange(1000)})
    row, column = model.y / 100, model.x / 100
    ledge = row.isin([5, 7]) & (column % 2 == 1)
    model = model.assign(top=20.0, bottom=xr.where(ledge, 5.0, xr.where(row.isin([2, 3]), 10.0, -10.0)))
    model = model.assign(k=xr.where(ledge, 1e-9, 5.0), convertible=ledge | (row < 4), initial_head=-5.0)
    model = model.assign(general_head=xr.where(row == 0, 0.0, np.nan), general_head_conductance=50.0)
    model = wells(model.assign(recharge=xr.where(ledge, 1e-16, 1e-4 * (row < 2))), (6, 4, 1, -2e-9))
    with pytest.raises(NotCertified, match="cut off by dry cells, and loses 1.000e-9 more"):
        freewheel.solve(write(model, tmp_path / "m.zarr"), blocks=blocks, time_limit_s=LIMIT)


def test_full_pores_take_no_more_rain():
    def step(start):
        model = island(rain=1e-7, convertible=True, initial_head=start, specific_storage=0.0, specific_yield=0.1)
        return layered.solve(model.assign_coords(time=[1.0]), atol=0.1, time_limit_s=LIMIT, progress=False)["head"]

    assert step(9.0).isel(x=18).values == pytest.approx(9, abs=1e-3)
    with pytest.raises(NotCertified, match="gets 2.640e-1 more water than can leave it"):
        step(10.0)
