"""Water whose sources balance stands at its initial head, though the method has left it at a rim or an idle drain."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from open_bugs import Breach, promised
from small_aquifers import wells
from test_invariance import LIMIT
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def plateau(hollows, rows, columns, width, layers=1):
    """Flat rock at 25 m, with a lake along the west. Each hollow is a range of columns, and spans all but the outer rows."""
    floor, lake = np.full((rows, columns), 25.0), np.full(columns, np.nan)
    floor[:, :2], lake[0] = 0, 5
    for hollow in hollows:
        floor[1:-1, hollow] = 0
    bottom = np.array([(floor + 50) / 2, floor][-layers:])
    at = dict(layer=np.arange(layers) + 1, y=width * (np.arange(rows) + 0.5), x=width * (np.arange(columns) + 0.5))
    model = xr.Dataset({"bottom": (("layer", "y", "x"), bottom)}, at)
    lake = xr.DataArray(lake, dims="x").where(model.layer == layers)
    return model.assign(top=50.0, k=5.0, convertible=True, initial_head=10.0, fixed_head=lake)


def solved(model, folder, guess=None, time_limit_s=LIMIT):
    shape = [model.sizes[it] for it in ("y", "x", "layer")]
    x0 = guess and np.full(np.prod(shape), guess)
    result = freewheel.solve(write(model, folder / "m.zarr"), blocks=1, x0=x0, time_limit_s=time_limit_s)
    return result.x.reshape(shape)


@pytest.mark.parametrize("rate", [2.0**-7, 2.0**-5, 2.0**-3])
@pytest.mark.parametrize("guess", [None, 30.0])
def test_the_film_on_a_plateau_does_not_hold_a_hollow_at_its_rim(tmp_path, rate, guess):
    model = plateau([np.s_[3:6], np.s_[7:10], np.s_[11:14]], 5, 15, 512.0, layers=2)
    model = model.assign(upstream_weighting=True, recharge=1e-4 * (model.x < 1024))
    model = wells(model, (3, 11, 2, -rate), (3, 13, 2, rate))
    assert solved(model, tmp_path, guess)[3, [4, 8, 11], 1] == pytest.approx(10, abs=1e-3)


@pytest.mark.parametrize("guess", [None, 5.0, 24.0])
def test_evapotranspiration_from_under_a_dry_cell_pumps_the_water_there(tmp_path, guess):
    model = plateau([np.s_[3:5]], 4, 6, 8.0, layers=2)
    trees, drain = ((model.y == model.y[1]) & (model.x == model.x[it]) for it in (3, 4))
    model = wells(model, (2, 4, 2, 1.0)).assign(
        evapotranspiration_rate=trees / 64,
        evapotranspiration_surface=5.5,
        evapotranspiration_depth=1.0,
        drain_elevation=xr.where(drain & (model.layer == 2), 19.5, np.nan),
        drain_conductance=1.0,
    )
    assert solved(model, tmp_path, guess)[1, 3, 0] == pytest.approx(10, abs=1e-3)


@pytest.mark.xfail(strict=False, raises=Breach, reason="N773: a hollow with a faint doublet runs to its time limit")
def test_a_hollow_with_a_faint_doublet_is_certified(tmp_path):
    model = wells(plateau([np.s_[3:5]], 4, 6, 8.0), (1, 3, 1, -0.01), (2, 4, 1, 0.01))
    with promised(freewheel.NotCertified):
        heads = solved(model, tmp_path, time_limit_s=3)
    assert heads[1, 3, 0] == pytest.approx(10, abs=1e-3)


def under_an_inflow(folder, inflow, taker, guess):
    """Two cells get all that a lake, or a river, can give them, and a well or roots take that. Returns the pumped cell's head."""
    columns = (50, 30, 31, 31), (30, 0, np.nan, 9), (30, 0, np.nan, 7)
    cells = np.array([[1, top, bottom, 100, 5, 5, 5, 1, fixed, initial] for top, bottom, fixed, initial in columns])
    tables = dict(faces=[[1, 2, 0, 10, 5, 5, 0]])
    if inflow == "river":
        rate, tables["rivers"] = 50, [[1, 21, 50, 20]]
    else:
        rate, tables["faces"] = 50, tables["faces"] + [[0, 1, 2, 100, 5, 5, 0]]
    tables |= dict(wells=[[2, -rate]]) if taker == "well" else dict(evapotranspiration=[[2, 2, rate / 100, 1]])
    tables = {name: np.array(it, float) for name, it in tables.items()}
    np.savez(folder / "aquifer.npz", cells=cells, formulation="perched" if inflow == "fall" else "standard", **tables)
    return freewheel.solve(folder, blocks=1, x0=np.full(3, guess), time_limit_s=LIMIT).x[2]


@pytest.mark.parametrize("taker", ["well", "roots"])
@pytest.mark.parametrize("inflow", ["fall", "river"])
def test_a_fall_from_a_fixed_head_holds_no_level(tmp_path, inflow, taker):
    levels = [under_an_inflow(tmp_path, inflow, taker, guess) for guess in (3.0, 14.0, 45.0)]
    assert levels == pytest.approx([7] * 3, abs=1e-3)


@pytest.mark.parametrize("rain", [1e-11, 1e-17])
def test_a_trace_of_rain_fills_a_hollow_to_its_brink(tmp_path, rain):
    floor = np.tile([0, 0, 0, 20, 0, 0, 0, 0, 30.0], (3, 1))
    at = dict(layer=[1, 2], y=10 * (np.arange(3) + 0.5), x=10 * (np.arange(9) + 0.5))
    model = xr.Dataset({"bottom": (("layer", "y", "x"), np.array([0 * floor + 35, floor]))}, at)
    shore, lake = model.x < 30, (model.x < 10) & (model.layer == 2)
    model = model.assign(top=50.0, convertible=True, upstream_weighting=True, initial_head=8.0)
    model = model.assign(k=xr.where(shore, 5000.0, 5.0), recharge=xr.where(shore, 10.0, rain))
    model = model.assign(fixed_head=xr.where(lake, 5.0, np.nan))
    levels = [solved(model, tmp_path / str(guess), guess)[1, 5, 1] for guess in (None, 36.0, 40.0, 10.0)]
    assert levels == pytest.approx([20] * 4, abs=2e-3)


@pytest.mark.parametrize("conductance", [1e-8, 1e-10, 1e-12, 1e-14, 1e-17])
def test_a_faint_general_head_sets_the_level_of_a_hollow(tmp_path, conductance):
    at = dict(layer=[1], y=10 * (np.arange(3) + 0.5), x=10 * (np.arange(8) + 0.5))
    model = xr.Dataset({"bottom": (("layer", "y", "x"), np.tile([0, 0, 0, 20, 0, 0, 0, 0.0], (1, 3, 1)))}, at)
    model = model.assign(top=50.0, k=5.0, convertible=True, upstream_weighting=True, initial_head=8.0)
    model = model.assign(recharge=xr.where(model.x < 30, 0.03, 0.0), fixed_head=xr.where(model.x < 10, 5.0, np.nan))
    general_head = xr.where((model.x == 55) & (model.y == 15) & (model.layer == 1), 13.0, np.nan)
    model = model.assign(general_head=general_head, general_head_conductance=conductance)
    levels = [solved(model, tmp_path / str(guess), guess)[1, 5, 0] for guess in (None, 6.0, 18.0)]
    assert levels == pytest.approx([13] * 3, abs=2e-3)


def two_hollows():
    """Returns a cell of the first too."""
    at = dict(layer=[1], y=10 * (np.arange(3) + 0.5), x=10 * (np.arange(13) + 0.5))
    floor = np.tile([0, 0, 0, 20, 0, 0, 0, 0, 30.0, 0, 0, 0, 0], (1, 3, 1))
    model = xr.Dataset({"bottom": (("layer", "y", "x"), floor)}, at)
    model = model.assign(top=50.0, k=5.0, convertible=True, upstream_weighting=True, initial_head=8.0)
    model = model.assign(recharge=xr.where(model.x < 30, 0.03, 0.0), fixed_head=xr.where(model.x < 10, 5.0, np.nan))
    return model, (model.x == 55) & (model.y == 15)


@pytest.mark.parametrize("conductance", [1e-14, 1e-17])
def test_so_it_does_beside_a_hollow_whose_wells_balance(tmp_path, conductance):
    model, cell = two_hollows()
    model = model.assign(general_head=xr.where(cell, 13.0, np.nan), general_head_conductance=conductance)
    model = wells(model, (1, 9, 1, -4.0), (1, 12, 1, 4.0))
    levels = [solved(model, tmp_path / str(guess), guess)[1, 5, 0] for guess in (None, 2.0, 18.0)]
    assert levels == pytest.approx([13] * 3, abs=2e-3)


def test_or_is_refused_there_if_it_is_too_faint_to_follow(tmp_path):
    model, cell = two_hollows()
    model = model.assign(general_head=xr.where(cell, 13.0, np.nan), general_head_conductance=1e-26)
    with pytest.raises(freewheel.NotCertified, match="faint"):
        solved(wells(model, (1, 9, 1, -4.0), (1, 12, 1, 4.0)), tmp_path)


@pytest.mark.parametrize("rain", [1e-12, 1e-14, 1e-16])
def test_faint_rain_stands_as_high_as_a_faint_drain_needs_to_take_it(tmp_path, rain):
    model, cell = two_hollows()
    model = model.assign(recharge=model.recharge + rain * ((model.x > 40) & (model.x < 80)))
    model = model.assign(drain_elevation=xr.where(cell, 12.0, np.nan), drain_conductance=600 * rain)
    levels = [solved(model, tmp_path / str(guess), guess)[1, 5, 0] for guess in (None, 2.0, 18.0)]
    assert levels == pytest.approx([14] * 3, abs=2e-3)


def hollow_under_roots(rain):
    at = dict(layer=[1], y=10 * (np.arange(3) + 0.5), x=10 * (np.arange(8) + 0.5))
    model = xr.Dataset({"bottom": (("layer", "y", "x"), np.tile([0, 0, 0, 20, 0, 0, 0, 0.0], (1, 3, 1)))}, at)
    model = model.assign(top=50.0, k=5.0, convertible=True, upstream_weighting=True, initial_head=8.0)
    model = model.assign(recharge=xr.where(model.x < 30, 0.03, rain * (model.x > 40)))
    model = model.assign(fixed_head=xr.where(model.x < 10, 5.0, np.nan))
    model = model.assign(evapotranspiration_rate=0.01 * (model.x > 40), evapotranspiration_surface=17.0)
    return model.assign(evapotranspiration_depth=2.0)


@pytest.mark.parametrize("rain", [1e-17, 1e-18, 1e-20])
def test_a_trace_of_rain_fills_a_hollow_to_the_roots_above_it(tmp_path, rain):
    levels = [solved(hollow_under_roots(rain), tmp_path / str(guess), guess)[1, 5, 0] for guess in (None, 6.0, 18.0)]
    assert levels == pytest.approx([15] * 3, abs=2e-3)


def test_rain_that_is_too_faint_to_follow_is_not_certified(tmp_path):
    with pytest.raises(freewheel.NotCertified, match="faint"):
        solved(hollow_under_roots(1e-40), tmp_path)


@pytest.mark.parametrize("more", [-1.5e-9, 0, 1.5e-9])
@pytest.mark.parametrize("floor", [[30, 0, 0], [30, 30, 0, 0, 0]])
def test_a_well_that_all_but_matches_what_falls_over_a_cliff_is_balanced(tmp_path, floor, more):
    """The last face is capped, whether or not the water under it is over its sill."""
    at = dict(layer=[1], y=[5.0], x=10 * (np.arange(len(floor)) + 0.5))
    model = xr.Dataset({"bottom": (("layer", "y", "x"), np.array([[floor]], float)), "dy": ("y", [10.0])}, at)
    model = model.assign(top=50.0, k=5.0, convertible=True, initial_head=3.0)
    model = model.assign(fixed_head=xr.where(model.x < 10, 31.0, np.nan))
    drained = model.assign(general_head=xr.where(model.x == model.x[-1], 0.5, np.nan), general_head_conductance=100.0)
    store = write(drained, tmp_path / "drained.zarr")
    rate = 100 * (freewheel.solve(store, blocks=1, rtol=1e-11, time_limit_s=LIMIT).x[-1] - 0.5)
    model = wells(model, (0, len(floor) - 1, 1, -rate * (1 + more)))
    levels = [solved(model, tmp_path / str(guess), guess)[0, -1, 0] for guess in (None, 0.04, 2.0, 40.0)]
    assert levels == pytest.approx([3] * 4, abs=1e-3)


def test_a_stale_film_on_the_slopes_of_a_bowl_is_no_spring(tmp_path):
    """Timing decides whether the method leaves one, as it did in 7 jobs of 10."""
    y, x = np.mgrid[:30, :34]
    floor = np.where(x < 2, 0, np.minimum(25, 0.15 * ((y - 15) ** 2 + (x - 19) ** 2)))
    model = plateau([], 30, 34, 10.0).assign(bottom=(("layer", "y", "x"), floor[None]), initial_head=9.0)
    model = model.assign(upstream_weighting=True, recharge=1e-3 * (model.x < 20))
    model = wells(model, (15, 19, 1, -4.0), (15, 29, 1, 4.0))
    assert [solved(model, tmp_path / str(it))[15, 19, 0] for it in range(6)] == pytest.approx([9] * 6, abs=1e-3)
