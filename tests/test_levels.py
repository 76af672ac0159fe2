"""Water that nothing holds stands at its initial head, or as near as it can: the rule of docs/free-levels.md."""

import numpy as np
import pytest
import xarray as xr

import freewheel
from free_water import cells_of, draw, save_tables, trial
from freewheel import layered, series
from lab.build import ROOT
from operated_cluster import OperatedCluster
from stored_cluster import SIZE, put_back
from support import freewheel as command
from test_islands import islands_of, still, with_drains, with_islands
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

RIDGE, HOLLOW = np.s_[11:14], np.s_[14:]


def bowl(layers=1, ridge=40.0, **changes):
    """No island at all: a pond with no rain, which a dry ridge parts from a lake at 25 m."""
    model = still(np.ones((layers, 24, 24), bool)).assign(top=60.0, convertible=True, initial_head=14.0)
    floor = xr.where((model.y > 800) & (model.y < 1100), ridge, 0.0)
    model = model.assign(bottom=floor + 5.0 * (layers - model.layer), recharge=xr.where(model.y < 800, 1e-4, 0.0))
    return model.assign(changes)


def doublet(rate=1.0):
    """Two wells in the hollow. The one that pumps is in row 20 and column 20."""
    places = dict(well_y=("well", [1280.0, 1600]), well_x=("well", [200.0, 1000]), well_layer=1)
    return places | dict(well_rate=("well", [rate, -rate]))


def stored(model, folder, name="m"):
    return write(model, folder / f"{name}.zarr", encoding={"k": {}})


def solved(store, **options):
    return freewheel.solve(store, time_limit_s=120, **options).x.reshape(24, 24, -1)


@pytest.mark.parametrize(
    ("layers", "blocks", "method", "guess"),
    [(1, 1, None, None), (1, 4, None, None), (3, 9, None, 30.0), (1, 36, "tiers", 7.0), (1, 1, "gauss-seidel", None)],
)
def test_a_hollow_that_no_water_reaches_stands_at_its_initial_head(tmp_path, layers, blocks, method, guess):
    x0 = guess and np.full(24 * 24 * layers, guess)
    heads = solved(stored(bowl(layers), tmp_path), blocks=blocks, method=method, x0=x0)
    assert (heads[HOLLOW] == 14).all() and (heads[RIDGE] == 40).all()


@pytest.mark.parametrize(
    ("change", "level"),
    [
        pytest.param(lambda it: it.assign(initial_head=50.0), 40, id="it would spill"),
        pytest.param(lambda it: it.drop_vars("initial_head"), 40, id="it has no initial head"),
        pytest.param(lambda it: it.assign(initial_head=-7.0), 0, id="it begins dry"),
        pytest.param(lambda it: it.assign(initial_head=30 - it.x / 100 - it.layer), 16.5, id="it begins uneven"),
        pytest.param(
            lambda it: it.assign(drain_elevation=xr.where(it.y == 1600, 9.0, np.nan), drain_conductance=5.0),
            9,
            id="it has a drain",
        ),
    ],
)
def test_or_as_near_as_it_can(tmp_path, change, level):
    assert (solved(stored(change(bowl(2)), tmp_path), blocks=4)[HOLLOW] == level).all()


def test_a_hollow_that_the_lake_reaches_is_level_with_it_but_not_if_the_ridge_is_just_as_high(tmp_path):
    for ridge, level in (24.0, 25), (25.0, 14):
        heads = solved(stored(bowl(ridge=ridge, recharge=0.0), tmp_path, ridge), blocks=4)
        assert heads[HOLLOW] == pytest.approx(level, abs=1e-6)


@pytest.mark.parametrize(("blocks", "guess"), [(1, None), (4, 30.0)])
def test_between_wells_that_balance_the_pumped_cell_stands_at_its_initial_head(tmp_path, blocks, guess):
    heads = solved(stored(bowl(**doublet()), tmp_path), blocks=blocks, x0=guess and np.full(24 * 24, guess))
    assert heads[20, 20] == pytest.approx(14, abs=1e-4) and heads[HOLLOW] == pytest.approx(14, abs=0.1)


@pytest.mark.parametrize("convertible", [False, True], ids=["confined", "water table"])
def test_such_water_stands_at_the_brink_of_a_drain_that_is_lower(tmp_path, convertible):
    heads = solved(stored(with_drains(convertible, 12.0), tmp_path), blocks=4, x0=np.full(24 * 24 * 2, 3.0))
    assert heads[15, 16, 0] == pytest.approx(12, abs=5e-4)


@pytest.mark.parametrize("convertible", [False, True], ids=["confined", "water table"])
def test_an_island_that_begins_uneven_stands_at_its_lowest_initial_head(tmp_path, convertible):
    model = with_islands(convertible)
    store = stored(model.assign(initial_head=28 - model.y / 160 + model.x / 100), tmp_path)
    for blocks in 1, 9:
        assert islands_of(solved(store, blocks=blocks))[0] == pytest.approx(16.5, abs=1e-6)


def test_a_hollow_is_back_at_its_initial_head_on_the_night_after_a_wet_one(connected, tmp_path):
    model = connected.load("bowl", stored(bowl(recharge=1e-4), tmp_path, "wet"), blocks=4)
    wet = connected.watch(connected.submit(model))
    dry = connected.watch(connected.submit(model, stresses=stored(bowl(), tmp_path, "dry"), x0=wet))
    assert connected.fetch(wet).reshape(24, 24)[HOLLOW].min() > 40
    assert (connected.fetch(dry).reshape(24, 24)[HOLLOW] == 14).all()


def test_an_edit_or_a_member_of_a_batch_fills_it_only_if_it_brings_it_water(connected, tmp_path):
    model = connected.load("edited-bowl", stored(bowl(), tmp_path), blocks=4)
    edits = {name: [{"row": row, "column": 3, "add": 5}] for name, row in (("within", 20), ("beside", 3))}
    outcomes = series.scenarios(model, edits, cluster=connected, fetch=True)
    assert outcomes["within"].x.reshape(24, 24)[HOLLOW].min() > 40
    assert (outcomes["beside"].x.reshape(24, 24)[HOLLOW] == 14).all()
    members = {name: {"edits": it} for name, it in edits.items()}
    found = series.batch(model, members, observe=[{"row": 20, "column": 9}], cluster=connected)["observed"]
    assert found.sel(member="within") > 40 and found.sel(member="beside") == 14


@pytest.mark.parametrize("route", ["here", "sent", "read by the workers"])
def test_a_hollow_that_stores_no_water_keeps_the_level_of_the_step_before(connected, tmp_path, route):
    """It rains there in the second step alone, and a drain is dug in the fourth and filled in the fifth."""
    model = bowl(specific_storage=0.0, drain_conductance=5.0).assign_coords(time=10.0 * np.arange(1, 6))
    model["specific_yield"] = xr.where(model.y < 800, 0.1, 0.0)
    model["recharge"] = xr.where(model.time == 20, 1e-4, model.recharge)
    model["drain_elevation"] = xr.where((model.time == 40) & (model.y == 1600), 22.0, np.nan)
    if route == "read by the workers":
        states = layered.simulate(stored(model, tmp_path, "bowls"), connected)
        heads = xr.concat([state.window() for state in states], "time")
    else:
        heads = layered.solve(model, cluster=connected if route == "sent" else None)["head"]
    levels = heads.isel(y=20, x=9, layer=0).values
    assert levels[1] > 40 and list(levels[[0, 2, 3, 4]]) == [14, 40, 22, 22]


def test_there_is_no_survey_where_it_rains_on_every_cell(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_LOG", "freewheel_protocol=debug")
    for name, model, surveys in ("wet", bowl(3, recharge=1e-4), False), ("dry", bowl(3), True):
        done = command("solve", stored(model, tmp_path, name), "--blocks", 4)
        assert done.status == 0 and ("surveying the levels" in done.stderr) == surveys


def test_islands_that_format_4_stored_keep_their_levels_and_its_hollows_are_not_certified(tmp_path):
    """It stored no initial heads but those of the pins."""
    np.save(guess := tmp_path / "guess.npy", np.full(24 * 24 * 2, 7.0))
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        put_back(cluster, ROOT / "tests/data/format-4-islands.zip")
        cluster.up().json()

        def heads(*submission):
            job = cluster.run("submit", *submission, "--wait").json()
            cluster.run("fetch", job["id"], "--out", tmp_path / "x.npy").json()
            return np.load(tmp_path / "x.npy")

        for name in "confined", "water-table", "drained":
            west, east, _ = islands_of(heads(name, "--x0", guess))
            assert west == pytest.approx(20, abs=1e-6) and east == pytest.approx(14, abs=0.1)
        assert "load it again" in cluster.run("submit", "hollow", "--wait").json(3)["message"]
        cluster.run("load", stored(bowl(), tmp_path, "anew"), "--blocks", 2).json()
        assert (heads("anew").reshape(24, 24)[HOLLOW] == 14).all()


@pytest.mark.parametrize("seed", [2, 11])
def test_every_guess_and_cut_gives_a_random_aquifer_the_same_heads(seed):
    """A slice of `bench/one-answer`."""
    outcome = trial(seed, time_limit_s=120)
    assert max(outcome.spread, outcome.off_the_rule) < 1e-3
    assert len({run.method for run in outcome.certified}) > 3 and all(run.method for run, _ in outcome.missed)


def test_newtons_steps_settle_on_rainless_slopes_with_several_layers(tmp_path):
    """The work is bounded in runs: at most three polishings, and no other restart."""
    store, names = tmp_path / "m.zarr", ("named.npy", "usual.npy")
    draw(9).to_zarr(store, write_empty_chunks=True)
    options = "--method", "tiers", "--time-limit", 180
    job = command("solve", store, *options, "--out", tmp_path / names[0], "--json").json()
    assert job["certified"] and job["method"] == "tiers"
    assert len(job["events"]) <= 3 and all("began to polish" in event["text"] for event in job["events"])
    assert command("solve", store, "--out", tmp_path / names[1], "--json").json()["certified"]
    named, usual = (np.load(tmp_path / name) for name in names)
    assert named == pytest.approx(usual, abs=1e-3, nan_ok=True)


@pytest.mark.parametrize(("seed", "blocks"), [(9, 2), (9014, 5)])
def test_tables_of_such_slopes_are_cut_to_suit_the_default_method(tmp_path, seed, blocks):
    tables = save_tables(draw(seed), tmp_path / "tables", cells_of(draw(seed), "initial_head"), None)
    job = command("solve", tables, "--blocks", blocks, "--time-limit", 120, "--json").json()
    assert job["certified"] and job["method"] == "nonlinear-tiers"


def test_four_runs_of_one_random_aquifer_agree():
    outcome = trial(9053, time_limit_s=120, most_runs=4)
    assert outcome.spread < 1e-3 and not outcome.missed
