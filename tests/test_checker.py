"""The checker that judges the solver's heads is itself right, and can fail."""

import runpy
import sys

import numpy as np
import pytest
import xarray as xr

from basin import Basin, Window
from freewheel import layered
from province import PHYSICS, Province
from province_store import write


def test_the_water_balance_is_the_reference_system(shared):
    reference = runpy.run_path(shared / "reference" / "basin.py")["Basin"]
    for settings in [(150, 1, "arid", 0), (131, 77, "wet", 1)]:
        basin, (a, b) = Basin(*settings), reference(*settings).system()
        heads = np.random.default_rng(1).normal(size=basin.unknowns)
        assert np.allclose(basin.sources().ravel(), b, rtol=1e-14, atol=0)
        assert (abs(basin.inflow(heads).ravel() + a @ heads) <= 1e-14 * (abs(a) @ abs(heads))).all()


def test_tiles_checked_where_they_lie_add_up_to_the_whole():
    basin = Basin(230, seed=3)
    heads = np.random.default_rng(1).normal(50, size=(230, 230, 8))
    halves = (range(101), range(101, 230))
    parts = []
    for tile in (Window(rows, columns) for rows in halves for columns in halves):
        held = basin.around(tile)
        parts.append(basin.squared_norms(heads[held.within(basin.whole)].copy(), tile, held))
    assert np.sum(parts, axis=0) == pytest.approx(basin.squared_norms(heads), rel=1e-12)


def test_true_heads_pass_and_one_wrong_head_or_night_fails():
    basin = Basin(6)
    a = np.column_stack([-basin.inflow(unit).ravel().astype(float) for unit in np.eye(basin.unknowns)])
    heads = np.linalg.solve(a, basin.sources().ravel())
    assert basin.relative_residual(heads) < 1e-12
    assert Basin(6, night=1).relative_residual(heads) > 1e-8
    heads[97] += 1e-3
    assert basin.relative_residual(heads) > 1e-8
    heads[97] = np.nan
    assert not basin.relative_residual(heads) <= 1e-8


@pytest.mark.parametrize(("physics", "months"), [("linear", 0), ("drains", 0), ("table", 2)])
def test_the_province_and_its_balance_are_the_references(shared, tmp_path, monkeypatch, physics, months):
    with monkeypatch.context() as patched:
        patched.delitem(sys.modules, "basin")
        patched.syspath_prepend(shared / "reference")
        patched.setattr(sys, "dont_write_bytecode", True)
        reference = runpy.run_path(shared / "reference" / "province.py")
    ours, theirs = Province(270, 7, 1, physics), reference["Province"](270, 7, night=1, physics=physics)
    write(ours, tmp_path / "ours", months)
    reference["write"](theirs, tmp_path / "theirs", months)
    stores = [tmp_path / "ours", tmp_path / "theirs"]
    xr.testing.assert_allclose(*(xr.open_zarr(it, consolidated=False, chunks=None) for it in stores), rtol=1e-12)
    ours_files, their_files = ({file.relative_to(it) for file in it.rglob("*")} for it in stores)
    assert ours_files == their_files

    heads = np.random.default_rng(1).normal(10, 50, size=(270, 270, 8))
    assert np.square(ours.norms(heads)) == pytest.approx(reference["squared_norms"](theirs, heads, 0, 270), rel=1e-11)


@pytest.mark.parametrize(
    "settings", [*({"physics": it} for it in PHYSICS), {"outline": "sparse"}, {"geology": "channels"}], ids=str
)
def test_the_solvers_heads_pass_the_provinces_check_and_one_wrong_head_or_night_fails(tmp_path, settings):
    province = Province(80, seed=3, **settings)
    write(province, store := tmp_path / "province.zarr")
    layered.seal(store)
    solved = layered.solve(store, rtol=1e-6)
    heads = solved["head"].transpose("y", "x", "layer").values.copy()
    assert province.relative_residual(heads) < 1e-4
    assert Province(80, seed=3, night=1, **settings).relative_residual(heads) > 1e-3
    heads[tuple(np.argwhere(~np.isnan(heads))[97])] = np.nan
    assert not province.relative_residual(heads) < 1
