"""Pumped hollows that nothing holds are certified only at the levels of docs/free-levels.md, and `verify` checks that again."""

import contextlib
import json

import numpy as np
import pytest
import xarray as xr

import freewheel
from cascade_models import draw, harder
from cascade_reference import by_the_rule
from freewheel import layered
from operated_cluster import OperatedCluster
from small_aquifers import wells
from test_delicate_levels import strip
from test_invariance import LIMIT
from test_zarr import write

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
in_any_cut = pytest.mark.parametrize(("blocks", "guess"), [(1, None), (1, 2.0), (1, 35.0), (3, 15.0)])


def hollows(bottom, initial_head, *rates):
    """A row of cells with a lake in the last. Each rate comes with its column."""
    count = len(bottom)
    model = strip(bottom, np.zeros(count) + initial_head, [np.nan] * (count - 1) + [3])
    return wells(model, *((0, column, 1, float(rate)) for column, rate in rates))


def doublet():
    return hollows([12, 12, 25, 0], 18, (0, -1), (1, 1))


def solved(model, folder, blocks, guess):
    x0 = guess and np.full(np.prod([model.sizes[it] for it in ("y", "x", "layer")]), guess)
    return freewheel.solve(write(model, folder / "m.zarr"), blocks=blocks, x0=x0, time_limit_s=LIMIT).x.ravel()


@in_any_cut
def test_balanced_wells_side_by_side_stand_at_their_initial_head(tmp_path, blocks, guess):
    assert solved(doublet(), tmp_path, blocks, guess)[0] == pytest.approx(18, abs=1e-3)


@in_any_cut
def test_a_small_surplus_fills_a_pond_beside_a_large_well(tmp_path, blocks, guess):
    model = hollows([0, 0, 0, 10, 0, 0, 0], 5, (0, -1), (2, 1.0001), (4, 3e4))
    model = model.assign(k=("x", [500.0] * 3 + [5.0] + [5e3] * 3))
    assert solved(model, tmp_path, blocks, guess)[0] == pytest.approx(10, abs=0.03)


@in_any_cut
def test_a_still_hollow_under_a_pumped_one_at_its_brink_is_not_filled(tmp_path, blocks, guess):
    initial = [23] * 3 + [13] * 4 + [21] * 4
    model = hollows([10, 11, 21, 8, 8, 8, 17, 6, 6, 27, 0], initial, (0, -2), (1, 2), (7, -0.125), (8, 0.11))
    assert solved(model, tmp_path, blocks, guess)[[1, 4]] == pytest.approx([21, 13], abs=1e-3)


def test_a_confined_pocket_in_a_cascade_stands_at_its_brink_whatever_the_timing(tmp_path):
    store, truth = write(model := draw(276), tmp_path / "m.zarr"), by_the_rule(model)
    assert truth[10] == pytest.approx(19.16, abs=0.01)
    certified = []
    for _ in range(30):
        # From this guess the methods may diverge, long before any survey. That is a refusal, and no wrong level.
        with contextlib.suppress(freewheel.NotCertified):
            certified.append(freewheel.solve(store, blocks=1, x0=np.full(len(truth), 35.0), time_limit_s=30).x)
    assert len(certified) >= 24 and abs(np.array(certified) - truth).max() < 1e-3


@pytest.mark.parametrize(
    "model", [draw(2), draw(38), harder(1202)], ids=["a deep cone", "a film of the trace", "two layers"]
)
@in_any_cut
def test_cascades_that_misled_earlier_forms_of_the_survey(tmp_path, model, blocks, guess):
    assert solved(model, tmp_path, blocks, guess) == pytest.approx(by_the_rule(model), abs=1e-3)


@in_any_cut
def test_a_pocket_that_a_faint_film_feeds_is_solved_for_though_all_flows_are_near_the_rounding(tmp_path, blocks, guess):
    model = draw(27013640)
    assert solved(model, tmp_path, blocks, guess) == pytest.approx(by_the_rule(model), abs=1e-3)


def test_pumped_water_with_no_storage_keeps_the_level_of_the_step_before():
    """In the second step the doublet has a surplus."""
    model = doublet().assign_coords(time=[1.0, 2.0, 3.0]).assign(specific_storage=0.0, specific_yield=0.0)
    model["well_rate"] = model.well_rate + xr.DataArray([[0, 0], [0, 0.5], [0, 0]], dims=("time", "well"))
    first, second, third = layered.solve(model, time_limit_s=LIMIT)["head"].values.reshape(3, -1)
    assert first[0] == pytest.approx(18, abs=1e-3) and second[1] > 25.01 and third[1] == pytest.approx(25, abs=1e-3)


def test_verify_surveys_the_stored_vector_again(tmp_path):
    """The two models differ only in their initial heads, so the result of either meets the tolerance in the other."""
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        jobs = []
        for level in 18, 22:
            store = write(hollows([12] * 8 + [25, 0], level, (0, -1), (7, 1)), tmp_path / f"{level}.zarr")
            cluster.run("load", store, "--name", f"at{level}", "--blocks", 3).json()
            jobs += [cluster.run("submit", f"at{level}", "--wait").json()["id"] for _ in range(2)]
        result = cluster.run("verify", jobs[0]).json()
        assert result["verified"] and result["levels_confirmed"]

        cluster.stop(*cluster.workers)
        keys = [f"catalog/job/{job:020}" for job in jobs]
        forged, older, other, _ = (json.loads(cluster.records()[key]) for key in keys)
        del older["confirms_levels"]
        for key, record in zip(keys, (forged, older)):
            cluster.put(key, json.dumps(record | {"model": other["model"]}))
        cluster.up().json()
        forged, older = cluster.run("verify", jobs[0]).json(3), cluster.run("verify", jobs[1]).json()
        assert forged["levels_confirmed"] is False and not forged["verified"]
        assert older["levels_confirmed"] is False and older["verified"], "format 11 did not promise it"
