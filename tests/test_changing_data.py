"""Data is known by its content. A path or a name that has come to mean other data never gives the answers of the old."""

import json
import shutil

import numpy as np
import pytest
import xarray as xr

import random_changes
from lab import CommandFailed, Fleet, Lab, wait_until
from local_cluster import LocalCluster
from test_zarr import with_a_folder_for_each_site
from valley import STRESSES, WELL, field, head_of, refusal, scenarios, through, true_head, valley, write

sealed_or_not = pytest.mark.parametrize("seal", [False, True], ids=["unsealed", "sealed"])
TIMES_ONE = {"conductivity": [{"factor": 1}]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
        yield cluster


@pytest.fixture
def name(tmp_path):
    return f"{tmp_path.name}-{abs(hash(tmp_path))}"


def load(cluster, name, store):
    return cluster.run("load", store, "--name", name, "--blocks", 2).json()


def heads(lines):
    return pytest.approx([line["observed"][0] if line.get("certified") else refusal(line) for line in lines], abs=1e-4)


def delete_with_its_jobs(cluster, model):
    for job in cluster.ask("GET", "/v1/jobs"):
        if job["model"] == model["id"]:
            cluster.ask("DELETE", f"/v1/jobs/{job['id']}")
    cluster.ask("DELETE", f"/v1/models/{model['id']}")


@sealed_or_not
def test_a_batch_on_new_files_at_the_same_paths_is_solved_anew_and_one_on_the_same_files_is_not(
    cluster, name, tmp_path, seal
):
    load(cluster, name, write(valley(), tmp_path / "valley.zarr"))
    night, draw = str(tmp_path / "night.zarr"), str(tmp_path / "draw.zarr")
    members = [{"stresses": night}, {"conductivity": [{"field": draw}]}]
    for factor in (2, 3):
        write(valley(rain=factor * 1e-3)[STRESSES], night, seal)
        write(field(factor), draw, seal)
        lines = scenarios(cluster, name, members)
        assert heads(lines) == [true_head(valley(rain=factor * 1e-3)), true_head(valley(), factor)]
        assert [line["id"] for line in scenarios(cluster, name, members)] == [line["id"] for line in lines]

    plan = {"each": {"model": name}, "members": members}
    first = cluster.ask("POST", "/v1/batches", plan)["id"]
    assert cluster.ask("POST", "/v1/batches", plan)["id"] == first
    write(field(4), draw, seal)
    assert cluster.ask("POST", "/v1/batches", plan)["id"] != first


def test_a_member_whose_store_changes_before_its_turn_or_is_missing_fails_alone(cluster, name, tmp_path):
    load(cluster, name, write(valley(), tmp_path / "valley.zarr"))
    night = write(valley(rain=2e-3)[STRESSES], tmp_path / "night.zarr")
    members = [{"stresses": night}, {"stresses": str(tmp_path / "missing.zarr")}, {}]
    lines = scenarios(cluster, name, members)
    assert [line.get("certified") for line in lines] == [True, None, True] and "missing.zarr" in refusal(lines[1])

    # The same plan with the hashes that it was begun with, as if its members' turn came only now.
    plan = cluster.ask("GET", f"/v1/batches/{cluster.ask('GET', '/v1/batches')[-1]['id']}/plan")
    write(valley(rain=3e-3)[STRESSES], night)
    plan["each"]["rtol"] = 1e-9
    lines = cluster.run("batches", cluster.ask("POST", "/v1/batches", plan)["id"]).lines
    assert "night.zarr has changed since its series was begun" in refusal(lines[0]) and lines[2]["certified"]


def test_a_relative_path_is_from_the_users_folder_and_never_from_the_workers(tmp_path, monkeypatch):
    for day, factor in ("monday", 2), ("tuesday", 3):
        write(valley(rain=factor * 1e-3)[STRESSES], tmp_path / day / "night.zarr")
        write(field(factor), tmp_path / day / "draw.zarr")
    members = [{"stresses": "night.zarr"}, {"conductivity": [{"field": "draw.zarr"}]}]
    monkeypatch.chdir(tmp_path / "monday")
    with LocalCluster(tmp_path / "home", "--sites=1", "--workers=2") as cluster:
        monkeypatch.chdir(tmp_path / "tuesday")
        load(cluster, "valley", write(valley(), tmp_path / "valley.zarr"))
        assert heads(scenarios(cluster, "valley", members)) == [true_head(valley(rain=3e-3)), true_head(valley(), 3)]

        for member in members:
            status, answer = cluster.persist("POST", "/v1/jobs", {"model": "valley", **member})
            assert status == 400 and b"is a relative path" in answer
        batch = cluster.ask("POST", "/v1/batches", {"each": {"model": "valley"}, "members": members})
        assert ["is a relative path" in refusal(line) for line in cluster.run("batches", batch["id"]).lines] == [
            True
        ] * 2


def test_time_steps_on_a_new_field_at_the_same_path_are_solved_anew(cluster, name, tmp_path):
    load(cluster, name, write(valley(), tmp_path / "valley.zarr"))
    step = {"duration": 1e9, "conductivity": [{"field": str(tmp_path / "draw.zarr")}]}
    (file := tmp_path / "steps.json").write_text(
        json.dumps({"storage": [{"capacity": 1}], "steps": [step], "observe": [WELL]})
    )
    for factor in (2, 3):
        write(field(factor), tmp_path / "draw.zarr")
        assert heads(cluster.run("series", name, file).lines) == [true_head(valley(), factor)]


def test_what_is_derived_from_a_model_does_not_outlast_it_under_its_name(cluster, name, tmp_path):
    for k in (5.0, 20.0):
        model = load(cluster, name, write(valley(k), tmp_path / "valley.zarr"))
        tight = {"conductivity": [{"factor": 0.5}]}
        job = cluster.ask("POST", "/v1/jobs", {"model": name, **tight})
        assert head_of(cluster, cluster.run("watch", job["id"]).json()) == pytest.approx(true_head(valley(k), 0.5))
        assert heads(scenarios(cluster, name, [tight])) == [true_head(valley(k), 0.5)]
        delete_with_its_jobs(cluster, model)


def test_a_name_with_a_plus_before_its_digits_is_not_taken_for_a_number(cluster, name, tmp_path):
    other = cluster.run("load", write(valley(k=1.0), tmp_path / "other.zarr"), "--name", name).json()["id"]
    cluster.run("load", write(valley(), tmp_path / "valley.zarr"), "--name", f"+{other}").json()
    (edits := tmp_path / "edits.json").write_text(json.dumps([WELL | {"add": -100}]))
    job = cluster.run("submit", f"+{other}", "--edits", edits, "--wait").json()
    assert head_of(cluster, job) == pytest.approx(true_head(valley(), added=-100))


def test_steps_with_rows_of_their_own_are_of_the_model_that_has_the_name_now(cluster, name, tmp_path):
    for k in (5.0, 20.0):
        model = through([1, 3], valley(k))
        last = cluster.run("simulate", write(model, tmp_path / "days.zarr"), "--name", name).json()
        assert head_of(cluster, last) == pytest.approx(true_head(model))
        delete_with_its_jobs(cluster, cluster.ask("GET", f"/v1/models/{name}"))


def test_the_key_of_a_deleted_night_with_a_model_of_its_own_takes_another_night(cluster, name, tmp_path):
    load(cluster, name, write(valley().assign(convertible=True), tmp_path / "valley.zarr"))
    found = []
    for rate in (-100.0, -200.0):
        night = write(valley(rate=rate)[STRESSES], tmp_path / "night.zarr")
        job = cluster.run("submit", name, "--stresses", night, "--key", name, "--wait").json()
        found.append(cluster.run("budget", job["id"]).json()["wells"]["outflow"])
        cluster.ask("DELETE", f"/v1/jobs/{job['id']}")
    assert found == pytest.approx([100, 200])


@pytest.mark.parametrize("options", [[], ["--send"]], ids=["read by the workers", "sent"])
@pytest.mark.parametrize("chunks", [{}, {"chunks": (3, 3), "shards": (12, 12)}], ids=["chunks", "shards"])
def test_a_conductivity_is_refused_once_an_unsealed_store_has_changed(cluster, name, tmp_path, options, chunks):
    store = write(valley(), tmp_path / "valley.zarr", encoding={"recharge": chunks})
    cluster.run("simulate", store, "--name", name, *options).json()
    assert heads(scenarios(cluster, name, [{"conductivity": [{"factor": 2}]}])) == [true_head(valley(), 2)]
    write(valley(rain=3e-3)[["recharge"]], store, mode="r+")
    as_stored, scaled, tonight = scenarios(cluster, name, [{}, TIMES_ONE, TIMES_ONE | {"stresses": store}])
    assert f"the recharge of {store} has changed" in refusal(scaled)
    assert heads([as_stored, tonight]) == [true_head(valley()), true_head(valley(rain=3e-3))]

    write(valley(k=7.0), store, encoding={"recharge": chunks})
    assert f"the k of {store} has changed" in refusal(*scenarios(cluster, name, [TIMES_ONE]))


def test_but_not_for_a_stray_file_that_has_come_since(cluster, name, tmp_path):
    # It is sent, so that no worker remembers its files.
    cluster.run("simulate", write(valley(rain=7e-4), tmp_path / "valley.zarr"), "--name", name, "--send").json()
    (tmp_path / "valley.zarr/recharge/.DS_Store").write_bytes(b"junk")
    assert heads(scenarios(cluster, name, [{"conductivity": [{"factor": 2}]}])) == [true_head(valley(rain=7e-4), 2)]


@pytest.mark.parametrize("event", ["changed", "deleted", "sealed"])
def test_nor_for_one_that_was_there_at_the_load(cluster, name, tmp_path, event):
    model = valley(rain=8e-4)
    store, stray = write(model, tmp_path / "valley.zarr"), tmp_path / "valley.zarr/k/.DS_Store"
    stray.write_bytes(name.encode())
    loaded = cluster.run("simulate", store, "--name", name, "--send").json()
    if event == "sealed":
        cluster.run("seal", store).json()
    else:
        stray.write_bytes(b"other junk") if event == "changed" else stray.unlink()
    members = [{"conductivity": [{"factor": 2}]}, {"stresses": store}]
    assert heads(scenarios(cluster, name, members)) == [true_head(model, 2), true_head(model)]
    if event != "sealed":
        assert cluster.run("simulate", store, "--name", name, "--send").json()["id"] == loaded["id"]


def test_a_simulation_stops_where_its_unsealed_store_changes_and_goes_on_once_that_is_put_back(cluster, name, tmp_path):
    model = through([1, 2, 3], valley())
    store = write(model, tmp_path / "days.zarr")
    write(model.assign(recharge=2 * model.recharge), tmp_path / "wetter.zarr")
    chunk, wetter = (next((tmp_path / it / "recharge/c").rglob("0/0/0")) for it in ("days.zarr", "wetter.zarr"))
    cluster.run("simulate", store, "--name", name, "--rtol", 1e-6).json()
    shutil.copy(chunk, tmp_path / "chunk")
    shutil.copy(wetter, chunk)
    # This takes the steps of the stored model, as one that was running would take its later ones.
    cluster.ask("POST", "/v1/simulations", {"each": {"model": name}})
    path = f"/v1/simulations/{name}"
    stopped = wait_until(lambda: (it := cluster.ask("GET", path))["state"] != "running" and it, "its end")
    assert stopped["state"] == "failed" and f"the recharge of {store} has changed" in refusal(stopped)

    shutil.copy(tmp_path / "chunk", chunk)
    assert head_of(cluster, cluster.run("simulate", store, "--name", name).json()) == pytest.approx(true_head(model))


@pytest.mark.parametrize("options", [[], ["--send", "--keep-last"]], ids=["read by the workers", "sent"])
def test_a_finished_simulation_is_not_given_for_a_sealed_store_that_has_changed(cluster, name, tmp_path, options):
    model = through([1, 2, 3], valley())
    store = write(model, tmp_path / "days.zarr", True, encoding={"recharge": {"chunks": (12, 12, 1)}})
    cluster.run("simulate", store, "--name", name, *options).json()
    write((model.recharge * xr.DataArray([1, 1, 3], dims="time")).to_dataset(name="recharge"), store, mode="r+")
    again = cluster.run("simulate", store, "--name", name, *options).json(2)
    assert "recharge has got other contents in its file c/0/0/2" in refusal(again)


def test_a_seal_is_not_trusted_for_what_a_night_or_a_field_leaves_unread(cluster, name, tmp_path):
    load(cluster, name, write(valley(), tmp_path / "valley.zarr", True))
    night = shutil.copytree(tmp_path / "valley.zarr", tmp_path / "night.zarr")
    write(valley()[["fixed_head"]] + 5, night, mode="r+")
    refused = cluster.run("submit", name, "--stresses", night).json(2)
    assert "fixed_head has got other contents" in refusal(refused)

    member = {"conductivity": [{"field": write(field(2.0), tmp_path / "draw.zarr", True)}]}
    assert heads(scenarios(cluster, name, [member])) == [true_head(valley(), 2)]
    cluster.ask("POST", "/v1/jobs", {"model": name, **member})
    write(field(4.0), tmp_path / "draw.zarr", mode="r+")
    assert "multiplier has got other contents" in refusal(*scenarios(cluster, name, [member]))
    assert b"multiplier has got other contents" in cluster.call("POST", "/v1/jobs", {"model": name, **member})[1]


def test_a_model_whose_rows_were_edited_is_not_assembled_anew_from_its_store(cluster, name, tmp_path):
    load(cluster, name, write(valley(), tmp_path / "valley.zarr"))
    job = cluster.ask("POST", "/v1/jobs", {"model": name, "edits": [{"column": [3, 6], "scale_couplings": 0.01}]})
    as_stored, scaled = scenarios(cluster, job["model"], [{}, TIMES_ONE])
    assert as_stored["certified"] and "was made by edits or by a night's wells" in refusal(scaled)


def test_a_nights_wells_in_a_water_table_leave_its_model_as_it_was_loaded(cluster, name, tmp_path):
    load(cluster, name, write(valley().assign(convertible=True), tmp_path / "valley.zarr"))
    (before,) = (line["observed"][0] for line in scenarios(cluster, name, [{}]))
    night = write(valley(rate=-100.0)[STRESSES], tmp_path / "night.zarr")
    job = cluster.run("submit", name, "--stresses", night, "--wait").json()
    assert heads(scenarios(cluster, job["model"], [{}, TIMES_ONE])) == [before] * 2


def test_a_conductivity_on_a_model_that_has_one_multiplies_both(cluster, name, tmp_path):
    load(cluster, name, write(valley(), tmp_path / "valley.zarr"))
    draw = write(field(2.0), tmp_path / "draw.zarr")
    # An edit to the coefficients needs the other conductivities as a stored model.
    asked = {"model": name, "conductivity": [{"field": draw}], "edits": [WELL | {"add_diagonal": 1}]}
    edited = cluster.ask("GET", f"/v1/models/{cluster.ask('POST', '/v1/jobs', asked)['model']}")
    job = {"model": edited["derivation"]["parent"]}
    assert heads(scenarios(cluster, job["model"], [{"conductivity": [{"factor": 3}]}])) == [true_head(valley(), 6)]
    write(field(5.0), draw)
    assert f"the multiplier of {draw} has changed" in refusal(*scenarios(cluster, job["model"], [TIMES_ONE]))


def test_a_night_that_is_a_whole_model_must_have_every_boundary(cluster, name, tmp_path):
    lake = {"general_head": xr.where(valley().x == 1150, 15.0, np.nan), "general_head_conductance": 50.0}
    load(cluster, name, write(valley().assign(lake | {"initial_head": 1.0}), tmp_path / "valley.zarr"))
    refused = cluster.run("submit", name, "--stresses", write(valley(), tmp_path / "night.zarr")).json(2)
    assert "a whole model that lacks the general_head" in refusal(refused)
    cluster.run("submit", name, "--stresses", write(valley().assign(lake), tmp_path / "night.zarr")).json()


def test_a_small_model_is_not_made_from_another_copy_than_that_at_the_site_which_is_asked(tmp_path):
    store, night = "/proc/self/cwd/valley.zarr", "/proc/self/cwd/night.zarr"
    for site in range(3):
        (tmp_path / f"site{site}").mkdir()
    with Lab(Fleet.ideal(6)) as lab:
        cluster = with_a_folder_for_each_site(lab, tmp_path)
        home = cluster.coordinator().site
        near = [next(worker for worker in cluster.workers if worker.site != home)]
        there, here = (tmp_path / f"site{site}" for site in (home, near[0].site))
        for seal in (False, True):
            write(valley(5.0), there / "valley.zarr", seal)
            write(valley(20.0), here / "valley.zarr", seal)
            with pytest.raises(CommandFailed, match="differs in k "):
                cluster.client("load", store, via=near)
        write(valley(20.0), there / "valley.zarr", True)
        cluster.client("load", store, via=near)

        # A site that has no copy has no other one.
        write(valley(rain=2e-3)[STRESSES], there / "night.zarr")
        assert cluster.client("submit", "valley", "--stresses", night, "--wait", via=near)["certified"]
        write(valley(rain=3e-3)[STRESSES], here / "night.zarr")
        with pytest.raises(CommandFailed, match="differs in recharge "):
            cluster.client("submit", "valley", "--stresses", night, via=near)


@pytest.mark.parametrize("seed", range(2))
def test_every_answer_is_of_the_data_that_was_meant_whatever_is_rewritten_and_reloaded(cluster, seed):
    assert random_changes.trial(cluster, seed)["right"] >= 10
