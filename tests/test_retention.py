"""A result goes only when nobody needs it and what replaces it is as safe, and retention counts like with like."""

import http.client
import json
import os
import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
import xarray as xr

from lab import wait_until
from operated_cluster import OperatedCluster
from support import BAD_INPUT
from test_series_without_a_site import ENDLESS
from test_space_in_etcd import SMALL, add_ballast
from test_tidying import basin, cluster, held_up, ids, killed_after, name, stored  # noqa: F401
from valley import STRESSES, WELL, refusal, through, true_heads, valley, write

# ruff: noqa: F811 (the fixtures)


def saved(path, content):
    path.write_text(json.dumps(content))
    return path


def is_there(cluster, job):
    return cluster.persist("GET", f"/v1/jobs/{job}")[0] == 200


def survives(cluster, job):
    return cluster.ask("GET", f"/v1/survival?job={job}")["results"][0]


def test_a_result_that_would_outlive_a_site_stays_until_a_newer_one_would(tmp_path, monkeypatch):
    with OperatedCluster(tmp_path, "--sites=2", "--workers=4") as cluster:
        cluster.run("load", "basin:side=24", "--blocks", 4).json()

        def newest_results(day):
            store = write(through(range(1, 2 * day + 1), valley()), tmp_path / "days.zarr")
            steps = [cluster.run("simulate", store, "--name", it[2:], it) for it in ("--keep-last", "--discard")]
            night = cluster.run("submit", "basin", "--night", day, "--keep-last", 1, "--wait")
            return [outcome.json()["id"] for outcome in [*steps, night]]

        first = newest_results(1)
        wait_until(lambda: all(survives(cluster, job)["site_with_equations"] for job in first), "them to cross", 120)
        monkeypatch.setenv("FREEWHEEL_OFF_SITE_MBIT", "0")
        cluster.restart_all()
        second = newest_results(2)
        assert all(is_there(cluster, job) for job in first)
        wait_until(lambda: {job["id"] for job in cluster.ask("GET", "/v1/jobs")} == {*first, *second}, "the rest to go")
        assert all(survives(cluster, job)["awaits_replacement"] for job in first)
        assert not any(survives(cluster, job)["site"] for job in second)

        monkeypatch.delenv("FREEWHEEL_OFF_SITE_MBIT")
        cluster.restart_all()
        third = cluster.run("submit", "basin", "--night", 3, "--keep-last", 1, "--wait").json()["id"]
        left = {*second[:2], third}
        wait_until(lambda: {job["id"] for job in cluster.ask("GET", "/v1/jobs")} == left, "the older to go", 120)


def test_a_result_is_not_replaced_while_the_machine_with_its_spares_reboots(tmp_path, monkeypatch):
    with OperatedCluster(tmp_path, "--sites=2", "--workers=6") as cluster:
        cluster.run("load", "basin:side=48", "--blocks", 64).json()

        def night(day):
            return cluster.run("submit", "basin", "--night", day, "--keep-last", 1, "--wait").json()["id"]

        crossed = night(1)
        wait_until(lambda: survives(cluster, crossed)["site_with_equations"], "it to cross", 120)
        monkeypatch.setenv("FREEWHEEL_OFF_SITE_MBIT", "0")
        cluster.restart_all()
        cluster.kill(cluster.workers[-1])
        wait_until(lambda: survives(cluster, crossed)["site"] is False, "its spares to be missed")
        # That machine can have nothing of these, so they replace one another.
        second, _ = night(2), night(3)
        wait_until(lambda: not is_there(cluster, second), "the second night to go")
        assert is_there(cluster, crossed)
        cluster.up().json()
        wait_until(lambda: survives(cluster, crossed)["site"], "its spares to count again")


@pytest.mark.parametrize("how", ["changes", "edits", "rhs", "columns"])
def test_no_what_if_pushes_out_a_night(cluster, name, tmp_path, how):
    unknowns = cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()["unknowns"]
    stresses = write(valley(rate=-10.0)[STRESSES], tmp_path / "night.zarr")
    night = cluster.run("submit", name, "--stresses", stresses, "--keep-last", 7, "--wait").json()["id"]
    np.save(tmp_path / "b.npy", np.ones((unknowns, 2) if how == "columns" else unknowns))
    what_if = {
        "changes": ["--changes", saved(tmp_path / "changes.json", [{"variable": "k", "scale": 2}])],
        "edits": ["--edits", saved(tmp_path / "edits.json", [WELL | {"add": -5}]), "--stresses", stresses],
    }.get(how, ["--rhs", tmp_path / "b.npy"])
    # So that the night is in the archive.
    others = set(ids(cluster.run("series", name, saved(tmp_path / "many.json", {"scenarios": [{}] * 30}))))
    first, last = (cluster.run("submit", name, *what_if, "--keep-last", 1, "--wait").json()["id"] for _ in range(2))
    wait_until(lambda: not is_there(cluster, first), "the first what-if to go")
    assert stored(cluster, name)[0] >= others | {night} and max(stored(cluster, name)[0]) >= last


def test_columns_do_not_delete_the_job_that_they_start_from(cluster, basin, tmp_path):
    command = "submit", basin, "--rhs", tmp_path / "B.npy", "--keep-last", 3, "--wait"
    np.save(tmp_path / "B.npy", np.ones((16 * 16 * 8, 2)))
    start, other = ids(cluster.run(*command))
    np.save(tmp_path / "B.npy", np.random.default_rng(1).normal(size=(16 * 16 * 8, 24)))
    columns = ids(cluster.run(*command, "--from-job", start))
    assert len(columns) == 24
    wait_until(lambda: stored(cluster, basin)[0] <= {start, *columns}, f"job {other} to go")
    assert is_there(cluster, start)


def test_a_model_is_not_deleted_from_under_a_finished_batch_on_models_of_its_own(cluster, basin, tmp_path):
    walls = [{"edits": [{"column": [5, 7], "scale_couplings": factor}]} for factor in (0.1, 0.2)]
    batch = cluster.ask("POST", "/v1/batches", {"each": {"model": basin}, "members": walls})["id"]
    jobs = ids(cluster.run("batches", batch))
    assert f"batch {batch} uses this model" in refusal(cluster.run("delete", "--model", basin).lines[-1])
    assert ids(cluster.run("batches", batch)) == jobs
    cluster.run("batches", batch, "--delete").json()
    cluster.run("delete", "--model", basin).json()
    assert stored(cluster, basin) == (set(), set())


@pytest.mark.parametrize(("verb", "more"), [("series", []), ("simulate", []), ("series", ["--discard"])])
def test_discard_takes_nothing_that_another_command_is_collecting(cluster, name, tmp_path, verb, more):
    if verb == "series":
        cluster.run("load", "basin:side=16", "--name", name).json()
        command = verb, name, saved(tmp_path / "plan.json", {"scenarios": [{"night": at} for at in range(1, 21)]})
    else:
        command = verb, write(through(range(1, 21), valley()), tmp_path / "days.zarr"), "--name", name
    with held_up(cluster, *command, "--out", tmp_path / "slow", *more) as slow:
        slow.stdout.readline()
        jobs = ids(cluster.run(*command, "--out", tmp_path / "quick", "--discard"))
        slow.communicate(timeout=120)
        assert slow.returncode == 0
    for at in range(20):
        # What the slow one had discarded before the other began was solved again.
        slows, quicks = (np.load(tmp_path / folder / f"{at}.npy") for folder in ("slow", "quick"))
        np.testing.assert_allclose(slows, quicks, rtol=1e-3 if more else 0)
    wait_until(lambda: stored(cluster, name)[0].isdisjoint(jobs[:-1]), "the members to go")


def test_gradients_that_discard_take_nothing_from_each_other_nor_when_they_are_refused(cluster, name, tmp_path):
    heads = cluster.run("simulate", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()["id"]
    command = "gradient", heads, "--head", "850,650,1", "--out"
    kept = cluster.run(*command, tmp_path / "kept.zarr").json()["id"]
    write(valley(), tmp_path / "taken.zarr")
    cluster.run(*command, tmp_path / "taken.zarr", "--discard").json(BAD_INPUT)
    assert is_there(cluster, kept)

    def discarding(chunk):
        return cluster.run(*command, tmp_path / f"{chunk}.zarr", "--chunk", chunk, "--discard").json()

    with ThreadPoolExecutor() as pool:
        assert all(found["certified"] for found in pool.map(discarding, [1, 2, 64]))


@pytest.mark.parametrize(("stop", "more"), [("killed", []), ("killed", ["--send"]), ("bad step", [])])
def test_no_step_is_discarded_before_its_single_file_is_there(cluster, name, tmp_path, stop, more):
    model, store, out = through(range(1, 21), valley()), tmp_path / "days.zarr", tmp_path / "heads.nc"
    command = "simulate", write(model, store), "--name", name, "--out", out, "--discard", *more
    if stop == "killed":
        killed_after(5, cluster, *command)
    else:
        write(model.assign(recharge=model.recharge.where(model.time != 16, np.inf)), store)
        cluster.run(*command).json(BAD_INPUT)
        write(model, store)
    last = cluster.run(*command).json()["id"]
    assert list(xr.load_dataset(out)["head"].isel(y=6, x=8, layer=0)) == pytest.approx(true_heads(model))
    wait_until(lambda: stored(cluster, name)[0] == {last}, "the steps to go")


@pytest.mark.parametrize("out", ["heads.zarr", "nowhere/heads.npy"])
@pytest.mark.parametrize("verb", ["fetch", "solve"])
def test_a_command_whose_one_output_is_refused_replaces_no_other(cluster, name, tmp_path, verb, out):
    source = write(valley(), tmp_path / "valley.zarr")
    if verb == "fetch":
        source = cluster.run("simulate", source, "--name", name).json()["id"]
    write(valley(), tmp_path / "heads.zarr")
    (file := tmp_path / "heads.nc").write_text("yesterday's")
    assert cluster.run(verb, source, "--out", tmp_path / out, "--also", file).status != 0
    assert file.read_bytes() == b"yesterday's"


def test_a_simulation_that_is_refused_leaves_the_one_whose_place_it_would_take(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(32 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        command = "simulate", write(through(range(1, 61), valley()), tmp_path / "days.zarr"), "--send", "--keep-every"

        def interrupted(every):
            key = cluster.ask("GET", f"/v1/jobs/{killed_after(1, cluster, *command, every)[0]}")["key"]
            return f"/v1/series/{key.split('-')[1]}/members"

        abandoned, running = interrupted(3), interrupted(2)
        assert cluster.persist("GET", abandoned)[0] == 404
        add_ballast(cluster, 18)

        def is_full():
            return "quota" in refusal(cluster.run("load", "cube:side=4", "--name", np.random.rand()).lines[-1])

        wait_until(is_full, "etcd to be found short of space")
        assert "quota" in refusal(cluster.run(*command, 4).lines[-1])
        assert cluster.ask("GET", running)["state"] == "running"


@pytest.fixture
def operated(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        yield cluster


def test_a_reader_that_was_killed_holds_nothing_and_one_that_is_paused_holds_all_it_needs(operated, tmp_path):
    cluster, basin = operated, operated.run("load", "basin:side=16").json()["name"]
    command = "series", basin, saved(tmp_path / "plan.json", {"scenarios": [{"night": at} for at in range(1, 21)]})
    with held_up(cluster, *command, "--out", tmp_path / "paused") as paused:
        paused.stdout.readline()
        paused.send_signal(signal.SIGSTOP)
        # The next command takes the place of only one of them, as if the other had run on another machine.
        with held_up(cluster, *command) as killed:
            killed.stdout.readline()
            killed_after(1, cluster, *command)
        jobs = ids(cluster.run(*command, "--discard"))
        series = int(cluster.ask("GET", f"/v1/jobs/{jobs[-1]}")["key"].split("-")[1])

        def readers():
            return json.loads(cluster.records()[f"catalog/series/{series:020}"])["readers"]

        wait_until(lambda: len(readers()) <= 1, "the dead readers to be dropped")
        assert len(readers()) == 1 and is_there(cluster, jobs[-1])
        paused.send_signal(signal.SIGCONT)
        paused.communicate(timeout=120)
        assert paused.returncode == 0 and len(list((tmp_path / "paused").glob("*.npy"))) == 20
    wait_until(lambda: stored(cluster, basin)[0].isdisjoint(jobs), "the members to go")


def test_a_killed_readers_hanging_up_does_not_drop_the_one_that_takes_its_place(operated, tmp_path):
    cluster, basin = operated, operated.run("load", "basin:side=16").json()["name"]
    command = "series", basin, saved(tmp_path / "plan.json", {"scenarios": [{"night": at} for at in range(1, 21)]})
    killed_after(1, cluster, *command)
    with held_up(cluster, *command, "--out", tmp_path / "paused") as paused:
        paused.stdout.readline()
        paused.send_signal(signal.SIGSTOP)
        # Longer than the silence after which a reader that has hung up is dropped.
        time.sleep(8)
        assert cluster.run(*command, "--discard").status == 0
        paused.send_signal(signal.SIGCONT)
        paused.communicate(timeout=120)
        assert paused.returncode == 0 and len(list((tmp_path / "paused").glob("*.npy"))) == 20


def begin_with_a_reader_elsewhere(cluster, tmp_path):
    """Gives the command, its model, and the path and the body with which a reader on another machine joins it."""
    basin = cluster.run("load", "basin:side=16").json()["name"]
    command = "series", basin, saved(tmp_path / "plan.json", {"scenarios": [{"night": 1}, {"night": 2}]})
    path = f"/v1/series/{cluster.run(*command, '--detach').json()['id']}/collecting"
    return command, basin, path, {"reader": 7, "from": 0}


def test_a_reader_whose_hanging_up_overtakes_its_joining_holds_nothing(operated, tmp_path):
    def is_reading():
        return json.loads(operated.records()[f"catalog/series/{int(path.split('/')[3]):020}"]).get("readers")

    command, basin, path, joining = begin_with_a_reader_elsewhere(operated, tmp_path)
    context = ssl.create_default_context(cafile=operated.authority)
    connection = http.client.HTTPSConnection(operated.apis[0].removeprefix("https://"), context=context)
    headers = {"Authorization": f"Bearer {operated.token}", "Content-Type": "application/json"}
    connection.request("POST", path, json.dumps(joining | {"lingers": True}), headers)
    wait_until(is_reading, "it to join")
    connection.close()
    wait_until(lambda: not is_reading(), "it to be seen off")
    operated.ask("POST", path, joining)
    jobs = ids(operated.run(*command, "--discard"))
    wait_until(lambda: stored(operated, basin)[0].isdisjoint(jobs), "the members to go")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="N654: nobody can tell it from one that is paused")
def test_a_reader_that_died_unseen_on_another_machine_holds_nothing(operated, tmp_path):
    command, basin, path, joining = begin_with_a_reader_elsewhere(operated, tmp_path)
    operated.ask("POST", path, joining)
    jobs = ids(operated.run(*command, "--discard"))
    wait_until(lambda: stored(operated, basin)[0].isdisjoint(jobs), "the members to go", 10)


def test_a_reader_that_died_unseen_holds_nothing(operated, tmp_path):
    cluster, basin = operated, operated.run("load", "basin:side=16").json()["name"]
    command = "series", basin, saved(tmp_path / "plan.json", {"scenarios": [{"night": at} for at in range(1, 21)]})
    # The next command takes the place of only one of them.
    with held_up(cluster, *command) as one, held_up(cluster, *command) as other:
        one.stdout.readline(), other.stdout.readline()
        cluster.stop(*cluster.workers)
    cluster.up().json()
    jobs = ids(cluster.run(*command, "--discard"))
    wait_until(lambda: stored(cluster, basin)[0].isdisjoint(jobs), "the members to go", 10)


def test_a_member_that_the_cluster_could_not_observe_goes_once_its_reader_has(cluster, name, tmp_path):
    cluster.run("load", store := write(valley(), tmp_path / "valley.zarr"), "--name", name).json()
    start = cluster.run("submit", name, "--wait").json()["id"]
    ahead = [cluster.ask("POST", "/v1/jobs", {"model": name} | ENDLESS)["id"] for _ in range(6)]
    plan = {"scenarios": [{}], "observe": [{"x": 850, "y": 650, "layer": 1}], "keep_only_observed": True}
    command = "series", name, saved(tmp_path / "plan.json", plan), "--priority", "low", "--from-job", start
    path = f"/v1/batches/{cluster.run(*command, '--detach').json()['id']}"
    wait_until(lambda: cluster.ask("GET", path)["members"][0], "its member to be queued")
    # The member is passed over, as it is if its site is away.
    os.rename(store, tmp_path / "hidden")
    for job in ahead:
        cluster.run("cancel", job).json()
    wait_until(lambda: cluster.ask("GET", path)["state"] == "finished", "the batch to finish")
    [member] = cluster.ask("GET", path)["members"]
    assert member["outcome"] == "converged" and not member["has_extract"]
    os.rename(tmp_path / "hidden", store)
    observed = cluster.run(*command).json()["observed"]
    wait_until(lambda: not is_there(cluster, member["job"]), "the member to go")
    again = cluster.run(*command).json()
    assert (again["id"], again["observed"]) == (member["job"], observed)


def test_a_job_that_ends_before_a_slow_etcd_has_its_first_record_replaces_the_last_night(operated, tmp_path):
    operated.run("load", write(valley(), tmp_path / "valley.zarr")).json()
    night = "submit", "valley", "--stresses", write(valley()[STRESSES], tmp_path / "night.zarr"), "--keep-last", 1
    before = operated.run(*night, "--wait").json()["id"]
    with ThreadPoolExecutor() as pool:
        for _ in range(12):
            tonight = pool.submit(operated.run, *night, "--wait")
            while not wait([tonight], timeout=0.002).done:
                with operated.paused("etcd0"):
                    time.sleep(0.1)
            wait_until(lambda: not is_there(operated, before), "the night before to go")
            before = tonight.result().json()["id"]


def test_steps_do_not_replace_the_discarded_ones_that_they_go_on_from(cluster, basin, tmp_path):
    def steps(start, *names):
        members = [{"name": it, "duration": 30, "edits": [{"row": 4, "column": 7, "add": -500}]} for it in names]
        plan = saved(tmp_path / "plan.json", {"storage": [{"capacity": 50}], "steps": members})
        return cluster.run("series", basin, plan, "--from-job", start, "--out", tmp_path / "heads", "--discard")

    # Each night's forecast does replace the last.
    for night in (1, 2):
        last = steps(cluster.run("submit", basin, "--night", night, "--wait").json()["id"], *"abc").json()["id"]
    before = {path: path.read_bytes() for path in tmp_path.glob("heads/*.npy")}
    assert "the only copy" in steps(last, *"ab").json(BAD_INPUT)["error"]["message"]
    assert steps(last, *"def").json()["id"] == steps(last, *"def").json()["id"]
    assert len(before) == 3 and all(path.read_bytes() == heads for path, heads in before.items())


@pytest.mark.parametrize("way", ["by a simulation", "by way of another folder", "once its start is deleted"])
def test_no_later_year_replaces_the_discarded_steps_that_led_to_it(cluster, name, tmp_path, way):
    def year(start, *options):
        return cluster.run("series", name, plan, "--from-job", start, *options)

    step, out = {"duration": 1, "edits": [{"row": 4, "column": 7, "layer": 0, "add": -500}]}, tmp_path / "heads"
    plan, into = saved(tmp_path / "plan.json", {"storage": [{"capacity": 500}], "steps": [step] * 4}), ["--out", out]
    cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()
    last = year(cluster.run("submit", name, "--wait").json()["id"], *into, "--discard").json()["id"]
    before = {path: path.read_bytes() for path in out.glob("*.npy")}
    if way == "by a simulation":
        store = write(through([1, 2, 3], valley()), tmp_path / "next.zarr")
        run = cluster.run("simulate", store, "--name", f"{name}-next", "--from-job", last, *into)
    elif way == "by way of another folder":
        second = year(last, "--out", tmp_path / "elsewhere", "--discard").json()["id"]
        run = year(year(second).json()["id"], *into)
    else:
        year(last).json(), cluster.run("delete", "--job", last).json()
        run = year(last, *into)
    assert len(before) == 4 and all(path.read_bytes() == heads for path, heads in before.items())
    assert "the only copy" in refusal(run.json(BAD_INPUT))


def test_a_forecast_from_the_latest_time_step_replaces_the_last_one(cluster, basin, tmp_path):
    plan = saved(tmp_path / "plan.json", {"storage": [{"capacity": 50}], "steps": [{"duration": 30}] * 3})
    day = saved(tmp_path / "day.json", {"storage": [{"capacity": 50}], "steps": [{"duration": 1, "night": 2}]})
    today = cluster.run("submit", basin, "--wait").json()["id"]
    for _ in range(3):
        today = cluster.run("series", basin, day, "--from-job", today).json()["id"]
        cluster.run("series", basin, plan, "--from-job", today, "--out", tmp_path / "heads", "--discard").json()


def test_values_too_many_for_the_cluster_outlast_their_command_and_its_start(cluster, name, tmp_path):
    cluster.run("load", "basin:side=80", "--name", name).json()
    start, table = cluster.run("submit", name, "--wait").json()["id"], tmp_path / "tables" / "heads.csv"
    step = {"duration": 30, "edits": [{"row": 4, "column": 7, "layer": 0, "add": -500}]}
    plan = {"storage": [{"capacity": 50}], "steps": [step] * 10, "observe": [{"layer": 0}]}
    command = "series", name, saved(tmp_path / "plan.json", plan), "--from-job", start, "--table", table, "--discard"
    table.parent.mkdir()
    with held_up(cluster, *command) as first:
        shown = [json.loads(first.stdout.readline()) for _ in range(6)]
        wait_until(lambda: shown[0]["id"] not in stored(cluster, name)[0], "its first step to go")
    cluster.run("delete", "--job", start).json()
    again = cluster.run(*command)
    assert again.json()["certified"] and ids(again)[:6] == [it["id"] for it in shown]
    values = np.loadtxt(table, delimiter=",", skiprows=1, usecols=range(5, 5 + 6400))
    assert len(values) == 10 and values[:6].tolist() == [it["observed"] for it in shown]
    assert not list(table.parent.glob(".freewheel-rows-*/*.json"))
