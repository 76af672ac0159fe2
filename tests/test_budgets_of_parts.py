"""Cliffs, ledges and idle drains excuse no part's budget, and condemn none that can close."""

import pytest

import freewheel
from freewheel import NotCertified
from small_aquifers import (
    ISLAND,
    SIDE,
    STIFF,
    WIDE_AND_THIN,
    Frame,
    island,
    plain,
    pocket,
    under_a_ledge,
    weakly_held,
    wells,
    where,
    with_a_brook,
    with_a_crag,
)
from test_invariance import LIMIT, heads
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.mark.parametrize("blocks", [1, 9])
@pytest.mark.parametrize("rate, tolerance", [(2.000001, {}), (2.05, {"atol": 0.1})])
def test_a_cliff_gives_an_overdrawn_island_no_water(tmp_path, rate, tolerance, blocks):
    model = with_a_crag(with_a_brook(island()))
    assert heads(wells(model, (5, 18, 2, -1.9)), tmp_path, blocks=blocks)[20, 20, 0] == pytest.approx(4.1, abs=1e-3)
    with pytest.raises(NotCertified, match="singular and inconsistent.* more water than can reach it"):
        heads(wells(model, (5, 18, 2, -rate)), tmp_path, blocks=blocks, **tolerance)


@pytest.mark.parametrize("blocks", [1, 4, 9])
@pytest.mark.parametrize("upstream", [False, True])
@pytest.mark.parametrize("rates", [[2e-8], [0.7e-8, 0.7e-8]])
def test_pockets_get_no_more_than_their_ledge_can_spare(tmp_path, rates, upstream, blocks):
    with pytest.raises(NotCertified, match="is cut off by dry cells"):
        heads(under_a_ledge(1e-8, *rates, upstream=upstream), tmp_path, blocks=blocks)


@pytest.mark.parametrize("attempt", range(8))
def test_a_pocket_that_faint_rain_can_feed_is_not_called_hopeless(tmp_path, attempt):
    """The false verdict came in the first sweeps."""
    store = write(Frame(1500.0).of(under_a_ledge(1.2e-8, 1e-8).assign(STIFF)), tmp_path / "m.zarr")
    try:
        assert freewheel.solve(store, blocks=9, time_limit_s=3).x.reshape(SIDE, SIDE, 2)[8, 12, 0] > 1505
    except NotCertified as refusal:
        assert "time limit" in str(refusal) and "no solution" not in str(refusal)


@pytest.mark.parametrize("datum, guess", [(1500.0, 3), (1500.0, -4), (0.0, 3)])
@pytest.mark.parametrize("rain, blocks", [(0, 1), (0, 4), (0.03, 1)])
def test_a_pond_behind_a_ridge_closes_its_own_budget(tmp_path, rain, datum, guess, blocks):
    """Any rain falls on the ridge's near side, and runs down to the pond."""
    model = weakly_held(plain(convertible=True, **WIDE_AND_THIN))
    ridge = where(model, 200.0, columns=12, otherwise=0) + where(model, 300.0, columns=11, otherwise=0)
    recharge = where(model, 2e-6, columns=slice(11), otherwise=0) + where(model, rain / 5000**2, 9, 12, otherwise=0)
    model = wells(
        model.assign(top=model.top + ridge, bottom=model.bottom + ridge, recharge=recharge), (5, 18, 2, -0.02)
    )
    found = heads(model, tmp_path, Frame(datum), blocks=blocks, x0=[datum + guess] * (2 * SIDE**2))
    assert found[20, 20, 0] == pytest.approx((rain - 0.02) / 0.01, abs=3e-3)


def test_faint_rain_wets_a_dry_ledge(tmp_path):
    """The film is 1e-10 m deep. Timing decides whether trimming would round it away, as it did in one job in five."""
    store = write(Frame(1500.0).of(under_a_ledge(1.2e-8, 1e-8).assign(STIFF)), tmp_path / "m.zarr")
    for _ in range(100):
        assert freewheel.solve(store, blocks=9, time_limit_s=30).x.reshape(SIDE, SIDE, 2)[8, 12, 0] > 1505


def with_idle_drains(model):
    """They are at 2 m, and all the island's heads are 0."""
    return weakly_held(model).assign(drain_elevation=where(model, 2.0, *ISLAND, 0), drain_conductance=1e3)


@pytest.mark.parametrize("method", ["tiers", "nonlinear-tiers"])
@pytest.mark.parametrize("blocks", [1, 4])
def test_drains_at_their_brink_do_not_hold_a_level_up(tmp_path, blocks, method):
    model = with_idle_drains(island(convertible=True))
    guess = heads(model, tmp_path)
    guess[ISLAND] = 2
    found = heads(model, tmp_path, method=method, blocks=blocks, rtol=1e-3, x0=guess.ravel())
    assert found[20, 20, 0] == pytest.approx(0, abs=2e-3)


def test_tiers_brings_wide_thin_cells_down_from_their_drains(tmp_path):
    model = with_idle_drains(island(convertible=True, **WIDE_AND_THIN))
    store = write(Frame(1500.0).of(model.assign(recharge=model.recharge / 100)), tmp_path / "m.zarr")
    found = freewheel.solve(store, method="tiers", time_limit_s=300).x.reshape(SIDE, SIDE, 2)
    assert found[20, 20, 0] == pytest.approx(1500, abs=2e-3)


@pytest.mark.parametrize("metre", [1.0, 100.0, 1000.0])
def test_a_high_mound_is_certified_in_any_unit(tmp_path, metre):
    model = plain(recharge=5e-5, **WIDE_AND_THIN)
    assert heads(model, tmp_path, Frame(metre=metre)).max() == pytest.approx(431.28, abs=1e-3)


def test_a_pocket_whose_faint_rain_exceeds_its_well_runs_over(tmp_path):
    store = write(under_a_ledge(1.2e-8, 1e-8), tmp_path / "m.zarr")
    for guess in -8.0, 2.0, 15.0:
        found = freewheel.solve(store, blocks=1, x0=[guess] * (2 * SIDE**2), time_limit_s=30).x
        assert found.reshape(SIDE, SIDE, 2)[10, 10, 0] == pytest.approx(10, abs=1e-3)


@pytest.mark.parametrize("source", ["a ledge", "a well"])
@pytest.mark.parametrize("given, level", [(1e-8, -5), (1.2e-8, 10)])
def test_faint_flows_leave_a_pocket_at_its_initial_head_only_if_they_cancel(tmp_path, source, given, level):
    between_wells = wells(pocket(confined=True, upstream=False), (10, 10, 1, -1e-8), (10, 14, 1, given))
    store = write(under_a_ledge(given, 1e-8) if source == "a ledge" else between_wells, tmp_path / "m.zarr")
    for guess in -8.0, 2.0, 15.0:
        found = freewheel.solve(store, blocks=1, x0=[guess] * (2 * SIDE**2), time_limit_s=LIMIT).x
        assert found.reshape(SIDE, SIDE, 2)[10, 10, 0] == pytest.approx(level, abs=1e-3)


def test_under_upstream_weighting_a_faint_surplus_fills_a_pocket_as_a_strong_one_does(tmp_path):
    def level(part):
        store = write(under_a_ledge(1.2 * part, part, upstream=True), tmp_path / f"{part}.zarr")
        return freewheel.solve(store, blocks=1, time_limit_s=LIMIT).x.reshape(SIDE, SIDE, 2)[10, 10, 0]

    assert level(1e-8) == pytest.approx(level(1e-3), abs=1e-2)


@pytest.mark.parametrize("holder, level", [("a fixed head", -2.4), ("a dry cell's general head", -2.0)])
@pytest.mark.parametrize("blocks", [1, 4])
def test_a_pond_closes_its_budget_whatever_holds_it(tmp_path, blocks, holder, level):
    model = plain(width=1000.0, convertible=True, k=50.0, **STIFF)
    ridge, column = where(model, 200.0, columns=12, otherwise=0), where(model, 1, 20, 20, otherwise=0) > 0
    rain, cell = where(model, 1e-3, columns=slice(12), otherwise=0), column & (model.layer == 1)
    model = model.assign(top=model.top + ridge, bottom=model.bottom + ridge, recharge=rain)
    if holder == "a fixed head":
        model = model.assign(fixed_head=where(model, 0.0, 20, 20, slice(None)), k=model.k.where(~column, 0.001 / 480))
    else:
        model = weakly_held(model).assign(bottom=model.bottom.where(~cell, 8.0))
        model["general_head_conductance"] = model.general_head_conductance.where(~cell, 0.001)
    store = write(Frame(1500.0).of(wells(model, (5, 18, 2, -0.002))), tmp_path / "m.zarr")
    guess = freewheel.solve(store, time_limit_s=LIMIT).x.reshape(SIDE, SIDE, 2).copy()
    guess[:, 13:] += 6
    found = freewheel.solve(store, blocks=blocks, x0=guess.ravel(), time_limit_s=LIMIT).x
    assert found.reshape(SIDE, SIDE, 2)[5, 18, 1] == pytest.approx(1500 + level, abs=5e-3)


def test_a_pond_that_only_roots_hold_closes_its_budget(tmp_path):
    model = plain(width=1000.0, convertible=True, k=50.0, **STIFF)
    ridge, rain = where(model, 200.0, columns=12, otherwise=0), where(model, 1e-3, columns=slice(12), otherwise=0)
    model = model.assign(top=model.top + ridge, bottom=model.bottom + ridge, recharge=rain)
    model = model.assign(evapotranspiration_surface=8.0, evapotranspiration_depth=10.0)
    model["evapotranspiration_rate"] = where(model, 1e-8, 20, 20)
    store = write(Frame(1500.0).of(wells(model, (5, 18, 2, 0.002))), tmp_path / "m.zarr")
    guess = freewheel.solve(store, time_limit_s=LIMIT).x.reshape(SIDE, SIDE, 2).copy()
    guess[:, 13:] = 1506
    for blocks in 1, 4:
        found = freewheel.solve(store, blocks=blocks, x0=guess.ravel(), time_limit_s=LIMIT).x
        assert found.reshape(SIDE, SIDE, 2)[20, 20, 0] == pytest.approx(1500, abs=5e-3)


@pytest.mark.parametrize("holder", ["roots", "a river", "a drain"])
def test_a_wet_neighbour_does_not_excuse_a_weakly_held_pond(tmp_path, holder):
    """Each takes the well's 0.002 a day at -2 m."""
    model = plain(width=1000.0, convertible=True, k=50.0, general_head_conductance=1e5)
    ridge, rain = where(model, 200.0, columns=12, otherwise=0), where(model, 1e-3, columns=slice(12), otherwise=0)
    model = model.assign(top=model.top + ridge, bottom=model.bottom + ridge, recharge=rain)
    rate, stage = where(model, 4e-9, 20, 20), where(model, -4.0, 20, 20, 0)
    terms = {
        "roots": dict(evapotranspiration_rate=rate, evapotranspiration_surface=2.0, evapotranspiration_depth=8.0),
        "a river": dict(river_stage=stage, river_bottom=stage - 0.5, river_conductance=1e-3),
        "a drain": dict(drain_elevation=stage, drain_conductance=1e-3),
    }
    store = write(Frame(1500.0).of(wells(model.assign(terms[holder]), (5, 18, 2, 0.002))), tmp_path / "m.zarr")
    found = freewheel.solve(store, blocks=1, time_limit_s=5 * LIMIT).x
    assert found.reshape(SIDE, SIDE, 2)[5, 18, 1] == pytest.approx(1498, abs=5e-3)
