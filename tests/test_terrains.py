"""Aquifers that the methods were not tuned on, judged by a water balance of their own. bench/other-terrains tries many more."""

import numpy as np
import pytest

import freewheel
from terrains.trial import attempt


def outcomes(seed, cells, ways, folder):
    return list(attempt(seed, cells, ways, 120, folder)["outcomes"].values())


def is_right(outcome):
    return outcome["verdict"] in ("unaided", "aided") and outcome["differs"] < 1e-3


def test_idle_drains_over_all_the_recharge_do_not_keep_a_high_karst_from_being_certified(tmp_path):
    [outcome] = outcomes(10, 20_000, ["cold"], tmp_path)
    assert is_right(outcome) and outcome["residual"] <= 1e-8, outcome


@pytest.mark.parametrize("seed", [217, 224, 239], ids=["varves", "playa", "excavation"])
def test_a_small_model_in_a_few_blocks_does_not_step_down(tmp_path, seed):
    for outcome in outcomes(seed, 2500, ["cold", "guessed"], tmp_path):
        assert is_right(outcome) and "stepped down" not in str(outcome["events"]), outcome


def test_the_bound_on_the_error_holds_at_capped_faces_behind_barriers(tmp_path):
    [outcome] = outcomes(206, 2500, ["bounded"], tmp_path)
    assert outcome["error"] <= outcome["bound"] <= 1e-3


@pytest.mark.parametrize("is_convertible", [0, 1])
def test_a_perched_face_that_is_given_upside_down_is_refused(tmp_path, is_convertible):
    def solve(*pair):
        cells = [[1, 10, 0, 100, 1, 1, 1, is_convertible, np.nan, 5], [1, 20, 10, 100, 1e3, 1e3, 1, 1, np.nan, 5]]
        tables = dict(faces=[[*pair, 2, 100, 5, 5, 0]], general_heads=[[0, 2, 0.01]], formulation="perched")
        np.savez(tmp_path / "aquifer.npz", cells=cells, **tables)
        return freewheel.solve(tmp_path, progress=False).x

    assert solve(1, 0)[0] == pytest.approx(2, abs=1e-6)
    with pytest.raises(freewheel.BadInput, match="name the upper cell first"):
        solve(0, 1)


def test_newtons_steps_solve_a_desert_basin(tmp_path):
    [outcome] = outcomes(224, 2500, ["newton"], tmp_path)
    assert is_right(outcome)


def test_a_high_hillslope_with_only_rain_and_drains_is_certified_by_default(tmp_path):
    [outcome] = outcomes(235, 2500, ["cold"], tmp_path)
    assert is_right(outcome)


@pytest.mark.parametrize(("seed", "cells", "way"), [(107, 20_000, "cold"), (117, 10_000, "cut")])
def test_a_hard_stack_of_thin_beds_needs_no_restart(tmp_path, seed, cells, way):
    [outcome] = outcomes(seed, cells, [way], tmp_path)
    assert outcome["verdict"] == "unaided" and outcome["sweeps"] < 500, outcome
