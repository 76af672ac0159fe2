"""A run with other data or options costs a simulation neither its discarded steps nor its way on."""

import fcntl
import json
import shutil
import subprocess

import numpy as np
import pytest

from lab.build import program
from local_cluster import LocalCluster
from open_bugs import Breach, promised
from operated_cluster import contents
from support import BAD_INPUT
from test_exports import transient
from test_growing_stores import WHOLE, assert_has, simulate, with_rain  # noqa: F401
from test_tidying import MONTH, basin, cluster, ids, name, steps_file  # noqa: F401
from test_zarr import plain
from valley import refusal, valley, write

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


@pytest.fixture
def to_folder(cluster, name, tmp_path):
    def run(model, steps, *options, called="days"):
        store = write(model.isel(time=slice(steps)), tmp_path / f"{called}.zarr")
        return cluster.run("simulate", store, "--name", f"{name}-{called}", "--out", tmp_path / "heads", *options)

    return run


def test_a_file_that_was_replaced_since_the_command_began_is_guarded(cluster, name, to_folder, tmp_path):
    to_folder(WHOLE, 30).json()
    out = tmp_path / "heads"
    command = [program("freewheel"), "--json", "simulate", tmp_path / "days.zarr", "--here", "--out", out]
    # It gets no further than a few steps until its output is read.
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, pipesize=4096) as slow:
        assert slow.stdout.read(1)
        to_folder(with_rain(0, 1.0), 30, "--keep", 28, "--discard", called="wet").json()
        only_copy = (out / "28.npy").read_bytes()
        slow.communicate()
    assert slow.returncode == BAD_INPUT and (out / "28.npy").read_bytes() == only_copy


def test_a_sent_simulation_remembers_the_files_of_appended_days(to_folder):
    to_folder(WHOLE, 3, "--send", "--discard").json()
    assert [len(ids(to_folder(WHOLE, steps, "--send", "--discard"))) for steps in (4, 5, 6, 7)] == [2] * 4


def test_a_spin_up_is_not_told_to_delete_its_start(cluster, name, simulate, tmp_path):
    last = simulate(WHOLE, 3).json()["id"]
    again = ["simulate", tmp_path / "days.zarr", "--from-job", last, "--name"]
    assert f"Choose another name, and keep job {last}" in refusal(cluster.run(*again, name).json(BAD_INPUT))
    assert cluster.run(*again, f"{name}-next").json()["certified"]


def test_a_simulation_is_not_refused_its_own_files(cluster, to_folder, tmp_path):
    start = tmp_path / "start.zarr"
    cluster.run("delete", "--job", to_folder(WHOLE, 3, "--discard").json()["id"]).json()
    cluster.run("simulate", tmp_path / "days.zarr", "--here", "--out", start).json()
    for file in (tmp_path / "heads").glob("*.npy"):
        file.unlink()
    to_folder(WHOLE, 3, "--from-heads", start).json()
    assert to_folder(WHOLE, 4, "--from-heads", start).json()["certified"]


@pytest.fixture
def signed_in_format_9(request, to_folder, tmp_path):
    """Leaves each step's last receipt, which has the pace, with only the fields of format 9."""
    pace = getattr(request, "param", ["--priority", "high"])
    to_folder(WHOLE, 3, "--discard", *pace).json()
    file = tmp_path / "heads" / ".freewheel-receipts"
    receipts = [json.loads(line) for line in file.read_text().split()]
    old = {it["job"]: {key: it[key] for key in ("job", "content", "file")} for it in receipts}
    assert all(it["content"] != receipts[0]["content"] for it in old.values())
    file.write_text("\n".join(map(json.dumps, old.values())))
    return pace


@pytest.fixture
def paced_in_format_9(signed_in_format_9, to_folder):
    to_folder(WHOLE, 5, "--discard", *signed_in_format_9).json()


def test_old_receipts_with_a_pace_guard_their_files(paced_in_format_9, to_folder):
    assert "is from another simulation" in refusal(to_folder(with_rain(0, 1.0), 2, called="wet").json(BAD_INPUT))


@pytest.mark.parametrize("signed_in_format_9", [["--priority", "high"], ["--time-limit", 3600]], indirect=True)
def test_old_receipts_with_a_pace_count_at_another(paced_in_format_9, to_folder):
    assert len(ids(to_folder(WHOLE, 6, "--discard", "--priority", "low"))) == 2
    assert len(ids(to_folder(WHOLE, 7, "--discard"))) == 2
    assert "is from another simulation" in refusal(to_folder(with_rain(0, 1.0), 2, called="wet").json(BAD_INPUT))


@pytest.mark.xfail(raises=Breach, strict=True, reason="N719: the time limit of format 9 is on no record any more")
@pytest.mark.parametrize("signed_in_format_9", [["--time-limit", 3600]], indirect=True)
def test_old_receipts_count_once_their_time_limit_is_forgotten(signed_in_format_9, cluster, name, to_folder, tmp_path):
    store = write(WHOLE.isel(time=slice(4)), tmp_path / "days.zarr")
    cluster.run("simulate", store, "--name", f"{name}-days").json()
    run = to_folder(WHOLE, 5, "--discard")
    with promised():
        assert run.status == 0


def test_the_discarded_steps_of_a_run_here_are_guarded(to_folder, tmp_path):
    to_folder(WHOLE, 3, "--here", "--discard").json()
    before = contents(tmp_path / "heads")
    to_folder(with_rain(0, 1.0), 2, called="wet")
    assert contents(tmp_path / "heads") == before


def test_other_later_days_do_not_replace_discarded_steps(cluster, name, to_folder, tmp_path):
    to_folder(WHOLE, 3, "--discard").json()
    cluster.run("delete", "--job", to_folder(WHOLE, 6, "--discard").json()["id"]).json()
    cluster.run("delete", "--model", f"{name}-days").json()
    before = np.load(tmp_path / "heads" / "4.npy")
    for steps in (3, 6):
        to_folder(with_rain(3, 1.0), steps, "--discard")
    assert np.array_equal(np.load(tmp_path / "heads" / "4.npy"), before)


def test_a_run_here_keeps_its_folder_as_its_store_grows_but_not_once_a_day_is_changed(to_folder, tmp_path):
    for steps in (3, 3, 5):
        to_folder(WHOLE, steps, "--here", "--discard").json()
    before = contents(tmp_path / "heads")
    assert "3.npy is from another" in refusal(to_folder(with_rain(3, 1.0), 6, "--here", "--discard").json(BAD_INPUT))
    assert contents(tmp_path / "heads") == before


def test_a_steady_state_is_guarded_where_its_file_is_the_only_copy(cluster, name, tmp_path):
    def steady(rain, *how):
        store = write(valley(rain=rain), tmp_path / "steady.zarr")
        return cluster.run("simulate", store, "--name", name, "--out", tmp_path / "heads", "--discard", *how)

    job = steady(3e-3).json()["id"]
    steady(1e-3, "--here").json(), steady(1e-3, "--here").json()
    assert "is from another simulation" in refusal(steady(2e-3, "--here").json(BAD_INPUT))
    assert cluster.run("verify", job).json()["verified"]


@pytest.mark.parametrize("how", [[], ["--send"]], ids=["by the cluster", "by the client"])
def test_the_same_later_days_are_solved_anew_into_their_folder(cluster, to_folder, how):
    to_folder(WHOLE, 3, "--discard", *how).json()
    cluster.run("delete", "--job", to_folder(WHOLE, 5, "--discard", *how).json()["id"]).json()
    assert len(ids(to_folder(WHOLE, 6, "--discard", *how))) == 6


def test_a_series_spares_a_step_that_was_discarded_since_it_began(to_folder, tmp_path):
    out, file = tmp_path / "heads", tmp_path / "wells.json"
    file.write_text(json.dumps({"scenarios": [{"name": str(it), "edits": [{"add": it}]} for it in range(30)]}))
    command = [program("freewheel"), "--json", "series", "--here", "basin:side=8", file, "--out", out]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, pipesize=4096) as slow:
        assert slow.stdout.read(1)
        to_folder(WHOLE, 30, "--keep", 28, "--discard").json()
        only_copy = (out / "28.npy").read_bytes()
        slow.communicate()
    assert (out / "27.npy").exists() and slow.returncode == BAD_INPUT and (out / "28.npy").read_bytes() == only_copy


def test_no_step_is_replaced_while_a_paused_command_is_replacing_it(to_folder, tmp_path):
    to_folder(with_rain(0, 1.0), 3, "--here", called="wet").json()
    with (tmp_path / "heads" / "1.npy").open("rb") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        assert "another command is replacing" in refusal(to_folder(WHOLE, 3, "--discard").json(1))
        assert held.read() == (tmp_path / "heads" / "1.npy").read_bytes()
    assert to_folder(WHOLE, 3, "--discard").json()["certified"]


def assert_guarded(to_folder, out):
    before = contents(out)
    for step in range(len(list(out.glob("*.npy")))):
        other = to_folder(with_rain(0, 1.0), step + 1, "--keep-last", "--here", called="wet")
        assert contents(out) == before and f"{step}.npy is from another" in refusal(other.json(BAD_INPUT))


@pytest.mark.parametrize("how", [[], ["--send"]], ids=["by the cluster", "by the client"])
@pytest.mark.parametrize("look", [[], ["--discard"]], ids=["keeping", "discarding"])
def test_a_run_here_leaves_a_clusters_steps_guarded_and_its_way_on_open(to_folder, tmp_path, how, look):
    to_folder(WHOLE, 3, "--discard", *how).json()
    to_folder(WHOLE, 3, "--here", *look).json(), to_folder(WHOLE, 3, "--here", *look).json()
    assert_guarded(to_folder, tmp_path / "heads")
    assert len(ids(to_folder(WHOLE, 4, "--discard", *how))) == 2
    assert_guarded(to_folder, tmp_path / "heads")


@pytest.mark.parametrize("how", [[], ["--here"]], ids=["on the cluster", "here"])
def test_the_steps_of_a_run_here_stay_guarded_when_solved_again_without_discarding(to_folder, tmp_path, how):
    to_folder(WHOLE, 3, "--here", "--discard").json(), to_folder(WHOLE, 3, *how).json()
    assert_guarded(to_folder, tmp_path / "heads")


def test_a_cluster_goes_on_over_days_that_were_solved_here_in_another_cut(cluster, to_folder, tmp_path):
    large = transient(plain(300), [30, 60, 90, 120])
    job = to_folder(large, 2, "--discard").json()
    assert cluster.ask("GET", f"/v1/models/{job['model']}")["blocks"] > 1
    to_folder(large, 2, "--here", "--discard").json(), to_folder(large, 3, "--here", "--discard").json()
    assert len(ids(to_folder(large, 4, "--discard"))) == 3


def test_a_start_of_the_same_number_on_another_cluster_replaces_no_step(tmp_path):
    store, out = write(WHOLE.isel(time=slice(3)), tmp_path / "days.zarr"), tmp_path / "heads"

    starts = [
        write(it.isel(time=slice(30)), tmp_path / f"{at}.zarr") for at, it in enumerate([WHOLE, with_rain(0, 1.0)])
    ]
    (tmp_path / "a").mkdir(), (tmp_path / "b").mkdir()
    shape, jobs = ("--sites=1", "--workers=2"), [set(), set()]
    with LocalCluster(tmp_path / "a", *shape) as dry, LocalCluster(tmp_path / "b", *shape) as wet:
        while not jobs[0] & jobs[1]:
            if len(jobs[0] | jobs[1]) > 600:
                pytest.skip("these clusters began with numbers that are far apart")
            behind = min((0, 1), key=lambda it: max(jobs[it], default=0))
            spin_up = "simulate", starts[behind], "--no-budget", "--name", f"spin-{len(jobs[behind])}"
            jobs[behind].update(ids([dry, wet][behind].run(*spin_up)))
        command = "simulate", store, "--from-job", min(jobs[0] & jobs[1]), "--out", out, "--discard"
        dry.run(*command).json()
        before, second = contents(out), wet.run(*command)
    assert contents(out) == before and "is from another" in refusal(second.json(BAD_INPUT))


def test_a_simulation_from_a_job_is_solved_anew_and_outlives_its_start(cluster, name, to_folder, tmp_path):
    spin_up = write(with_rain(0, 1.0).isel(time=slice(1)), tmp_path / "spin.zarr")
    start = cluster.run("simulate", spin_up, "--name", name).json()["id"]
    daily = "--from-job", start, "--discard"
    cluster.run("delete", "--job", to_folder(WHOLE, 3, *daily).json()["id"]).json()
    assert len(ids(to_folder(WHOLE, 4, *daily))) == 4
    cluster.run("delete", "--job", start).json()
    assert len(ids(to_folder(WHOLE, 5, *daily))) == 2
    assert_guarded(to_folder, tmp_path / "heads")


def test_a_mended_day_is_not_replaced_by_the_store_as_it_was_first_loaded(to_folder, tmp_path):
    """The receipts name the first store, as those of a simulation that was cancelled and mended do."""
    to_folder(WHOLE, 3, "--here", "--discard").json()
    file = tmp_path / "heads" / ".freewheel-receipts"
    first_loaded = json.loads(file.read_text().split()[0])["discarded_by"]
    shutil.rmtree(tmp_path / "heads")
    to_folder(with_rain(2, 1.0), 3, "--here", "--discard").json()
    file.write_text(
        "\n".join(json.dumps(json.loads(it) | {"discarded_by": first_loaded}) for it in file.read_text().split())
    )
    before = (tmp_path / "heads" / "2.npy").read_bytes()
    assert "2.npy is from another" in refusal(to_folder(WHOLE, 3, "--here").json(BAD_INPUT))
    assert (tmp_path / "heads" / "2.npy").read_bytes() == before


@pytest.mark.parametrize("from_heads", [False, True])
def test_a_run_here_takes_nothing_from_a_folder_of_format_10(cluster, to_folder, tmp_path, from_heads):
    start = ["--from-heads", tmp_path / "start.zarr"] if from_heads else []
    wet = write(with_rain(0, 2.0).isel(time=slice(1)), tmp_path / "spin.zarr")
    cluster.run("simulate", wet, "--here", "--out", tmp_path / "start.zarr").json()
    to_folder(WHOLE, 3, "--discard", *start).json()
    file = tmp_path / "heads" / ".freewheel-receipts"
    receipts = [json.loads(line) for line in file.read_text().split()]
    file.write_text("\n".join(json.dumps({key: it[key] for key in it if key != "inputs"}) for it in receipts))
    to_folder(WHOLE, 3, "--here", *start).json()
    assert_guarded(to_folder, tmp_path / "heads")
    assert len(ids(to_folder(WHOLE, 4, "--discard", *start))) == 2
