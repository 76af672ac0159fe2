"""The default method solves ordinary regional models with no restart and no step down. `bench/regional` is the long form."""

from dataclasses import replace

import numpy as np
import pytest
import xarray as xr
from scipy.ndimage import gaussian_filter

from open_bugs import Breach, promised
from regions import FAMILIES
from regions.balance import relative_residual
from regions.store import write
from regions.trial import attempt, check, judge
from support import freewheel
from terrains.trial import run


def assert_unaided(outcome):
    assert (outcome.verdict, outcome.remarks) == ("unaided", "nonlinear-tiers")


@pytest.mark.parametrize(
    ("family", "seed", "start", "blocks"),
    [
        ("hills", 22, "warm", 4),
        ("globe", 21, "cold", 4),
        ("coast", 11, "cold", 1),
        ("delta", 21, "steps", 1),
        ("deep", 6, "cold", 12),
        ("mountains", 7, "cold", 9),
        ("valleys", 7, "warm", 3),
    ],
)
def test_each_family_is_certified_by_the_first_method_and_its_heads_balance(family, seed, start, blocks):
    assert_unaided(attempt(FAMILIES[family].of_size(25_000, seed), start, blocks, workers=2, time_limit=120))


def test_the_check_of_those_heads_can_fail(tmp_path):
    region = FAMILIES["delta"].of_size(5000, 1)
    write(region, tmp_path / "model.zarr", processes=1)
    job = freewheel("solve", tmp_path / "model.zarr", "--out", tmp_path / "x.npy", "--json").json()
    heads = np.load(tmp_path / "x.npy")
    assert relative_residual(region, heads) <= 1e-8 < relative_residual(replace(region, night=1), heads)
    heads[-1] += 1e-4
    assert relative_residual(region, heads) > 1e-8
    # Nor can a job excuse a far smaller error by what it says of its rounding.
    heads[-1] -= 0.999e-4
    found = check(region, heads)
    assert found.residual < 1e-4 and judge([job | {"rounding_bound": job["outer_flows"]}], [found]).verdict == "wrong"


def smooth(random, length):
    noise = gaussian_filter(random.standard_normal((100, 100)), length, mode="wrap")
    return xr.DataArray(noise / noise.std(), dims=("y", "x"))


def grid(width, layers):
    centres = width * np.arange(100)
    return xr.Dataset(coords={"layer": np.arange(layers) + 1, "y": centres[::-1], "x": centres})


def hills(random):
    model = grid(1000.0, 2).assign(top=800 + 200 * smooth(random, 12) + 30 * smooth(random, 2))
    model["bottom"] = model.top - xr.DataArray([5, 50], dims="layer")
    model["k"] = 10.0 ** (1.5 * smooth(random, 6) - 1).round().clip(-4, 1)
    model["k_vertical"] = model.k / 10
    return model.assign(recharge=3e-4, drain_elevation=model.top.where(model.layer == 1), drain_conductance=1e4)


def lowland(random):
    model = grid(200.0, 3).assign(top=5 + smooth(random, 8), upstream_weighting=True, recharge=1e-3)
    model["bottom"] = model.top - np.maximum(4 + 3 * smooth(random, 8), 0.2) - xr.DataArray([0, 15, 80], dims="layer")
    return model.assign(
        k=("layer", [1.0, 20, 30]),
        k_vertical=("layer", [0.05, 5, 10]),
        convertible=model.layer < 3,
        drain_elevation=(model.top - 0.1).where(model.layer == 1),
        drain_conductance=400.0,
        evapotranspiration_rate=6e-4,
        evapotranspiration_surface=model.top - 0.3,
        evapotranspiration_depth=1.5,
    )


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("land", [hills, lowland])
def test_drains_do_not_turn_for_ever(tmp_path, land, seed):
    land(np.random.default_rng(seed)).to_zarr(tmp_path / "model.zarr", write_empty_chunks=True)
    job = freewheel("solve", tmp_path / "model.zarr", "--blocks", 4, "--time-limit", 60, "--json").json()
    assert_unaided(judge([job], []))


@pytest.mark.xfail(strict=False, raises=Breach, reason="N126: in one block it takes about 50 sweeps, as a rule more")
def test_an_aquifer_that_is_drawn_down_under_dry_layers_takes_few_more_sweeps_than_another():
    outcomes = [attempt(FAMILIES["deep"](41, 24), "cold", blocks, workers=2, time_limit=120) for blocks in (1, 6)]
    assert all(outcome.verdict in ("unaided", "aided") for outcome in outcomes)
    with promised():
        assert max(outcome.sweeps for outcome in outcomes) <= 50


def test_time_steps_on_high_hills_are_certified(tmp_path):
    """The second step's rounding is just under the tolerance, and the third's just over."""
    region, store, before = FAMILIES["hills"](144, 20657), tmp_path / "model.zarr", None
    write(region, store, 3, processes=1)
    for step, job in zip(
        range(3),
        run("simulate", store, "--here", "--no-budget", "--out", tmp_path / "x", "--time-limit", 120),
        strict=True,
    ):
        assert job["certified"] and job["method"] == "nonlinear-tiers" and "method" not in str(job["events"]), job
        heads = np.load(tmp_path / "x" / f"{step}.npy")
        assert relative_residual(region, heads, step, before, processes=1) <= 1e-8
        before = heads


@pytest.mark.xfail(strict=True, raises=Breach, reason="N708: every method stalls")
def test_a_delta_that_is_overdrawn_through_tight_clay_is_certified():
    region = FAMILIES["delta"](1, 73006).of_size(29066, 73006)
    outcome = attempt(region, "warm", blocks=2, workers=2, time_limit=30)
    assert outcome.verdict != "wrong"
    with promised():
        assert outcome.verdict in ("unaided", "aided")
