"""The size at which a row is written does not decide how well it is solved."""

import numpy as np
import pytest
from scipy import sparse

import freewheel
import freewheel.series
from scaled_systems import FORMS, draw, equilibrated_residual, trial

DOORS = {
    "solver": lambda a, b, **options: freewheel.Solver(a).solve(b, **options),
    "command": lambda a, b, **options: freewheel.solve(a, b, blocks=6, **options),
}


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize("seed", range(2 * len(FORMS)))
def test_the_error_at_the_defaults_is_that_of_the_system_well_scaled(door, seed):
    found = trial(draw(seed), lambda a, b: DOORS[door](a, b).x)
    assert found["sound"], found


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize(
    ("options", "limit"),
    [({}, 1e-8), ({"rtol": 1e-5}, 1e-5), ({"norm": "max"}, 1e-8), ({"atol": 1e-300}, 1e-8), ({"rtol": 1e-14}, 1e-11)],
)
def test_a_guess_that_is_right_only_where_it_is_held_does_not_pass(door, options, limit):
    pair = draw(0)
    (a, b), guess = pair.badly_scaled(), np.where(pair.factors > 1, pair.b, 0)
    x = DOORS[door](a, b, x0=guess, **options).x
    assert equilibrated_residual(a, b, x, np.inf if "norm" in options else 2) <= limit


@pytest.mark.parametrize("door", DOORS)
def test_a_reduction_is_not_met_by_the_penalties_alone(door):
    a, b = draw(1).badly_scaled()
    assert equilibrated_residual(a, b, DOORS[door](a, b, reduction=1e-6).x) <= 1e-6


@pytest.mark.parametrize("door", DOORS)
def test_a_penalty_does_not_hide_a_part_that_has_no_solution(door):
    step = sparse.diags([-1.0, 1.0], [0, 1], (39, 40))
    a = sparse.block_diag([[[1e20]], sparse.kronsum(step.T @ step, step.T @ step)]).tocsr()
    with pytest.raises(freewheel.NotCertified):
        DOORS[door](a, np.r_[1e20, np.ones(1600)])


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize(("seed", "is_symmetric"), [(21, True), (27, True), (27, False)])
def test_a_zone_may_have_its_unknowns_in_other_units(door, seed, is_symmetric):
    pair = draw(seed, 200)
    units = sparse.diags(np.where(np.arange(pair.b.size) < pair.b.size // 2, 1, 1e-9))
    a, b = (units @ pair.a, units @ pair.b) if is_symmetric else (pair.a, pair.b)
    right = pair.solution()
    assert abs(units @ DOORS[door](a @ units, b).x - right).max() <= 1e-5 * abs(right).max()


def test_a_cluster_reports_the_equilibrated_residual_that_it_certified(connected):
    a, b = draw(2).badly_scaled()
    result = connected.solve(a, b, blocks=6)
    reported, rounding = (result.job.json[f"equilibrated_{it}"] for it in ("residual", "rounding_bound"))
    assert abs(equilibrated_residual(a, b, result.x) - reported) <= rounding and reported + rounding <= 1e-8


def test_a_scenarios_well_is_not_lost_beside_penalties():
    pair = draw(0)
    (a, b), cell = pair.badly_scaled(), int(np.flatnonzero(pair.factors == 1)[2000])
    found = freewheel.series.scenarios(a, {"well": [{"unknown": cell, "add": -5.0}]}, b=b)
    pair.b[cell] -= 5
    assert found["well"].x == pytest.approx(pair.solution(), abs=1e-5)
