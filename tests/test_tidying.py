"""Commands that delete as they go delete only what they made, say what they missed, and can be run again."""

import contextlib
import csv
import json
import os
import shutil
import subprocess

import numpy as np
import pytest

from lab import wait_until
from lab.build import program
from local_cluster import LocalCluster
from support import NOT_CERTIFIED, aquifer, save_system
from test_reloads import reload
from valley import STRESSES, WELL, field, head_of, refusal, scenarios, through, true_head, valley, write

MONTH = {"duration": 30}
PUMPED = MONTH | {"edits": [{"row": 5, "column": 7, "layer": 3, "add": -500}]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        yield cluster


@pytest.fixture
def name(tmp_path):
    return f"{tmp_path.name}-{abs(hash(tmp_path))}"


@pytest.fixture
def basin(cluster, name):
    return cluster.run("load", "basin:side=16", "--name", name, "--blocks", 2).json()["name"]


def steps_file(path, steps):
    observe = [{"row": 5, "column": 7, "layer": 3}]
    path.write_text(json.dumps({"storage": [{"capacity": 200}], "steps": steps, "observe": observe}))
    return path


def stored(cluster, name):
    """The numbers of the jobs, and of the models, that stem from this model."""
    models = {model["id"] for model in cluster.ask("GET", "/v1/models") if model["name"].startswith(name)}
    return {job["id"] for job in cluster.ask("GET", "/v1/jobs") if job["model"] in models}, models


def ids(outcome):
    outcome.json()
    return [line["id"] for line in outcome.lines]


@contextlib.contextmanager
def held_up(cluster, *arguments):
    """A command that cannot get more than a few lines ahead of its reader."""
    command, environment = [program("freewheel"), *map(str, arguments), "--json"], {"FREEWHEEL_HOME": str(cluster.home)}
    with subprocess.Popen(
        command, env=os.environ | environment, stdout=subprocess.PIPE, bufsize=0, pipesize=4096
    ) as it:
        try:
            yield it
        finally:
            it.kill()


def killed_after(lines, cluster, *arguments):
    with held_up(cluster, *arguments) as command:
        return [json.loads(command.stdout.readline())["id"] for _ in range(lines)]


def test_steps_that_are_discarded_leave_those_of_a_series_that_began_alike(cluster, basin, tmp_path):
    baseline = steps_file(tmp_path / "baseline.json", [MONTH] * 4)
    kept, before = ids(cluster.run("series", basin, baseline)), stored(cluster, basin)
    for file in (steps_file(tmp_path / "what-if.json", [MONTH] * 2 + [PUMPED] * 2), baseline):
        last = cluster.run("series", basin, file, "--discard").json()
        before[0].add(last["id"]), before[1].add(last["model"])
        assert stored(cluster, basin) == before and last["id"] not in kept
    assert ids(cluster.run("series", basin, steps_file(tmp_path / "longer.json", [MONTH] * 5)))[:4] == kept


@pytest.mark.parametrize("option", ["--keep-last", "--discard"])
def test_a_simulation_that_keeps_less_leaves_the_steps_of_one_that_kept_all(cluster, name, tmp_path, option):
    simulate = ["simulate", write(through([1, 2, 3], valley()), tmp_path / "days.zarr"), "--send", "--name", name]
    kept = ids(cluster.run(*simulate))
    last = cluster.run(*simulate, option).json()
    assert stored(cluster, name)[0] == {*kept, last["id"]}


def test_a_batch_deletes_the_models_that_were_made_for_it_and_no_others(cluster, basin, tmp_path):
    wall = {"edits": [{"column": [5, 7], "scale_couplings": 0.01}]}
    job = cluster.run("watch", cluster.ask("POST", "/v1/jobs", {"model": basin, **wall})["id"]).json()
    cluster.ask("DELETE", f"/v1/jobs/{job['id']}")
    models = stored(cluster, basin)[1]
    (file := tmp_path / "wall.json").write_text(json.dumps({"scenarios": [wall]}))
    cluster.run("series", basin, file, "--discard").json()
    assert stored(cluster, basin)[1] == models

    batch = cluster.run("series", basin, file, "--detach", "--rtol", 1e-9).json()["id"]
    wait_until(lambda: cluster.ask("GET", f"/v1/batches/{batch}")["state"] == "finished", "the batch to finish")
    cluster.run("batches", batch, "--delete").json()
    assert stored(cluster, basin)[1] == models


def test_a_batch_that_discards_leaves_none_of_the_models_that_its_wells_needed(cluster, name, tmp_path):
    model = cluster.run(
        "load", write(valley().assign(convertible=True), tmp_path / "valley.zarr"), "--name", name
    ).json()
    night, tight = {"stresses": write(valley(rate=-100.0)[STRESSES], tmp_path / "night.zarr")}, [{"factor": 2}]
    off, half = ({"edits": [WELL | {"scale": scale}]} for scale in (0, 0.5))
    members = [night, off, half | {"conductivity": tight}, night | {"conductivity": tight}, off, {}]
    assert all(line["certified"] for line in scenarios(cluster, name, members, "--discard"))
    assert stored(cluster, name)[1] == {model["id"]}


def test_a_batch_that_discards_solves_again_only_the_member_that_failed(cluster, name, tmp_path):
    cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()
    # No aquifer has a negative conductivity.
    unsound = {"conductivity": [{"field": write(field(-1.0), tmp_path / "field.zarr")}]}
    members = [{"edits": [WELL | {"add": -100}]}, unsound, {"conductivity": [{"factor": 2}]}]
    first, before = scenarios(cluster, name, members, "--discard"), stored(cluster, name)
    assert [line.get("certified") for line in first] == [True, None, True]
    for _ in range(2):
        again = scenarios(cluster, name, members, "--discard")
        assert [(it.get("id"), it["observed"], refusal(it)) for it in again] == [
            (it.get("id"), it["observed"], refusal(it)) for it in first
        ]
        assert stored(cluster, name) == before
    # Whoever wants the results kept has them solved.
    assert head_of(cluster, scenarios(cluster, name, members)[0]) == pytest.approx(true_head(valley(), added=-100))


def test_a_batch_has_ended_when_its_command_returns(cluster, name, tmp_path):
    model = cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()["id"]
    for rate in range(1, 16):
        scenarios(cluster, name, [{"edits": [WELL | {"add": -rate}]}])
        [batch] = [batch for batch in cluster.ask("GET", "/v1/batches") if batch["model"] == model]
        assert batch["state"] == "finished"
        cluster.ask("DELETE", f"/v1/batches/{batch['id']}")


def test_discarded_members_are_told_again_by_the_cluster_and_do_not_hold_their_model(cluster, name, tmp_path):
    model = cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()["id"]
    members = [{"edits": [WELL | {"add": -rate}]} for rate in (100, 200)]
    first, again = (scenarios(cluster, name, members, "--discard") for _ in range(2))
    assert [(it["id"], it["observed"]) for it in again] == [(it["id"], it["observed"]) for it in first]
    assert not (cluster.home / "series").exists()
    assert model not in [batch["model"] for batch in cluster.ask("GET", "/v1/batches")]
    cluster.ask("DELETE", f"/v1/jobs/{first[0]['from_job']}")
    cluster.ask("DELETE", f"/v1/models/{model}")


def test_steps_go_on_without_their_client(cluster, basin, tmp_path):
    command = "series", basin, steps_file(tmp_path / "year.json", [MONTH, PUMPED] * 3)
    path = f"/v1/batches/{cluster.run(*command, '--detach').json()['id']}"
    batch = wait_until(lambda: (it := cluster.ask("GET", path))["state"] == "finished" and it, "the steps to end")
    lines = cluster.run(*command).lines
    assert [line["id"] for line in lines] == [member["job"] for member in batch["members"]]
    assert [line["from_job"] for line in lines[1:]] == [line["id"] for line in lines[:-1]]


def test_steps_that_are_too_large_for_one_plan_follow_each_other_all_the_same(cluster, basin, tmp_path):
    crowded = MONTH | {"edits": [{"row": 5, "column": 7, "layer": 3, "add": -500 / 8000}] * 8000}
    lines = cluster.run("series", basin, steps_file(tmp_path / "large.json", [crowded] * 3)).lines
    plain = cluster.run("series", basin, steps_file(tmp_path / "plain.json", [PUMPED] * 3)).lines
    assert [line["name"] for line in lines] == ["0", "1", "2"]
    np.testing.assert_allclose([it["observed"] for it in lines], [it["observed"] for it in plain], atol=1e-3)


def test_the_sweep_for_a_batchs_earlier_attempts_takes_no_certified_job(cluster, basin):
    plan = {"each": {"model": basin, "method": "gauss-seidel", "rtol": 1e-30}, "members": [{}]}
    for _ in range(2):
        path = f"/v1/batches/{(batch := cluster.ask(*cluster.following('POST', '/v1/batches', plan)))['id']}"
        wait_until(lambda path=path: cluster.ask("GET", path)["members"][0], "the member to be acknowledged")
        cluster.ask(*cluster.following("POST", f"{path}/cancel"))
        wait_until(lambda path=path: cluster.ask("GET", path)["members"][0]["outcome"], "the member to end")
    kept = cluster.run("submit", basin, "--key", f"series-{batch['id']}-0-member-7", "--wait").json()["id"]
    cluster.ask("DELETE", path)
    assert stored(cluster, basin)[0] == {kept}


def test_a_batch_does_not_delete_the_model_that_was_loaded_again_under_it(tmp_path):
    with LocalCluster(tmp_path, "--sites=2", "--workers=4") as cluster:
        load = ["load", save_system(tmp_path / "aquifer", *aquifer(40)), "--blocks", 4]
        old = cluster.run(*load).json()["id"]
        each = {"model": "aquifer", "method": "gauss-seidel", "rtol": 1e-30}
        plan = {"each": each, "members": [{}], "keep_only": [{"unknown": 7}]}
        path = f"/v1/batches/{cluster.ask('POST', '/v1/batches', plan)['id']}"
        job = wait_until(lambda: cluster.ask("GET", path)["members"][0], "the member to be acknowledged")["job"]
        cluster.kill("worker2"), cluster.kill("worker3")
        new = reload(cluster, load)
        wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{job}")["model"] == new, "the member to move")
        cluster.run("cancel", job)
        wait_until(lambda: cluster.ask("GET", path)["state"] == "finished", "the batch to finish")
        cluster.ask("DELETE", path)
        assert [model["id"] for model in cluster.ask("GET", "/v1/models")] == [old, new]


def test_a_job_does_not_move_to_the_same_data_under_another_name(tmp_path):
    with LocalCluster(tmp_path, "--sites=2", "--workers=4") as cluster:

        def wait_for_machines(*counts):
            machines = lambda: [site["machines"] for site in cluster.ask("GET", "/v1/cluster")["sites"]]  # noqa: E731
            wait_until(lambda: machines() == list(counts), f"sites of {counts} machines")

        models = {}
        for name, (absent, *machines) in {"theirs": ("worker3", 2, 1), "mine": ("worker1", 1, 2)}.items():
            cluster.kill(absent)
            wait_for_machines(*machines)
            models[name] = cluster.run("load", "basin:side=40", "--name", name).json()["id"]
            cluster.run("cluster", "up").json()
            wait_for_machines(2, 2)
        job = cluster.ask("POST", "/v1/jobs", {"model": "mine", "method": "gauss-seidel", "rtol": 1e-30})
        cluster.kill("worker2"), cluster.kill("worker3")
        status = lambda: cluster.ask("GET", f"/v1/jobs/{job['id']}")  # noqa: E731
        wait_until(lambda: cluster.ask("GET", "/v1/cluster")["sites"][1]["absent"], "the site to be missed")
        wait_until(lambda: status()["state"] == "paused" or status()["model"] != models["mine"], "it to pause or move")
        assert status()["model"] == models["mine"]
        twin = cluster.run("load", "basin:side=40", "--name", "mine").json()["id"]
        wait_until(lambda: status()["model"] == twin, "the job to move to its own model's twin")


def test_a_simulation_fails_if_its_last_step_is_deleted_before_it_is_written(cluster, name, tmp_path):
    store = write(through(range(1, 13), valley()), tmp_path / "days.zarr")
    with held_up(cluster, "simulate", store, "--name", name, "--out", tmp_path / "heads.zarr") as command:
        command.stdout.readline()
        path = f"/v1/simulations/{name}"
        jobs = wait_until(lambda: (it := cluster.ask("GET", path))["state"] == "finished" and it, "its end")[
            "certified"
        ]
        cluster.ask("DELETE", f"/v1/jobs/{jobs[-1]}")
        last = json.loads(command.stdout.read().splitlines()[-1])
        assert command.wait() == 2 and f"job {jobs[-1]} of step 11 was deleted before it was read" in refusal(last)


def test_a_deleted_step_is_passed_over_only_if_the_folder_has_its_very_heads(cluster, name, tmp_path):
    simulate = ["simulate", write(through([1, 2, 3], valley()), tmp_path / "days.zarr"), "--name", name]
    jobs = ids(cluster.run(*simulate, "--out", tmp_path / "heads"))
    cluster.ask("DELETE", f"/v1/jobs/{jobs[1]}")
    for options in ([], ["--out", tmp_path / "heads"]):
        again = cluster.run(*simulate, *options)
        assert ids(again) == jobs[::2] and "step 1" in again.stderr
    shutil.copy(tmp_path / "heads/0.npy", tmp_path / "heads/1.npy")
    for folder in ("heads", "empty"):
        assert "of step 1 was deleted" in refusal(cluster.run(*simulate, "--out", tmp_path / folder).json(2))


def renumber_receipts(folder, jobs):
    """As if the run that wrote here last had been on another cluster, whose jobs happened to have these numbers and keys."""
    file = folder / ".freewheel-receipts"
    receipts = [json.loads(line) for line in file.read_text().split()]
    for receipt, job in zip(receipts[-len(jobs) :], jobs, strict=True):
        receipt.update(job=job["id"], key=job["key"])
    file.write_text("\n".join(map(json.dumps, receipts)))


def test_another_clusters_files_are_not_taken_for_the_discarded_steps_of_a_series(cluster, basin, tmp_path):
    def run(step):
        file = steps_file(tmp_path / "year.json", [step] * 3)
        return cluster.run("series", basin, file, "--discard", "--out", tmp_path / "heads").lines

    first = run(MONTH)
    run(PUMPED)
    renumber_receipts(tmp_path / "heads", first)
    found = [(np.load(line["out"]).reshape(16, 16, 8)[5, 7, 3], line["observed"][0]) for line in run(MONTH)]
    assert len(found) == 3 and all(in_file == certified for in_file, certified in found)


@pytest.mark.parametrize("options", [[], ["--send"]], ids=["by the cluster", "by the client"])
def test_nor_for_those_of_a_simulation(cluster, name, tmp_path, options):
    def run(rain, keeping=("--discard",)):
        store = tmp_path / f"{rain}.zarr"
        if not store.exists():
            write(through([1, 2, 3], valley(rain=rain)), store)
        return cluster.run("simulate", store, "--name", f"{name}-{rain}", *keeping, "--out", out, *options)

    out = tmp_path / "heads"
    first, heads = run(1e-3).lines, np.load(out / "0.npy")
    assert ids(run(1e-3)) == [first[-1]["id"]]
    for file in out.glob("*.npy"):
        file.unlink()
    assert len(ids(run(5e-3, keeping=()))) == 3
    renumber_receipts(out, first)
    again = run(1e-3)
    if options:
        assert len(again.lines) == 3 and np.load(out / "0.npy") == pytest.approx(heads)
    else:
        assert again.status == 2 and "of step 0 was deleted" in refusal(again.lines[-1])


def test_a_nightly_command_gives_its_job_again_whatever_has_become_the_last(cluster, basin, tmp_path):
    def night(number):
        options = ["--night", number, "--from-job", "last", "--keep-last", 1, "--key", f"{basin}-{number}", "--wait"]
        return cluster.run("submit", basin, *options).json()["id"]

    night(1)
    second = night(2)
    wait_until(lambda: stored(cluster, basin)[0] == {second}, "the first night to go")
    assert night(2) == second

    np.save(tmp_path / "B.npy", np.ones((16 * 16 * 8, 2)))
    columns = ["submit", basin, "--rhs", tmp_path / "B.npy", "--from-job", "last", "--key", f"{basin}-B", "--wait"]
    assert ids(cluster.run(*columns)) == ids(cluster.run(*columns))


def test_steps_that_are_discarded_go_on_where_they_stopped_and_give_the_whole_table(cluster, basin, tmp_path):
    file, out, table = steps_file(tmp_path / "year.json", [MONTH, PUMPED] * 6), tmp_path / "out", tmp_path / "year.csv"
    command = ["series", basin, file, "--discard", "--table", table, "--out", out]
    seen = killed_after(2, cluster, *command)
    assert killed_after(5, cluster, *command)[:2] == seen
    newest = max(stored(cluster, basin)[0])
    whole = cluster.run(*command)
    jobs, rows = ids(whole), table.read_text()
    assert jobs[:2] == seen and newest in jobs[4:-1] and [len(it) for it in stored(cluster, basin)] == [2, 2]
    assert [line["out"] for line in whole.lines] == [str(out / f"{step}.npy") for step in range(12)]
    assert ids(cluster.run(*command)) == jobs and table.read_text() == rows

    # What was deleted and is not at hand must be solved again. The last step of a finished run stays.
    (out / "3.npy").unlink()
    assert not set(ids(cluster.run(*command))) & set(jobs) and jobs[-1] in stored(cluster, basin)[0]
    undisturbed = [line["observed"][0] for line in cluster.run("series", basin, file).lines]
    assert [float(row["value_0"]) for row in csv.DictReader(rows.splitlines())] == pytest.approx(undisturbed)
    assert (out / "3.npy").exists()


@pytest.mark.parametrize("options", [["--keep-every", 2], ["--discard"]], ids=["every other", "discard"])
def test_a_simulation_that_is_sent_goes_on_where_it_stopped(cluster, name, tmp_path, options):
    model, out = through(range(1, 13), valley()), tmp_path / "out"
    command = ["simulate", write(model, tmp_path / "days.zarr"), "--send", "--name", name, "--out", out, *options]
    killed_after(2, cluster, *command)
    newest = max(stored(cluster, name)[0])
    last = cluster.run(*command).json()
    assert head_of(cluster, last) == pytest.approx(true_head(model))
    assert cluster.run(*command).json()["id"] == last["id"] > newest
    kept = range(12) if "--discard" in options else range(1, 12, 2)
    assert {file.name for file in out.glob("*.npy")} == {f"{step}.npy" for step in kept}
    assert [len(it) for it in stored(cluster, name)] == ([1, 2] if "--discard" in options else [6, 7])


def test_a_simulation_that_is_sent_is_not_taken_up_on_a_store_whose_later_steps_have_changed(cluster, name, tmp_path):
    model = through([1, 2, 3], valley())
    command = ["simulate", write(model, tmp_path / "days.zarr"), "--send", "--keep-last", "--name", name]
    cluster.run(*command).json()
    write(model.assign(recharge=model.recharge.where(model.time != 2, 0)), tmp_path / "days.zarr")
    assert f"the model called {name} has other data" in refusal(cluster.run(*command).json(2))


def test_a_batch_from_the_last_job_does_not_take_its_own_member_for_that(cluster, name, tmp_path):
    cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()
    members, jobs = [{"stresses": str(tmp_path / "night.zarr")}], []
    for rain in (2e-3, 3e-3):
        write(valley(rain=rain)[STRESSES], tmp_path / "night.zarr")
        (first,), (again,) = (scenarios(cluster, name, members, "--from-job", "last") for _ in range(2))
        assert again["id"] == first["id"] and first["observed"] == pytest.approx([true_head(valley(rain=rain))])
        jobs.append(first)
    assert jobs[1]["from_job"] == jobs[0]["id"]


ENDLESS = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]


def test_a_members_model_that_has_outlived_its_job_goes_before_the_batch_ends(cluster, name, tmp_path):
    cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", name).json()
    origin = cluster.run("submit", name, "--wait").json()["id"]
    members = [{"edits": [WELL | {"add_diagonal": more}]} for more in (2, 3)]
    [batch] = scenarios(cluster, name, members, "--from-job", origin, *ENDLESS, "--detach")

    def read():
        return cluster.ask("GET", f"/v1/batches/{batch['id']}")

    first, second = wait_until(lambda: all(members := read()["members"]) and members, "both members to have jobs")
    # All that a coordinator has done if it dies between its two deletions.
    orphan = cluster.run("cancel", first["job"]).json()["model"]
    cluster.ask("DELETE", f"/v1/jobs/{first['job']}")
    kept = cluster.run("cancel", second["job"]).json()["model"]
    wait_until(lambda: read()["state"] == "finished", "the batch to end")
    assert {orphan, kept} & stored(cluster, name)[1] == {kept}


def test_a_model_is_not_deleted_from_under_a_simulation(cluster, name, tmp_path):
    store = write(through(np.cumsum(range(1, 1000)), valley()), tmp_path / "years.zarr")
    cluster.run("simulate", store, "--name", name, "--keep-last", "--detach").json()
    model = cluster.ask("GET", f"/v1/models/{name}")["id"]

    def is_past_its_first_step():
        (simulation,) = [it for it in cluster.run("simulations").json() if it["name"] == name]
        return simulation["certified"] and simulation["certified"][0] not in stored(cluster, name)[0]

    wait_until(is_past_its_first_step, "the first step to be discarded")
    status, answer = cluster.persist("DELETE", f"/v1/models/{model}")
    assert status == 409 and b"cancel it first" in answer
    cluster.run("simulations", "--cancel", name).json()
    for job in stored(cluster, name)[0]:
        cluster.ask("DELETE", f"/v1/jobs/{job}")
    cluster.ask("DELETE", f"/v1/models/{model}")


def test_a_series_goes_on_after_the_job_that_it_starts_from_was_cancelled(cluster, basin, tmp_path):
    """Six endless jobs keep it in the queue."""
    endless = [cluster.run("submit", basin, *ENDLESS).json()["id"] for _ in range(6)]
    command = "series", basin, steps_file(tmp_path / "steps.json", [MONTH, PUMPED])
    with held_up(cluster, *command) as first:
        [origin] = wait_until(lambda: stored(cluster, basin)[0] - set(endless), "it to be submitted")
        for job in (origin, *endless):
            cluster.run("cancel", job).json()
        assert first.wait(60) == NOT_CERTIFIED
    jobs = ids(cluster.run(*command))
    assert ids(cluster.run(*command)) == jobs
    cluster.ask("DELETE", f"/v1/jobs/{origin}")
    assert ids(cluster.run(*command)) == jobs


def test_a_series_does_not_start_from_a_step_that_a_simulation_may_yet_delete(cluster, name, tmp_path):
    store = write(through(np.arange(1, 3000), valley()), tmp_path / "days.zarr")
    cluster.run("simulate", store, "--name", name, "--keep-last", "--detach").json()
    try:
        wait_until(
            lambda: any(it["name"] == name and it["certified"] for it in cluster.run("simulations").json()), "a step"
        )
        [line] = scenarios(cluster, name, [{"edits": [WELL | {"add": -100}]}], "--from-job", "last")
        assert "has times" in refusal(line)
    finally:
        cluster.run("simulations", "--cancel", name).json()


def test_a_series_does_not_start_from_a_member_of_a_batch_that_may_yet_delete_it(cluster, basin, tmp_path):
    night = cluster.run("submit", basin, "--wait").json()["id"]
    plan = {"each": {"model": basin, "priority": "low"}, "members": [{"night": at} for at in range(1, 2000)]}
    batch = f"/v1/batches/{cluster.ask('POST', '/v1/batches', plan)['id']}"
    try:
        wait_until(lambda: (cluster.ask("GET", batch)["members"][0] or {}).get("outcome"), "a member to end")
        file = steps_file(tmp_path / "steps.json", [MONTH])
        assert cluster.run("series", basin, file, "--from-job", "last").json()["from_job"] == night
    finally:
        cluster.ask("POST", f"{batch}/cancel")


def test_a_model_is_not_deleted_from_under_steps_that_are_on_other_models(cluster, basin, tmp_path):
    batch = cluster.run("series", basin, steps_file(tmp_path / "long.json", [MONTH] * 5000), "--detach").json()
    path = f"/v1/batches/{batch['id']}"
    try:
        wait_until(lambda: (cluster.ask("GET", path)["members"][0] or {}).get("outcome"), "the first step")
        cluster.ask("DELETE", f"/v1/jobs/{cluster.ask('GET', path + '/plan')['each']['from_job']}")
        status, answer = cluster.persist("DELETE", f"/v1/models/{batch['model']}")
        assert status == 409 and f"batch {batch['id']} uses this model".encode() in answer
    finally:
        cluster.ask("POST", f"{path}/cancel")
