"""No datum, unit, guess or cut changes an aquifer's verdict or its heads."""

import os
import zlib

import numpy as np
import pytest
import xarray as xr

import freewheel
from freewheel import NotCertified, layered, series
from small_aquifers import (
    SIDE,
    STEADY,
    TRANSIENT,
    WIDE_AND_THIN,
    WITHOUT_AN_ANSWER,
    Frame,
    in_steps,
    island,
    plain,
    pocket,
    weakly_held,
    wells,
    where,
    with_a_brook,
)
from support import NOT_CERTIFIED
from support import freewheel as command
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
each_seed = pytest.mark.parametrize("seed", range(*map(int, os.environ.get("INVARIANCE_SEEDS", "0:3").split(":"))))

LIMIT = float(os.environ.get("INVARIANCE_LIMIT_S", 120))
DATUMS = 0.0, 1500.0, -400.0
METRES = 1.0, 1 / 0.3048, 100.0, 1e-3
DAYS = 1.0, 86400.0, 1 / 365.25


def draw(name, seed):
    """A frame, and the options of a job in it. Any three seeds in a row have every datum."""
    random = np.random.default_rng([seed, zlib.crc32(name.encode())])
    frame = Frame(DATUMS[seed % 3], random.choice(METRES), random.choice(DAYS))
    guesses = [None, -8.0, 7.0, random.uniform(-9, 9, SIDE * SIDE * 2)]
    guess, blocks = guesses[(seed + len(name)) % 4], int(random.choice([1, 2, 4, 9]))
    print(frame, blocks, "blocks, from", np.ravel(guess)[:2])
    return frame, dict(blocks=blocks, x0=None if guess is None else frame.height(np.full(SIDE * SIDE * 2, guess)))


def heads(model, folder, frame=Frame(), **options):
    frame.of(model).to_zarr(folder / "m.zarr", mode="w", write_empty_chunks=True)
    x = freewheel.solve(folder / "m.zarr", time_limit_s=LIMIT, progress=False, **options).x.reshape(SIDE, SIDE, 2)
    active = (model.get("active", True) & (model.y * model.x * model.layer > 0)).transpose("y", "x", "layer")
    return np.where(active, frame.metres(x), 0)


@each_seed
@pytest.mark.parametrize("name", WITHOUT_AN_ANSWER)
def test_what_cannot_balance_is_never_certified_and_the_job_says_why(tmp_path, name, seed):
    frame, options = draw(name, seed)
    with pytest.raises(NotCertified, match="has no solution: the part of the aquifer that begins at"):
        heads(WITHOUT_AN_ANSWER[name], tmp_path, frame, **options)


@each_seed
@pytest.mark.parametrize("name", STEADY)
def test_islands_ponds_and_pockets_have_one_level(tmp_path, name, seed):
    (model, cell, level), (frame, options) = STEADY[name], draw(name, seed)
    plainest = heads(model, tmp_path)
    if level is None:
        level = plainest[8:14, 9, 0].min()
    assert plainest[cell] == pytest.approx(level, abs=1e-3)
    assert abs(heads(model, tmp_path, frame, **options) - plainest).max() < 2e-3


@each_seed
@pytest.mark.parametrize("name", TRANSIENT)
def test_water_starts_at_rest_and_comes_to_rest_at_any_datum(name, seed):
    def history(frame):
        return frame.metres(layered.solve(frame.of(TRANSIENT[name]), time_limit_s=LIMIT, progress=False)["head"].values)

    assert abs(history(draw(name, seed)[0]) - history(Frame(30.0))).max() < 1e-6


def test_nor_are_tables_in_which_a_well_takes_more_than_its_river_can_give(tmp_path):
    def solve(rate):
        cells = [[1, 10, 0, 1, 1, 1, 1, 0, fixed, 5] for fixed in (np.nan, np.nan, 5)]
        tables = dict(faces=[[0, 1, 0, 1, 0.5, 0.5, 0]], rivers=[[0, 5, 1, 4]], wells=[[1, -rate]])
        np.savez(tmp_path / "aquifer.npz", cells=cells, **{name: np.array(it, float) for name, it in tables.items()})
        return freewheel.solve(tmp_path).x

    assert solve(0.9)[0] == pytest.approx(4.1)
    with pytest.raises(NotCertified, match="more water than can reach it"):
        solve(1.000001)


@pytest.mark.parametrize("ground, more", [(WIDE_AND_THIN, 0.6), ({}, 0.500001)])
def test_an_edit_that_takes_more_than_a_brook_can_give_is_not_certified(tmp_path, ground, more):
    model = Frame(1500.0).of(wells(with_a_brook(island(**ground)), (5, 18, 2, -0.5)))
    store, well = write(model, tmp_path / "m.zarr"), {"row": 5, "column": 18, "layer": 1}
    [less] = series.scenarios(store, {"less": [well | {"add": -0.4}]}, fetch=True).values()
    assert less.x.reshape(SIDE, SIDE, 2)[20, 20, 0] == pytest.approx(1504.1, abs=1e-3)
    with pytest.raises(NotCertified, match="more water than can reach it"):
        series.scenarios(store, {"more": [well | {"add": -more}]})


@pytest.mark.parametrize("name", ["an island at rest", "an island whose rain evaporates", "a pond", "a pocket"])
def test_a_job_that_can_get_no_bound_names_the_free_water_and_does_not_step_down(tmp_path, name):
    store = write(STEADY[name][0], tmp_path / "m.zarr")
    job = command("solve", store, "--max-error", 1e-3, "--time-limit", LIMIT, "--json").json(NOT_CERTIFIED)
    assert "nothing holds the level of the water in" in job["message"] and job["method"] == "nonlinear-tiers"


@pytest.mark.parametrize("convertible", [False, True])
@pytest.mark.parametrize("route", ["read by the workers", "sent", "in a batch"])
def test_a_first_steps_reduction_is_from_the_initial_heads(connected, tmp_path, route, convertible):
    """Those are level, so their residual is the rain. The sea needs none."""
    model = in_steps(plain(convertible=convertible), [1e-4], 30).rename(general_head="fixed_head")
    model = model.drop_vars("general_head_conductance").assign(
        initial_head=(0 * model.x).where(model.fixed_head.isnull())
    )
    store = write(Frame(1500.0).of(model), tmp_path / f"{tmp_path.name}.zarr")
    [first] = (it.job for it in layered.simulate(store, connected, reduction=1e-3, send=route == "sent"))
    if route == "in a batch":
        before = {job.id for job in connected.jobs()}
        series.scenarios(tmp_path.name, {"same": []}, cluster=connected, reduction=1e-3)
        first = min((job for job in connected.jobs() if job.id not in before), key=lambda job: job.id)
    assert first.certificate.starting_residual == pytest.approx(np.sqrt(SIDE * (SIDE - 1)), rel=1e-6)


def test_a_member_with_a_reduction_keeps_its_change_to_the_initial_heads(connected, tmp_path):
    store = write(Frame(1500.0).of(in_steps(plain(convertible=True), [1e-4], 1)), tmp_path / "raised.zarr")
    layered.simulate(store, connected)
    members = {"wet": {"changes": [{"variable": "initial_head", "add": 2}]}}
    usual, reduced = (
        series.scenarios("raised", members, cluster=connected, fetch=True, **it).popitem()[1].x
        for it in ({}, {"reduction": 1e-3})
    )
    assert usual.max() > 1501.9 and abs(reduced - usual).max() < 1e-3


@pytest.mark.parametrize("convertible", [False, True])
@pytest.mark.parametrize("by_field", [False, True])
def test_a_members_reduction_is_from_the_heads_as_it_has_changed_them(connected, tmp_path, by_field, convertible):
    """Both the sea and the land are raised, so the heads are level again, and their residual is the rain."""
    model = in_steps(plain(convertible=convertible), [1e-4], 30).rename(general_head="fixed_head")
    model = Frame(1500.0).of(model.drop_vars("general_head_conductance").assign(initial_head=0 * model.x))
    layered.simulate(write(model, tmp_path / f"{tmp_path.name}.zarr"), connected)
    xr.Dataset({"initial_head": 2 + 0 * model.y * model.x}).to_zarr(rise := tmp_path / "rise.zarr")
    layered.seal(rise)
    changes = [{"variable": "initial_head", "add": str(rise) if by_field else 2}, {"variable": "fixed_head", "add": 2}]
    before = {job.id for job in connected.jobs()}
    series.scenarios(tmp_path.name, {"raised": {"changes": changes}}, cluster=connected, reduction=1e-3)
    first = min((job for job in connected.jobs() if job.id not in before), key=lambda job: job.id).certificate
    assert (first.reduction, first.rtol) == (1e-3, 0)
    assert first.starting_residual == pytest.approx(np.sqrt(SIDE * (SIDE - 1)), rel=1e-6)


@pytest.mark.parametrize("convertible", [False, True])
@pytest.mark.parametrize("datum", [0.0, 30.0, 1500.0])
@pytest.mark.parametrize("send", [False, True])
def test_steps_at_rest_have_nothing_to_reduce(connected, tmp_path, send, datum, convertible):
    model = Frame(datum).of(in_steps(plain(convertible=convertible), [0, 0, 1e-3], 30))
    store = write(model, tmp_path / f"{tmp_path.name}.zarr")
    dry, still_dry, wet = (it.job.certificate for it in layered.simulate(store, connected, reduction=1e-6, send=send))
    assert 0 < dry.atol < 1e-5 and 0 < still_dry.atol < 1e-5
    assert wet.atol == 0 and wet.starting_residual == pytest.approx(10 * SIDE)


@pytest.mark.parametrize("send", [False, True])
def test_initial_heads_that_are_not_used_do_not_loosen_a_reduction(connected, tmp_path, send):
    model = in_steps(island(), [1e-4], 30).rename(general_head="fixed_head").drop_vars("general_head_conductance")
    model = Frame(1500.0).of(model)
    model = model.assign(initial_head=model.initial_head.where(model.fixed_head.isnull() & model.active, -9999.0))
    store = write(model, tmp_path / f"{tmp_path.name}.zarr")
    [first] = (it.job for it in layered.simulate(store, connected, reduction=1e-3, send=send))
    assert first.certificate.starting_residual == pytest.approx(np.sqrt(SIDE * (SIDE - 2)), rel=1e-6)


@pytest.mark.parametrize("rain, rates", [(3e-4, [-3.0]), (0, [0.1, 0.2, -0.3]), (0, [1000.1, -1000.0, -0.1])])
def test_an_island_whose_sources_cancel_within_a_cell_is_at_rest(tmp_path, rain, rates):
    model = wells(island(initial_head=3.0), *((5, 18, 1, rate) for rate in rates))
    model = model.assign(recharge=model.recharge + where(model, rain, 5, 18, otherwise=0))
    assert heads(model, tmp_path)[:, 13:] == pytest.approx(3, abs=1e-3)
    with pytest.raises(NotCertified, match="more water than can reach it"):
        heads(model.assign(well_rate=model.well_rate - 1e-4), tmp_path)


def test_so_is_one_in_tables(tmp_path):
    cells = [[1, 10, 0, 1, 1, 1, 1, 0, fixed, 5] for fixed in (np.nan, np.nan, 5)]
    tables = dict(faces=[[0, 1, 0, 1, 0.5, 0.5, 0]], wells=[[1, 0.1], [1, 0.2], [1, -0.3]])
    np.savez(tmp_path / "aquifer.npz", cells=cells, **{name: np.array(it, float) for name, it in tables.items()})
    assert freewheel.solve(tmp_path).x == pytest.approx(5)


@each_seed
@pytest.mark.parametrize("upstream", [False, True])
@pytest.mark.parametrize("rate", [1e-3, 1e-8, 1e-12])
def test_a_pumped_confined_pocket_among_dry_cells_is_not_certified(tmp_path, rate, upstream, seed):
    frame, options = draw(f"a pumped pocket {rate} {upstream}", seed)
    with pytest.raises(NotCertified, match="has no solution: the part of the aquifer .* is cut off by dry cells"):
        heads(wells(pocket(confined=True, upstream=upstream), (10, 12, 1, -rate)), tmp_path, frame, **options)


@each_seed
@pytest.mark.parametrize("convertible", [False, True])
@pytest.mark.parametrize("rate", [0.0, 0.01])
def test_the_datum_does_not_move_a_part_that_is_weakly_held(tmp_path, rate, convertible, seed):
    model = wells(island(convertible=convertible, **WIDE_AND_THIN), (5, 18, 2, -rate))
    model = weakly_held(model.assign(recharge=model.recharge / 100))
    frame, options = draw(f"weakly held {rate} {convertible}", seed)
    assert heads(model, tmp_path, frame, **options)[20, 20, 0] == pytest.approx(-rate / 0.01, abs=2e-3)
