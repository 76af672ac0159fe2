"""The models of bench/real_ground: their windows, their rivers, and the balance that checks their heads."""

import subprocess
from dataclasses import replace

import numpy as np
import pytest
import xarray as xr

from basin import Window
from real_ground import RECIPES, RealGround, balance, interval, modflow, store
from real_ground.drainage import Drainage
from real_ground.model import overlap, squares
from real_ground.recipes import STRESSES
from real_ground.steps import Steps
from support import freewheel


@pytest.mark.parametrize("region", RECIPES)
def test_windows_agree_across_tiles_and_sheets_of_a_huge_model(region):
    model = RealGround(region, 1e10, night=2, month=8, tile=32)
    row, column = 301 * model.sheet.rows, 200 * model.sheet.columns
    large = Window(range(row - 40, row + 50), range(column + 90, column + 170))
    small = Window(range(row - 7, row + 3), range(column + 121, column + 135))
    whole, part = model.variables(large), replace(model).variables(small)
    assert whole["active"].any() and whole["well_rate"].any()
    for name, values in part.items():
        assert np.array_equal(values, whole[name][..., *small.within(large)], equal_nan=True), name


def test_sheets_share_their_real_relief_and_nothing_that_is_drawn():
    model = RealGround("europe", 1e7, tile=64)
    rows, columns = range(200, 260), range(300, 360)
    one, other = (
        model.variables(Window(rows, range(columns.start + shift, columns.stop + shift)))["top"].ravel()
        for shift in (0, 2 * model.sheet.columns)
    )
    assert np.corrcoef(one, other)[0, 1] > 0.9 and (one != other).mean() > 0.99


def test_water_leaves_a_hollow_by_its_lowest_pass():
    heights = np.array([[9, 9, 9, 9, 9], [0, 6, 1, 4, 2], [9, 9, 9, 9, 9]], "f4")
    drainage = Drainage(heights, np.isin(heights, (0, 2)))
    assert drainage.sum_upstream(heights == 1)[1].tolist() == [0, 0, 1, 1, 1]
    assert drainage.sum_upstream(np.ones(15))[1, [0, 4]].sum() == 15
    assert drainage.least_upstream(heights)[1].tolist() == [0, 6, 1, 1, 1]


def test_rivers_keep_their_size_from_tile_to_tile():
    """The conductance of a river's bed grows with the root of its flow."""
    one_tile, tiles = (RealGround("europe", 1e5, tile=tile) for tile in (512, 64))
    whole, pieced = (it.variables(it.whole)["river_conductance"] for it in (one_tile, tiles))
    assert np.nanpercentile(pieced, [50, 99]) == pytest.approx(np.nanpercentile(whole, [50, 99]), rel=0.25)


def test_a_night_changes_only_its_stresses():
    first, later = (it.variables(it.whole) for it in (RealGround("india", 2e4), RealGround("india", 2e4, 1, 1, 5)))
    changed = {name for name in first if not np.array_equal(first[name], later[name], equal_nan=True)}
    assert {"recharge", "river_stage", "well_rate"} <= changed <= {*STRESSES, "well_rate"}


def test_a_store_with_linked_chunks_holds_the_model(tmp_path):
    model = RealGround("europe", 1.2e5, period=2, tile=24)
    written, variables = store.write(model, tmp_path / "m.zarr"), model.variables(model.whole)
    stored = xr.open_zarr(tmp_path / "m.zarr", consolidated=False, chunks=None)
    assert model.original(model.tiles(model.whole)[-1]) != model.tiles(model.whole)[-1]
    assert written.active_cells == variables["active"].sum()
    assert np.array_equal(stored.well_rate, variables["well_rate"][variables["well_rate"] != 0])
    for name in ("top", "river_stage"):
        assert np.array_equal(stored[name], variables[name], equal_nan=True)


@pytest.mark.parametrize("region", RECIPES)
@pytest.mark.parametrize("confined", [False, True])
def test_solved_heads_balance_and_forged_ones_do_not(tmp_path, region, confined):
    model = RealGround(region, 2e4, confined=confined, tile=64)
    store.write(model, tmp_path / "m.zarr")
    job = freewheel("solve", tmp_path / "m.zarr", "--out", tmp_path / "heads.npy", "--json").lines[-1]
    heads = np.load(tmp_path / "heads.npy").reshape(model.shape)
    residual = balance.relative_residual(model, heads)
    assert job["certified"] and residual <= 1e-8

    windows = [overlap(square, model.whole) for square in squares(model.whole, 70)]
    held = [model.around(window) for window in windows]
    parts = [balance.squared_norms(model, heads[it.within(model.whole)], own, it) for own, it in zip(windows, held)]
    assert np.sqrt(np.divide(*np.sum(parts, axis=0))) == pytest.approx(residual, rel=1e-9, abs=0)

    assert balance.relative_residual(replace(model, night=1), heads) > 1e-3
    variables = model.variables(model.whole)
    row, column = np.unravel_index(variables["well_rate"].argmin(), model.shape[:2])
    for error in (0.1, np.nan):
        forged = heads.copy()
        forged[row, column, -1] += error
        assert not balance.relative_residual(model, forged) <= 1e-8


@pytest.mark.parametrize(
    ("region", "confined", "daily", "count"), [("europe", True, True, 33), ("india", False, False, 3)]
)
def test_time_steps_balance_with_their_own_month_and_past_alone(tmp_path, region, confined, daily, count):
    steps = Steps(model := RealGround(region, 2e4, confined=confined), count, daily)
    store.write(model, tmp_path / "steady.zarr")
    freewheel("solve", tmp_path / "steady.zarr", "--out", tmp_path / "start.npy")
    steps.write(tmp_path / "m.zarr", np.load(tmp_path / "start.npy"))
    freewheel("simulate", tmp_path / "m.zarr", "--here", "--no-budget", "--out", tmp_path / "heads")
    heads = [np.load(tmp_path / f"heads/{step}.npy") for step in range(count)]
    assert steps.relative_residual(0, heads[0], np.load(tmp_path / "start.npy")) <= 1e-8
    assert steps.relative_residual(count - 1, heads[-1], heads[-2]) <= 1e-8
    assert steps.relative_residual(count - 1, heads[-1], heads[-3]) > 1e-3
    assert steps.relative_residual(0, heads[-1], heads[-2]) > 1e-3


def test_the_check_of_statistics_finds_a_step_that_was_dropped_or_counted_twice(tmp_path):
    steps = Steps(model := RealGround("europe", 2e4, confined=True), 40)
    store.write(model, tmp_path / "steady.zarr")
    freewheel("solve", tmp_path / "steady.zarr", "--out", tmp_path / "start.npy")
    steps.write(tmp_path / "m.zarr", start := np.load(tmp_path / "start.npy"))
    freewheel("simulate", tmp_path / "m.zarr", "--here", "--no-budget", "--out", tmp_path / "heads.zarr")
    heads = xr.open_zarr(tmp_path / "heads.zarr", consolidated=False)["head"].load()
    top = xr.open_zarr(tmp_path / "m.zarr", consolidated=False)["top"].load()

    def statistics(places):
        head = heads.isel(time=places)
        found = {"head": head.isel(time=-1, drop=True)}
        lateness = xr.DataArray(np.arange(len(places)) - (len(places) - 1) / 2, dims="time")
        for name, it in ("head", head), ("depth", top - head.isel(layer=0).fillna(head.isel(layer=1, drop=True))):
            found |= {f"{name}_{statistic}": getattr(it, statistic)("time") for statistic in ("mean", "min", "max")}
            found[f"{name}_trend"] = ((it - it.mean("time")) * lateness).sum("time") / (lateness**2).sum()
        return xr.Dataset({name: it.variable for name, it in found.items()})

    def checked(places):
        return interval.check(steps, start, statistics(places), statistics(places[:-1]))

    right = checked(every := list(range(40)))
    assert max(right["residual_of_means"], right["residual_of_trends"]) <= 1e-8
    assert right["share_of_cells_with_equations"] > 0.5 and right["wrong_extremes_and_depths"] == 0
    for wrong in checked(every[:20] + every[21:]), checked(every[:21] + every[20:]):
        assert min(wrong["residual_of_means"], wrong["residual_of_trends"]) > 1e-6
    assert interval.check(steps, start, statistics(every), statistics(every[:9]))["wrong_extremes_and_depths"] > 0


@pytest.mark.parametrize(
    ("rows", "columns"), [(range(15_872, 16_064), range(32_128, 32_384)), (range(31_984, 32_240), range(1552, 1744))]
)
def test_a_place_that_held_up_a_billion_cells_is_certified_in_two_blocks(tmp_path, rows, columns):
    model = RealGround("europe", 1e9, seed=270110, period=2)
    variables = model.variables(Window(rows, columns))
    rates = variables.pop("well_rate")
    y, x = model.sheet.dy * (len(rows) - 0.5 - np.arange(len(rows))), model.sheet.dx * (0.5 + np.arange(len(columns)))
    arrays = {name: (("drain_system", "layer", "y", "x")[-it.ndim :], it) for name, it in variables.items()}
    down, along = np.nonzero(rates)
    xr.Dataset(arrays, {"layer": [0, 1], "y": y, "x": x}).assign(
        well_y=("well", y[down]),
        well_x=("well", x[along]),
        well_rate=("well", rates[down, along]),
        well_layer=1,
        convertible=True,
        upstream_weighting=True,
    ).to_zarr(tmp_path / "window.zarr", write_empty_chunks=True)
    job = freewheel("solve", tmp_path / "window.zarr", "--blocks", 2, "--time-limit", 120, "--json").json()
    assert (job["certified"], job["method"]) == (True, "nonlinear-tiers")


@pytest.mark.parametrize("region", RECIPES)
@pytest.mark.parametrize("confined", [False, True])
def test_modflow_is_given_the_same_equations(tmp_path, libmf6, region, confined):
    model = RealGround(region, 1e4, confined=confined)
    modflow.write(model, tmp_path, closure=1e-5)
    subprocess.run(["mf6"], cwd=tmp_path, check=True, capture_output=True)
    # Its wells fail along a smooth curve, and not a straight line.
    [heads] = modflow.saved_heads(model, tmp_path)
    assert balance.relative_residual(model, heads) < (1e-8 if confined else 1e-4)
