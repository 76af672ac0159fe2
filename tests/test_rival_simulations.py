"""A run with other data or options costs a simulation neither its discarded steps nor its way on."""

import json

import numpy as np
import pytest

from operated_cluster import contents
from support import BAD_INPUT
from test_growing_stores import WHOLE, assert_has, simulate, with_rain  # noqa: F401
from test_tidying import MONTH, basin, cluster, ids, name, steps_file  # noqa: F401
from valley import refusal, write

# ruff: noqa: F811 (the fixtures)
pytestmark = pytest.mark.filterwarnings("ignore:Object at freewheel-unfinished")


@pytest.mark.parametrize("how", [[], ["--send"]], ids=["by the cluster", "by the client"])
def test_nothing_else_writes_over_the_discarded_steps_in_a_folder(cluster, name, basin, tmp_path, how):
    def daily(steps, *options):
        store = write(WHOLE.isel(time=slice(steps)), tmp_path / "days.zarr")
        return cluster.run("simulate", store, "--name", f"{name}-daily", "--out", out, "--discard", *how, *options)

    out, wet = tmp_path / "heads", write(with_rain(0, 1.0).isel(time=slice(2)), tmp_path / "wet.zarr")
    daily(3).json()
    before, other = contents(out), ["simulate", wet, "--name", f"{name}-wet"]
    series = ["series", basin, steps_file(tmp_path / "year.json", [MONTH])]
    for command in ([*other, *how], [*other, *how, "--discard"], [*other, "--here"], series):
        run = cluster.run(*command, "--out", out)
        assert contents(out) == before and "is from another simulation" in refusal(run.json(BAD_INPUT))
    first = np.load(out / "0.npy")
    daily(3).json(), daily(5).json()
    assert (out / "4.npy").exists() and np.load(out / "0.npy") == pytest.approx(first)
    for file in out.glob("*.npy"):
        file.unlink()
    cluster.run(*other, "--out", out).json()
    cluster.run(*other, "--out", out, "--rtol", 1e-10).json()


@pytest.mark.parametrize("pace", [("--priority", "high"), ("--time-limit", 3600)])
def test_at_another_pace_it_is_the_same_simulation(cluster, name, simulate, tmp_path, pace):
    last = simulate(WHOLE, 3).json()["id"]
    assert ids(cluster.run("simulate", tmp_path / "days.zarr", "--name", name, *pace)) == [last]
    simulate(WHOLE, 5).json(), simulate(WHOLE, 7, *pace).json(), simulate(WHOLE, 9).json()
    assert_has(tmp_path / "heads.zarr", range(9))


def test_one_that_has_stopped_goes_on_at_another_pace(simulate, tmp_path):
    assert "step 3" in refusal(simulate(with_rain(3, np.inf), 6).json(BAD_INPUT))
    assert '"high"' in json.dumps(simulate(WHOLE, 6, "--priority", "high").json())
    assert_has(tmp_path / "heads.zarr", range(6))


@pytest.mark.parametrize("options", [["--keep-last"], ["--rtol", 1e-10]])
def test_one_that_has_discarded_steps_gives_way_only_when_given_up(cluster, name, simulate, tmp_path, options):
    last, look = simulate(WHOLE, 3).json()["id"], ["simulate", tmp_path / "days.zarr", "--name", name, *options]
    assert f"deleting its last job, {last}" in refusal(cluster.run(*look).json(BAD_INPUT))
    last = simulate(WHOLE, 5).json()["id"]
    assert_has(tmp_path / "heads.zarr", range(5))
    cluster.run("delete", "--job", last).json()
    assert cluster.run(*look).json()["certified"]
