"""Cells whose level nothing holds stay at their initial heads, and a load says where they are."""

import re

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

import freewheel
from freewheel import layered, series
from support import freewheel as command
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
    assert [str(warning) for warning in recwarn] == []
    active[:, 15] = False
    with pytest.warns(RuntimeWarning, match=r"in 384 of the active .* one group, .* layer 1, y 1280.0, x 0.0"):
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
    lake = write(lake.assign(convertible=False), tmp_path / "lake.zarr", write_empty_chunks=False)
    for warning, call in [
        ("one group", lambda: connected.load("island", island)),
        ("one group", lambda: connected.solve(island)),
        ("one group", lambda: freewheel.solve(island)),
        ("one group", lambda: series.batch(island, {"one": {}}, observe=[{"unknown": 0}])),
        ("one group", lambda: layered.simulate(days, connected)),
        ("one group", lambda: connected._run("simulate", days, name="detached", detach=True)),
    ]:
        with pytest.warns(RuntimeWarning, match=warning) as heard:
            call()
        assert [it.filename for it in heard if warning in str(it.message)] == [__file__]
    for call in lambda: connected.load("lake", lake), lambda: freewheel.solve(lake):
        with pytest.raises(freewheel.BadInput, match="convertible lacks its chunk"):
            call()


def with_islands(convertible):
    """Beyond the mainland lie an island at rest, one whose two wells balance, and one of a single cell."""
    active = np.ones((2, 24, 24), bool)
    active[:, 10], active[:, 11:, 12], active[:, 22:, 22:], active[0, 23, 23] = False, False, False, True
    model = still(active).assign(top=30.0, convertible=convertible)
    model["initial_head"] = xr.where(model.x < 600, 20.0, 14.0)
    wells = dict(well_y=("well", [960.0, 1600]), well_x=("well", [700.0, 1000]), well_rate=("well", [1.0, -1]))
    return model.assign(well_layer=2, **wells)


def with_drains(convertible, sill):
    """One on each of the two larger islands."""
    model = with_islands(convertible)
    drains = xr.where((model.y == 1200) & model.x.isin([200, 800]) & (model.layer == 1), sill, np.nan)
    return model.assign(drain_elevation=drains, drain_conductance=40.0)


def islands_of(x):
    heads = x.reshape(24, 24, 2)
    return heads[11:, :12], heads[11:22, 13:], heads[23, 23, 0]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("convertible", [False, True], ids=["confined", "water table"])
@pytest.mark.parametrize("blocks", [1, 9])
def test_an_island_stays_at_its_initial_head_whatever_the_guess(connected, tmp_path, convertible, blocks):
    store, name = (
        write(with_islands(convertible), tmp_path / "m.zarr", encoding={"k": {}}),
        f"isles{convertible}{blocks}",
    )
    for _ in "loaded", "loaded again":
        connected.load(name, store, blocks=blocks)

    def solved(**options):
        return connected.fetch(connected.watch(connected.submit(name, **options)))

    for method in None, "tiers":
        west, east, lone = islands_of(solved(method=method))
        assert west == pytest.approx(20, abs=1e-3) and east == pytest.approx(14, abs=0.5) and lone == pytest.approx(14)
        west, guessed, _ = islands_of(solved(method=method, x0=np.full(24 * 24 * 2, 7.0)))
        assert west == pytest.approx(20, abs=1e-3) and guessed == pytest.approx(east, abs=1e-3)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_the_default_method_leaves_the_pond_in_a_dry_valley_at_its_initial_head(tmp_path):
    bottom = np.zeros((2, 24, 24)) + [[[0.0]], [[-5.0]]]
    bottom[:, 12:] += 6 * abs(np.arange(24) - 10)
    store = on_a_slope(tmp_path, 0.0, 1e-4, bottom=(CELL, bottom), drain_elevation=np.nan)
    heads = freewheel.solve(store, blocks=1, time_limit_s=30).x.reshape(24, 24, 2)
    assert heads[12:, 10] == pytest.approx(14, abs=1e-3)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("method", ["tiers", "plain", "krylov"])
def test_newtons_steps_leave_all_of_a_water_table_at_its_initial_head(tmp_path, method):
    store = on_a_slope(tmp_path, slope=0.0997, recharge=1e-4, drain_elevation=np.nan)
    assert pond_of(freewheel.solve(store, method=method, blocks=3).x) == pytest.approx(14, abs=1e-3)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("convertible", [False, True], ids=["confined", "water table"])
@pytest.mark.parametrize(("sill", "blocks"), [(60.0, 1), (60.0, 4), (12.0, 4)])
def test_an_island_under_a_drain_that_takes_nothing_stays_at_its_initial_head(tmp_path, convertible, sill, blocks):
    store = write(with_drains(convertible, sill), tmp_path / "m.zarr", encoding={"k": {}})
    for guess in None, np.full(24 * 24 * 2, 16.0):
        west, east, _ = islands_of(freewheel.solve(store, x0=guess, blocks=blocks).x)
        assert west == pytest.approx(min(20, sill), abs=0.05)
        assert east == pytest.approx(min(14, sill), abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("convertible", [False, True], ids=["confined", "water table"])
def test_it_rises_to_its_drain_when_an_edit_brings_it_water(connected, tmp_path, convertible):
    store = write(with_drains(convertible, 25.0), tmp_path / "m.zarr", encoding={"k": {}})
    model = connected.load(f"drained{convertible}", store, blocks=4)
    wet = {"wet": [{"row": 12, "column": 3, "layer": 1, "add": 4}]}
    west, east, _ = islands_of(series.scenarios(model, wet, cluster=connected, fetch=True)["wet"].x)
    assert west[4, 4, 0] == pytest.approx(25 + 4 / 40, abs=1e-3) and east == pytest.approx(14, abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("blocks", [1, 9])
@pytest.mark.parametrize("first", [2.0, 1.0], ids=["wet at first", "its wells grow"])
def test_an_island_whose_drain_is_idle_on_a_later_night_stays_at_its_initial_head(connected, tmp_path, first, blocks):
    def store(*rates):
        night = with_drains(False, 60.0).assign(well_rate=("well", list(rates)))
        return write(night, tmp_path / f"{rates[0]}.zarr", encoding={"k": {}})

    model, night = connected.load(f"idle{first}-{blocks}", store(first, -1.0), blocks=blocks), store(3.0, -3.0)
    for method in None, "tiers":
        job = connected.watch(connected.submit(model, stresses=night, method=method))
        west, east, _ = islands_of(connected.fetch(job))
        assert west == pytest.approx(20, abs=0.5) and east == pytest.approx(14, abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("method", ["nonlinear-tiers", "grid-tiers"])
def test_so_it_does_under_a_method_whose_coarse_cells_may_span_it_and_its_neighbours(tmp_path, method):
    store = write(with_drains(False, 60.0), tmp_path / "m.zarr", encoding={"k": {}})
    job = command("solve", store, "--method", method, "--blocks", 1, "--out", tmp_path / "x.npy", "--json").json()
    assert job["method"] == method and islands_of(np.load(tmp_path / "x.npy"))[1] == pytest.approx(14, abs=0.5)


def on_a_slope(folder, slope, recharge, rain=0.0, layers=2, **changes):
    """A drained island that is mostly dry if it slopes, and a mainland. `rain` is all that the island gets."""
    active = np.ones((layers, 24, 24), bool)
    active[:, 11], active[:, 12:, 20:] = False, False
    model = still(active).assign(top=200.0, convertible=True, upstream_weighting=True, initial_head=14.0)
    model["bottom"] = model.bottom + xr.where(model.y > 900, slope * model.x, 0.0)
    model["recharge"] = xr.where(model.y < 800, recharge, xr.where(model.y > 900, rain / (240 * 80 * 50), 0.0))
    drains = xr.where((model.y == 1200) & (model.x == 0), 60.0, np.nan)
    model = model.assign(drain_elevation=drains, drain_conductance=40.0)
    return write(model.assign(changes), folder / "m.zarr", encoding={"k": {}})


def pond_of(x):
    return x.reshape(24, 24, 2)[12:, :3]


@pytest.mark.parametrize(("slope", "blocks"), [(0.0, 1), (0.0, 3), (0.0997, 1), (0.0997, 3)])
def test_but_one_at_rest_does_not_cost_the_mainland_its_method(tmp_path, slope, blocks):
    """Some aquifers are solved by no other."""
    store = on_a_slope(tmp_path, slope, recharge=1e-4)
    options = "--method", "nonlinear-tiers", "--blocks", blocks, "--out", tmp_path / "x.npy", "--json"
    assert command("solve", store, *options).json()["method"] == "nonlinear-tiers"
    assert np.load(tmp_path / "x.npy").reshape(24, 24, 2)[12:, :3] == pytest.approx(14)


def level_after_a_guess(folder, guess, slope=0.0997, method=None, **changes):
    store, x0 = on_a_slope(folder, slope, recharge=1e-4, **changes), np.full((24, 24, 2), 25.0)
    x0[12:] = guess
    return pond_of(freewheel.solve(store, x0=x0.ravel(), method=method, blocks=3, time_limit_s=20).x)


def test_one_is_at_rest_too_if_the_guess_has_even_its_dry_cells_at_its_level(tmp_path):
    assert level_after_a_guess(tmp_path, 14.0) == pytest.approx(14)


@pytest.mark.parametrize(("guess", "method"), [(10.0, None), (13.0, None), (14.01, "plain"), (13.0, "krylov")])
def test_one_that_is_partly_dry_does_not_follow_another_guess(tmp_path, guess, method):
    assert level_after_a_guess(tmp_path, guess, method=method) == pytest.approx(14, abs=1e-3)


def test_nor_does_it_if_its_wells_balance(tmp_path):
    wells = dict(well_y=("well", [1040.0, 1680]), well_x=0.0, well_rate=("well", [1.0, -1]), well_layer=2)
    assert level_after_a_guess(tmp_path, 13.0, **wells) == pytest.approx(14, abs=0.5)


def test_rain_runs_down_its_dry_slope_to_a_well_that_stays_at_its_initial_head(tmp_path):
    well = dict(well_y=("well", [1040.0]), well_x=0.0, well_rate=-0.1, well_layer=1)
    store = on_a_slope(tmp_path, 0.025, 1e-4, rain=0.1, layers=1, upstream_weighting=False, **well)
    heads = freewheel.solve(store, method="tiers", blocks=3).x.reshape(24, 24)
    assert heads[13, 0] == pytest.approx(14, abs=1e-3) and (heads[12:, :20] > 0.025 * 50 * np.arange(20)).all()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_well_may_feed_another_across_a_ridge_that_is_dry_at_the_initial_head(tmp_path):
    wells = dict(well_y=("well", [1040.0, 1040]), well_x=("well", [0.0, 950]), well_rate=("well", [0.1, -0.1]))
    bottom = np.zeros((2, 24, 24)) + [[[0.0]], [[-5.0]]]
    bottom[:, 12:] += np.maximum(22 - 2.2 * abs(np.arange(24) - 10), 0)
    store = on_a_slope(tmp_path, 0.0, 1e-4, bottom=(CELL, bottom), drain_elevation=np.nan, well_layer=2, **wells)
    assert pond_of(freewheel.solve(store, method="tiers", blocks=1).x).min() > 17


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_guess_sets_no_level_under_the_standard_formulation_either(tmp_path):
    assert level_after_a_guess(tmp_path, 18.0, slope=0.12, upstream_weighting=False) == pytest.approx(14, abs=1e-3)


@pytest.mark.parametrize("blocks", [1, 3])
def test_one_that_is_partly_dry_is_certified_though_nothing_flows_anywhere(tmp_path, blocks):
    store = on_a_slope(tmp_path, slope=0.0997, recharge=0.0)
    assert pond_of(freewheel.solve(store, blocks=blocks, time_limit_s=20).x) == pytest.approx(14, abs=1e-3)


def test_the_trickle_from_its_dry_cells_counts_once_against_a_tolerance_that_is_named(tmp_path):
    """It comes to 1.0e-10, and rounding to less. `verify` holds a stored result to the same test."""
    store = on_a_slope(tmp_path, slope=0.0997, recharge=0.0)
    assert pond_of(freewheel.solve(store, blocks=3, rtol=0, atol=2e-10).x) == pytest.approx(14, abs=1e-3)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_an_island_is_at_its_initial_head_whatever_becomes_of_the_guess(tmp_path):
    model = with_islands(True).assign(top=200.0)
    model["bottom"] = model.bottom + xr.where((model.y > 500) & (model.y < 800), (model.y - 400) / 3, 0.0)
    for name, it in ("hilly", model), ("flat", with_islands(True)):
        store = write(it, tmp_path / f"{name}.zarr", encoding={"k": {}})
        west, east, _ = islands_of(freewheel.solve(store, x0=np.full(24 * 24 * 2, 25.0), blocks=1, time_limit_s=60).x)
        assert west == pytest.approx(20, abs=1e-3) and east[9, 7, 1] == pytest.approx(14, abs=1e-3)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("seep", [0.0, 1e-3], ids=["at rest", "barely stirred"])
def test_nor_does_rounding_carry_it_off_in_the_last_resort(tmp_path, seep):
    model = with_drains(False, 60.0)
    rain = seep / (80 * 50) * (model.y == 1040) * (1.0 * (model.x == 100) - 1.0 * (model.x == 150))
    store = write(model.assign(recharge=rain), tmp_path / "m.zarr", encoding={"k": {}})
    west, east, _ = islands_of(freewheel.solve(store, method="gauss-seidel", blocks=4, rtol=1e-3).x)
    assert west == pytest.approx(20, abs=0.1) and east == pytest.approx(14, abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_it_stays_there_after_an_edit_that_balances_it_and_lifts_another(connected, tmp_path):
    wet = with_drains(False, 60.0).assign(well_rate=("well", [2.0, -1]))
    model = connected.load("seesaw", write(wet, tmp_path / "m.zarr", encoding={"k": {}}), blocks=9)
    edits = [{"row": 20, "column": 20, "layer": 1, "add": -1}, {"row": 12, "column": 3, "layer": 1, "add": 4}]
    west, east, _ = islands_of(connected.fetch(connected.watch(connected.submit(model, edits=edits))))
    assert west[4, 4, 0] == pytest.approx(60 + 4 / 40, abs=1e-3) and east == pytest.approx(14, abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("send", [False, True])
def test_so_does_one_that_stores_no_water_in_a_simulation(connected, tmp_path, send):
    days = with_islands(False).assign(specific_storage=0.0).assign_coords(time=[1.0, 2.0])
    last = connected._run(
        "simulate", write(days, tmp_path / "m.zarr", encoding={"k": {}}), name=f"days{send}", send=send
    )
    west, east, _ = islands_of(connected.fetch(last["id"]))
    assert west == pytest.approx(20, abs=1e-3) and east == pytest.approx(14, abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_pin_takes_no_water_and_gives_way_to_a_lake(connected, tmp_path):
    model = connected.load("pinned", write(with_islands(False), tmp_path / "m.zarr", encoding={"k": {}}), blocks=4)
    cell = {"row": 12, "column": 3, "layer": 1}
    with pytest.raises(freewheel.NotCertified, match="inconsistent"):
        series.scenarios(model, {"well": [cell | {"add": 1}]}, cluster=connected)
    edits = {"lake": [cell | {"add_diagonal": 2}, cell | {"add": 6}]}
    outcomes = series.scenarios(model, edits, cluster=connected, fetch=True)
    west, east, _ = islands_of(outcomes["lake"].x)
    assert west == pytest.approx(3, abs=1e-3) and east == pytest.approx(14, abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("blocks", [1, 4])
def test_the_last_resort_leaves_an_island_at_its_initial_head_too(tmp_path, blocks):
    store = write(with_islands(False), tmp_path / "m.zarr", encoding={"k": {}})
    west, east, _ = islands_of(freewheel.solve(store, method="gauss-seidel", blocks=blocks).x)
    assert west == pytest.approx(20, abs=1e-3) and east == pytest.approx(14, abs=0.5)


def water_tables(folder, west=20.0, east=14.0, **options):
    model = with_islands(True)
    store = write(model.assign(initial_head=xr.where(model.x < 600, west, east)), folder / "m.zarr", encoding={"k": {}})
    return islands_of(freewheel.solve(store, **options).x)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(("blocks", "level"), [(1, 14.0), (4, -2.0)])
def test_so_it_does_one_with_a_water_table(tmp_path, blocks, level):
    west, east, _ = water_tables(tmp_path, east=level, method="gauss-seidel", blocks=blocks)
    assert west == pytest.approx(20, abs=0.02) and east == pytest.approx(level, abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("convertible", [False, True], ids=["confined", "water table"])
def test_it_keeps_the_levels_of_many_small_islands_across_blocks(tmp_path, convertible):
    random = np.random.default_rng(23)
    active = np.broadcast_to(random.random((20, 20)) < 0.45, (2, 20, 20)).copy()
    active[:, 0], active[:, 1] = True, False
    labels, count = ndimage.label(active)
    levels = random.uniform(2, 28, count + 1)[labels]
    groups = [np.argwhere(labels[1] == label) for label in range(2, count + 1)]
    rows, columns = np.concatenate([cells[[0, -1]] for cells in groups if len(cells) > 1]).T
    wells = dict(well_y=80.0 * rows, well_x=50.0 * columns, well_rate=np.resize([0.3, -0.3], rows.size))
    model = still(active).assign(top=30.0, convertible=convertible, initial_head=(CELL, levels), well_layer=2)
    model = model.assign({name: ("well", values) for name, values in wells.items()})
    found = freewheel.solve(write(model, tmp_path / "m.zarr", encoding={"k": {}}), method="gauss-seidel", blocks=4).x
    assert found.reshape(20, 20, 2).transpose(2, 0, 1)[labels > 1] == pytest.approx(levels[labels > 1], abs=0.5)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_it_leaves_an_island_dry_that_begins_so(tmp_path):
    west, _, _ = water_tables(tmp_path, west=-50.0, method="gauss-seidel", blocks=1)
    assert west == pytest.approx(-5, abs=0.1)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_an_island_that_is_too_low_to_feed_its_well_stands_just_high_enough(tmp_path):
    _, east, _ = water_tables(tmp_path, east=-4.999, method="gauss-seidel", blocks=1)
    assert east[9, 7, 1] == pytest.approx(-5 + 5e-3, abs=1e-5) and east.max() < 0


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_it_lets_an_island_that_a_later_night_overdraws_run_dry_and_holds_the_other(connected, tmp_path):
    first = with_islands(True).assign(upstream_weighting=True)
    model = connected.load("nights", write(first, tmp_path / "1.zarr", encoding={"k": {}}), blocks=1)
    second = write(first.assign(well_rate=("well", [1.0, -2])), tmp_path / "2.zarr", encoding={"k": {}})
    for stresses, level in (second, -5), (None, 14):
        job = connected.watch(connected.submit(model, stresses=stresses, method="gauss-seidel"))
        west, east, _ = islands_of(connected.fetch(job))
        assert west == pytest.approx(20, abs=0.05) and east[9, 7, 1] == pytest.approx(level, abs=0.5)


def rained_on(folder, wall, recharge, conductance, seed):
    """A water table with a drain in every top cell, and a corner that is cut off so many cells from the edges."""
    active = np.ones((2, 100, 100), bool)
    active[:, -wall, -wall:] = active[:, -wall:, -wall] = False
    k = np.random.default_rng(seed).lognormal(1, 1, active.shape)
    model = still(active).assign(top=60.0, convertible=True, k=(CELL, k), recharge=recharge)
    model = model.assign(drain_elevation=("layer", [40.0, np.nan]), drain_conductance=conductance)
    return write(model, folder / "m.zarr", encoding={"k": {}})


def test_a_small_island_that_rain_lifts_to_its_drains_is_soon_certified(tmp_path):
    store = rained_on(tmp_path, wall=6, recharge=1e-5, conductance=5.0, seed=0)
    job = command("solve", store, "--blocks", 4, "--time-limit", 40, "--out", tmp_path / "x.npy", "--json").json()
    assert job["method"] == "nonlinear-tiers" and job["sweeps"] < 500
    heads = np.load(tmp_path / "x.npy").reshape(100, 100, 2)
    assert heads[-5:, -5:] == pytest.approx(40 + 1e-5 * 80 * 50 / 5, abs=1e-3)


def test_so_is_a_larger_one_with_strong_drains_that_is_closely_watched(tmp_path):
    store = rained_on(tmp_path, wall=25, recharge=1e-4, conductance=50.0, seed=2)
    outcome = command("solve", store, "--blocks", 2, "--status-share", 0.5, "--time-limit", 15, "--json")
    assert outcome.json()["certified"]


def test_an_overdrawn_island_on_a_dry_slope_is_certified_by_the_tiers(tmp_path):
    hills = ndimage.gaussian_filter(np.random.default_rng(1023).normal(size=(24, 24)), 6)
    hills -= hills[12:, :20].min()
    bottom, active = np.clip(25 * hills / hills[12:, :20].max(), 0, 130), np.ones((24, 24), bool)
    bottom[:11], active[11], active[12:, 20:] = 0, False, False
    model = xr.Dataset({"top": 200.0, "k": 2.0}, {"layer": [1], "y": 80.0 * np.arange(24), "x": 50.0 * np.arange(24)})
    model = model.assign(bottom=(("layer", "y", "x"), bottom[None]), active=(("y", "x"), active), initial_head=14.0)
    model = model.assign(convertible=True, upstream_weighting=True, recharge=xr.where(model.y < 800, 1e-4, 0.0))
    model = model.assign(general_head=xr.where(model.y == 0, 25.0, np.nan), general_head_conductance=40.0)
    drain = xr.where((model.y == 1200) & (model.x == 0), 150.0, np.nan)
    model = model.assign(drain_elevation=drain, drain_conductance=40.0, well_layer=1, well_rate=("well", [3.0, -6.0]))
    model = model.assign(well_x=("well", [250.0, 150.0]), well_y=("well", [1280.0, 1520.0]))
    model.to_zarr(store := tmp_path / "slope.zarr", write_empty_chunks=True)
    heads = freewheel.solve(store, blocks=1, method="tiers", time_limit_s=60).x.reshape(24, 24)
    # The well takes half of what it asks, and so stands halfway up the lowest thousandth of its cell.
    assert heads[19, 3] == pytest.approx(bottom[19, 3] + (200 - bottom[19, 3]) / 2000, abs=1e-5)
