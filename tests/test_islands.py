"""Cells whose level nothing holds get heads that mean nothing, so a load must say where they are."""

import re
import shutil

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

import freewheel
from freewheel import layered, series
from open_bugs import Breach, promised
from test_zarr import CELL, write


def still(active):
    """A model with no recharge, and a lake along the first row of the top layer."""
    layers, side, _ = active.shape
    coordinates = {"layer": 1 + np.arange(layers), "y": 80.0 * np.arange(side), "x": 50.0 * np.arange(side)}
    model = xr.Dataset({"top": 10.0, "bottom": ("layer", -5.0 * np.arange(layers)), "k": 2.0}, coordinates)
    lake = xr.where((model.y == 0) & (model.layer == 1), 25.0, np.nan)
    return model.assign(active=(CELL, active), general_head=lake, general_head_conductance=40.0)


@pytest.mark.parametrize("physics", [{}, {"convertible": 1}], ids=["confined", "water table"])
def test_an_island_with_no_water_is_warned_of(physics, recwarn):
    active = np.ones((2, 24, 24), bool)
    layered.solve(still(active).assign(physics))
    assert not recwarn
    active[:, 15] = False
    with pytest.warns(RuntimeWarning, match=r"in 384 of the active .* one group, .* layer 1 at y\[16\], x\[0\]"):
        layered.solve(still(active).assign(physics))


@pytest.mark.parametrize(("share", "blocks"), [(0.45, 6), (0.45, 40), (0.6, 40)])
def test_islands_are_counted_across_blocks(connected, tmp_path, share, blocks):
    active = np.random.default_rng(blocks).random((3, 60, 60)) < share
    labels, _ = ndimage.label(active)
    adrift = active & ~np.isin(labels, labels[0, 0])
    store = write(still(active), tmp_path / "m.zarr", encoding={"k": {}})
    warning = connected._run("load", store, name=tmp_path.name, blocks=blocks)["warning"]
    cells, groups = map(int, re.search(r"in (\d+) of the active .* lie in (\d+) groups", warning).groups())
    assert (cells, groups) == (adrift.sum(), len(np.unique(labels[adrift])))


def test_every_way_of_loading_a_store_passes_its_warnings_on(connected, tmp_path):
    active = np.ones((2, 24, 24), bool)
    active[:, 15] = False
    island = write(still(active).assign(k=(CELL, np.ones(active.shape))), tmp_path / "island.zarr")
    days = xr.open_zarr(island, consolidated=False).load().assign(initial_head=25.0, specific_storage=0.0)
    days = write(days.assign_coords(time=[1.0, 2.0]), tmp_path / "days.zarr")
    lake = still(active | True).assign(k=(CELL, np.ones(active.shape)))
    lake = write(
        lake, tmp_path / "lake.zarr", encoding={"general_head": {"chunks": (12, 1), "write_empty_chunks": True}}
    )
    shutil.rmtree(lake / "general_head/c/1")
    for warning, call in [
        ("one group", lambda: connected.load("island", island)),
        ("one group", lambda: connected.solve(island)),
        ("one group", lambda: freewheel.solve(island)),
        ("one group", lambda: series.batch(island, {"one": {}}, observe=[{"unknown": 0}])),
        ("one group", lambda: layered.simulate(days, connected)),
        ("one group", lambda: connected._run("simulate", days, name="detached", detach=True)),
        ("general_head", lambda: connected.load("lake", lake)),
        ("general_head", lambda: freewheel.solve(lake)),
    ]:
        with pytest.warns(RuntimeWarning, match=warning) as heard:
            call()
        assert [it.filename for it in heard if warning in str(it.message)] == [__file__]


@pytest.mark.xfail(raises=Breach, strict=True, reason="N4: a layered model's islands are not pinned")
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_an_island_at_rest_stays_at_its_initial_head():
    active = np.ones((2, 24, 24), bool)
    active[:, 15] = False
    heads = layered.solve(still(active).assign(initial_head=20.0))["head"].values
    with promised():
        assert heads[:, 16:] == pytest.approx(20, abs=0.5)
