"""The cap on a face's flow, against answers that can be worked out by hand."""

import numpy as np
import pytest
import xarray as xr
from scipy.optimize import brentq, minimize_scalar

from stored_water_tables import cliff, strip
from test_several_solutions import coast, second_tries, solve

PEAK = 6 - 4 * np.sqrt(2)
"""On even ground, the most that a face passes from a depth `T` is this times `K T²`."""
MOST_PUMPED = brentq(lambda rate: PEAK * (13 - rate / 5) ** 2 - rate, 0, 60)
"""By each of a pair of wells."""


def solved(model, folder, *options):
    model.to_zarr(store := folder / "model.zarr", mode="w", write_empty_chunks=True)
    return solve(store, *options)


def pairs_of_wells(rate, is_walled=True):
    """Many times over: a cell with a general head of 13 m, between two cells with wells. Walls part the rows."""
    model = strip(16, rows=12).assign(top=20.0, bottom=0.0, k=1.0, convertible=True, general_head_conductance=10.0)
    model = model.assign(active=model.x % 200 < 150, general_head=xr.where(model.x % 200 == 50, 13.0, np.nan))
    model = model.assign(barrier_y=0.0 if is_walled else np.nan)
    y, x = (it.ravel() for it in np.meshgrid(model.y, model.x[::2]))
    return model.assign(well_layer=0, well_y=("well", y), well_x=("well", x), well_rate=("well", [-rate] * x.size))


@pytest.mark.parametrize("method", ["nonlinear-tiers", "grid-tiers", "tiers", "gauss-seidel"])
def test_two_like_wells_share_what_there_is_whichever_the_guess_favours(tmp_path, method):
    """Uncapped, the guess is a solution, and so is its mirror image."""
    np.save(guess := tmp_path / "guess.npy", [6.0, 10.0, 0.0, 0.0] * 48)
    _, heads = solved(pairs_of_wells(30.0), tmp_path, "--x0", guess, "--method", method)
    middle = brentq(lambda head: 10 * (13 - head) - 2 * PEAK * head**2, 0, 13)
    failing = 0.02 * PEAK * middle**2 / 30
    assert np.nan_to_num(heads) == pytest.approx([failing, middle, failing, 0] * 48, abs=1e-6)


@pytest.mark.parametrize("excess", [1e-2, 1e-5, -1e-5, -1e-2])
def test_a_well_fails_just_where_it_asks_more_than_the_peak_and_the_first_method_finds_that(tmp_path, excess):
    rate = (1 + excess) * MOST_PUMPED
    job, heads = solved(pairs_of_wells(rate), tmp_path, "--time-limit", 60)
    deep = 13 - rate / 5
    if excess > 0:
        assert heads[0] == pytest.approx(0.02 / (1 + excess), abs=1e-8)
    else:
        fed = brentq(lambda t: 2 * deep * t * (deep - t) / (deep + t) - rate, 0.4143 * deep, deep)
        assert heads[0] == pytest.approx(fed, abs=1e-4)
    assert (job["method"], second_tries(job)) == ("nonlinear-tiers", [])


@pytest.mark.parametrize("method", ["nonlinear-tiers", "gauss-seidel", "grid-tiers", "tiers"])
def test_so_does_a_line_of_wells(tmp_path, method):
    _, heads = solved(pairs_of_wells(1.001 * MOST_PUMPED, is_walled=False), tmp_path, "--method", method)
    assert heads[0] == pytest.approx(0.02 / 1.001, abs=1e-8)


@pytest.mark.parametrize("barrier", [np.nan, 0.1, 1e-3])
def test_a_cliff_passes_its_rain_at_the_peak_and_the_error_is_bounded(tmp_path, barrier):
    model = cliff().assign(barrier_x=xr.where(cliff().x == 0, barrier, np.nan))
    job, heads = solved(model, tmp_path, "--max-error", 1e-6)
    wall = np.nan_to_num(1 / (50 * barrier))

    def most(head):
        def backwards(t):
            return (t - head) / (0.5 / (head - 20) + 0.5 / t + 2 * wall / (head - 20 + t))

        return -minimize_scalar(backwards, bounds=(0.1, head), method="bounded").fun

    assert job["error_bound"] <= 1e-6
    assert heads[1] == pytest.approx(brentq(lambda head: most(head) - 9 * 2.5, 20.001, 80), abs=1e-6)


def test_a_night_keeps_the_heads_of_the_last_though_cells_are_dry_beside_water(tmp_path):
    solve(coast(tmp_path / "last.zarr", 0), "--blocks", 4)
    store = coast(tmp_path / "tonight.zarr", 1)
    (_, cold), (job, warm) = (solve(store, "--blocks", 4, *it) for it in ([], ["--x0", tmp_path / "last.npy"]))
    assert not second_tries(job) and abs(warm - cold).max() < 1e-3
