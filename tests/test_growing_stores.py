"""A finished store of heads goes on opening whatever later run fails on it, and no other simulation writes over it."""

import json
import shutil

import numpy as np
import pytest
import xarray as xr

from lab import wait_until
from operated_cluster import contents
from support import BAD_INPUT, freewheel
from test_tidying import cluster, name  # noqa: F401
from valley import refusal, through, true_heads, valley, write

# ruff: noqa: F811 (the fixtures)
pytestmark = pytest.mark.filterwarnings("ignore:Object at freewheel-unfinished")
WHOLE = through(0.01 * np.arange(1, 131), valley())


@pytest.fixture
def simulate(cluster, name, tmp_path):
    def run(model, steps, *options):
        store = write(model.isel(time=slice(steps)), tmp_path / "days.zarr")
        return cluster.run("simulate", store, "--name", name, "--out", tmp_path / "heads.zarr", "--discard", *options)

    return run


def assert_has(out, shown, by_each_variable=None):
    for consolidated, steps in ((True, shown), (False, by_each_variable or shown)):
        heads = xr.open_zarr(out, chunks=None, consolidated=consolidated)["head"].isel(y=6, x=8, layer=0)
        assert list(heads.time) == list(WHOLE.time[list(steps)])
        assert heads.values == pytest.approx(np.array(true_heads(WHOLE))[list(steps)])


def with_rain(step, rain):
    return WHOLE.assign(recharge=WHOLE.recharge.where(WHOLE.time != WHOLE.time.values[step], rain))


def test_a_bad_time_far_from_the_end_can_be_mended_and_the_heads_open_meanwhile(simulate, tmp_path):
    out, every = tmp_path / "heads.zarr", ("--keep-every", 7)
    simulate(WHOLE, 10, *every).json()
    assert "step 22" in refusal(simulate(with_rain(22, np.inf), 130, *every).json(BAD_INPUT))
    assert_has(out, [6, 9])
    assert "recharge has changed" in refusal(simulate(with_rain(21, 0), 130, *every).json(BAD_INPUT))
    simulate(WHOLE, 130, *every).json()
    assert_has(out, [*range(6, 130, 7), 129])
    assert freewheel("seal", out, "--check").status == 0


@pytest.mark.parametrize(
    ("obstacle", "left"),
    [("notes", [[1, 2]]), ("head/c/1/0/0/0", [[1]]), ("y/freewheel-seal.json", [[1], [1, 3, 5]])],
    ids=["a variable of the user's", "as the last state is replaced", "once the times are written"],
)
def test_a_store_opens_wherever_its_growth_stops(simulate, tmp_path, obstacle, left):
    out, every = tmp_path / "heads.zarr", ("--keep-every", 2, "--patience", 3)
    simulate(WHOLE, 3, *every[:2]).json()
    if obstacle != "notes":
        (out / obstacle).unlink()
    (out / obstacle).mkdir()
    assert simulate(WHOLE, 6, *every).status != 0
    (out / obstacle).rmdir()
    assert_has(out, *left)
    simulate(WHOLE, 6, *every[:2]).json()
    assert_has(out, [1, 3, 5])
    assert freewheel("seal", out, "--check").status == 0


@pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
@pytest.mark.parametrize(("keep", "kept"), [((), range(6)), (("--keep-last",), [5])])
def test_a_variable_that_xarray_has_added_is_refused_before_anything_changes(
    cluster, name, simulate, tmp_path, keep, kept
):
    out = tmp_path / "heads.zarr"
    simulate(WHOLE, 3, *keep).json()
    (25 - xr.open_zarr(out, chunks=None)["head"]).rename("drawdown").to_zarr(out, mode="a", write_empty_chunks=True)
    before = contents(out), cluster.ask("GET", f"/v1/simulations/{name}")
    assert "has drawdown" in refusal(simulate(WHOLE, 6, *keep).json(BAD_INPUT))
    assert (contents(out), cluster.ask("GET", f"/v1/simulations/{name}")) == before
    shutil.rmtree(out / "drawdown")
    simulate(WHOLE, 6, *keep).json()
    assert_has(out, kept)
    assert freewheel("seal", out, "--check").status == 0


@pytest.mark.parametrize("other", ["5,7", "0,1,3,7", "1,5,7"])
def test_a_simulation_with_other_kept_steps_is_refused_and_changes_nothing(cluster, name, simulate, tmp_path, other):
    out = tmp_path / "heads.zarr"
    simulate(WHOLE, 4, "--keep", "1,3").json()
    before = contents(out), cluster.ask("GET", f"/v1/simulations/{name}")
    assert "nothing is ever written over" in refusal(simulate(WHOLE, 8, "--keep", other).json(BAD_INPUT))
    assert (contents(out), cluster.ask("GET", f"/v1/simulations/{name}")) == before
    simulate(WHOLE, 8, "--keep", "1,3,5").json()
    assert_has(out, [1, 3, 5, 7])


def test_a_simulation_that_was_solved_anew_does_not_write_over_the_first(cluster, simulate, tmp_path):
    cluster.run("delete", "--job", simulate(WHOLE, 3).json()["id"]).json()
    before = contents(tmp_path / "heads.zarr")
    assert "from another run" in refusal(simulate(WHOLE, 5).json(BAD_INPUT))
    assert contents(tmp_path / "heads.zarr") == before


def test_a_run_with_no_new_times_does_not_advise_removing_the_only_copy(simulate, tmp_path):
    simulate(WHOLE, 3).json()
    said = refusal(simulate(WHOLE, 3).json(BAD_INPUT))
    assert "no other copy" in said and "remove it" not in said
    simulate(WHOLE, 4).json()
    assert_has(tmp_path / "heads.zarr", range(4))


def solved(cluster, name, tmp_path, steps):
    """The jobs of so many steps, of which no more are written or discarded."""
    store = write(WHOLE.isel(time=slice(steps)), tmp_path / "days.zarr")
    cluster.run("simulate", store, "--name", name, "--detach").json()
    wait_until(lambda: cluster.ask("GET", f"/v1/simulations/{name}")["state"] == "finished", "its end")
    return cluster.ask("GET", f"/v1/simulations/{name}")["certified"]


def are_stored(cluster, jobs):
    return all(cluster.persist("GET", f"/v1/jobs/{job}")[0] == 200 for job in jobs)


def test_nothing_is_discarded_into_a_new_store_that_lacks_the_first_steps(cluster, name, simulate, tmp_path):
    simulate(WHOLE, 4).json()
    jobs = solved(cluster, name, tmp_path, 12)
    command = "simulate", tmp_path / "days.zarr", "--name", name, "--out", tmp_path / "other.zarr", "--discard"
    assert "deleted unwritten" in refusal(cluster.run(*command).json(BAD_INPUT))
    assert are_stored(cluster, jobs[4:]) and not contents(tmp_path / "other.zarr")
    simulate(WHOLE, 12).json()
    assert_has(tmp_path / "heads.zarr", range(12))


def test_nothing_is_discarded_into_a_store_that_will_lack_a_later_step(cluster, name, simulate, tmp_path):
    jobs = solved(cluster, name, tmp_path, 9)
    cluster.run("delete", "--job", jobs.pop(5)).json()
    assert "deleted unwritten" in refusal(simulate(WHOLE, 9).json(BAD_INPUT))
    assert are_stored(cluster, jobs)


@pytest.mark.parametrize("slip", ["grid", "option", "place", "hole", "job"])
def test_a_refused_simulation_does_not_take_the_place_of_the_daily_one(cluster, name, simulate, tmp_path, slip):
    simulate(WHOLE, 3).json()
    before = cluster.ask("GET", f"/v1/simulations/{name}")
    heads = (20 + 0 * WHOLE.y * WHOLE.x * WHOLE.layer).to_dataset(name="head")
    (credentials := tmp_path / "credentials").mkdir()
    (credentials / "worker.key").touch()
    holed = write(valley().assign(active=(WHOLE.y != 50) | (WHOLE.x != 650)), tmp_path / "holed.zarr")
    words, *options = {
        "job": ("no head at", "--from-job", cluster.run("simulate", holed, "--name", f"{name}-holed").json()["id"]),
        "grid": ("coordinate x", "--from-heads", write(heads.assign_coords(x=heads.x + 1), tmp_path / "grid.zarr")),
        "hole": ("no head at", "--from-heads", write(heads.where(heads.y != 650), tmp_path / "hole.zarr")),
        "option": ("status share", "--status-share", 5),
        "place": ("no store may lie", "--keep-last", "--out", credentials / "heads.zarr"),
    }[slip]
    assert words in refusal(cluster.run("simulate", tmp_path / "days.zarr", "--name", name, *options).json(BAD_INPUT))
    assert cluster.ask("GET", f"/v1/simulations/{name}") == before
    simulate(WHOLE, 5).json()
    assert_has(tmp_path / "heads.zarr", range(5))


def as_of_format_8(out):
    records = json.loads((file := out / "time/freewheel-states").read_text())
    del records["wanted_times"]
    file.write_text(json.dumps(records))


def test_a_store_of_format_8_refuses_other_kept_steps_and_then_grows(simulate, tmp_path):
    simulate(WHOLE, 4, "--keep-every", 2).json()
    as_of_format_8(out := tmp_path / "heads.zarr")
    simulate(WHOLE, 11, "--keep-every", 3).json(BAD_INPUT)
    simulate(WHOLE, 11, "--keep-every", 2).json()
    assert_has(out, [1, 3, 5, 7, 9, 10])


def test_a_store_of_format_8_keeps_a_last_time_that_was_asked_for(simulate, tmp_path):
    simulate(WHOLE, 4, "--keep-every", 4).json()
    as_of_format_8(out := tmp_path / "heads.zarr")
    assert "nothing is ever written over" in refusal(simulate(WHOLE, 11, "--keep-every", 5).json(BAD_INPUT))
    assert_has(out, [3])
    simulate(WHOLE, 6, "--keep-every", 4).json()
    as_of_format_8(out)
    simulate(WHOLE, 11, "--keep-every", 4).json()
    assert_has(out, [3, 7, 10])


def test_so_it_does_once_the_simulation_has_other_kept_steps(cluster, name, simulate, tmp_path):
    simulate(WHOLE, 4, "--keep-every", 4).json()
    as_of_format_8(out := tmp_path / "heads.zarr")
    longer = write(WHOLE.isel(time=slice(11)), tmp_path / "days.zarr")
    cluster.run("simulate", longer, "--name", name, "--keep-every", 5).json()
    simulate(WHOLE, 11, "--keep-every", 5).json(BAD_INPUT)
    assert_has(out, [3])


def test_a_simulation_that_asks_for_its_newest_step_each_day_grows(cluster, name, tmp_path):
    begun = set()
    for steps in 2, 3, 4:
        store = write(WHOLE.isel(time=slice(steps)), tmp_path / "days.zarr")
        cluster.run("simulate", store, "--name", name, "--keep", steps - 1, "--discard").json()
        begun.add(cluster.ask("GET", f"/v1/simulations/{name}")["id"])
    assert len(begun) == 1
