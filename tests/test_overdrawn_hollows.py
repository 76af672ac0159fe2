"""A well that asks about as much as can reach it does not hold up the job."""

import json

import flopy
import numpy as np
import pytest
import xarray as xr

from cascade_models import draw
from freewheel import modflow
from support import freewheel

SIDE = 256


def plain(width, at, rate):
    """Drained land round a hollow in the bedrock, 16 km across, whose well is in the row and the column `at`."""
    centres = (np.arange(SIDE) + 0.5) * width
    far = np.hypot(centres[:, None] - centres[at], centres - centres[at])
    bottom = np.where(far < 8000, 20 - 400 * (1 - far / 8000) ** 2, 20 - np.minimum((far - 8000) / 100, 60))
    is_drained = (far > 12_000) & ((far < 14_000) | (np.arange(SIDE) % 20 == 0))
    return xr.Dataset(coords={"layer": [1], "y": centres, "x": centres}).assign(
        top=60.0,
        bottom=(("y", "x"), bottom),
        k=15.0,
        convertible=1,
        upstream_weighting=1,
        recharge=2e-4,
        drain_elevation=(("y", "x"), np.where(is_drained, 0.0, np.nan)),
        drain_conductance=1e4,
        well_layer=1,
        well_y=("well", [centres[at]]),
        well_x=("well", [centres[at]]),
        well_rate=("well", [-rate]),
    )


def overdraw(store, width, at, time_limit):
    """What reaches the hollow, and the job in which its well asks a thousandth more."""

    def solve(rate, time_limit):
        plain(width, at, rate).to_zarr(store, mode="w", write_empty_chunks=True)
        return json.loads(freewheel("solve", store, "--blocks", 4, "--time-limit", time_limit, "--json").stdout)

    supply = solve(1e6, 120)["shortfall"]["wells"][0]["got"]
    return supply, solve(1.001 * supply, time_limit)


def test_a_well_that_asks_a_thousandth_too_much_gets_what_reaches_its_hollow(tmp_path):
    supply, job = overdraw(tmp_path / "model.zarr", 1000, 85, time_limit=120)
    assert (job["certified"], job["method"]) == (True, "nonlinear-tiers")
    assert job["shortfall"]["wells"][0]["got"] == pytest.approx(supply, rel=1e-4)


def test_so_does_one_whose_hollow_no_block_holds_whole(tmp_path):
    _, job = overdraw(tmp_path / "model.zarr", 250, 128, time_limit=120)
    assert (job["certified"], job["method"]) == (True, "nonlinear-tiers")


def test_a_small_aquifer_whose_steps_creep_is_left_to_the_last_resort(tmp_path):
    """A well in a confined stretch takes nearly all that the water table beside it can pass."""
    mf6, kinds = flopy.mf6, np.ones((2, 1, 13), int)
    kinds[1, 0, 5:8] = 0
    made = mf6.MFSimulation(sim_ws=tmp_path, verbosity_level=0)
    mf6.ModflowTdis(made)
    mf6.ModflowIms(made, linear_acceleration="bicgstab")
    model = mf6.ModflowGwf(made, modelname="strip", newtonoptions="NEWTON")
    mf6.ModflowGwfdis(model, nlay=2, nrow=1, ncol=13, delr=80.0, delc=1000.0, top=20.0, botm=[0.0, -30.0])
    mf6.ModflowGwfnpf(model, icelltype=kinds, k=1.0)
    mf6.ModflowGwfic(model, strt=8.0)
    mf6.ModflowGwfchd(model, stress_period_data=[((0, 0, 0), 8.0), ((0, 0, 12), 8.0)])
    mf6.ModflowGwfwel(model, stress_period_data=[((1, 0, 6), -5450.0)])
    made.write_simulation(silent=True)
    result = modflow.solve(tmp_path, time_limit_s=60, progress=False)
    # MODFLOW 6's lowest head.
    assert result.heads.min() == pytest.approx(-119.2, abs=0.1)


def test_a_cycle_that_runs_away_among_free_hollows_is_recovered_from(tmp_path):
    draw(276).to_zarr(tmp_path / "model.zarr", write_empty_chunks=True)
    np.save(tmp_path / "guess.npy", np.full(30, 35.0))
    options = "--x0", tmp_path / "guess.npy", "--blocks", 1, "--time-limit", 15, "--json"
    job = json.loads(freewheel("solve", tmp_path / "model.zarr", *options).stdout)
    assert (job["certified"], job["method"]) == (True, "nonlinear-tiers")
