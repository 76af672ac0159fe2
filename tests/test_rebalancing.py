"""A model follows the sites that there are: by one command, or by itself once one has stayed away."""

import re
import shutil
import time
from collections import defaultdict

import numpy as np
import pytest
import xarray as xr

import freewheel
from lab import wait_until
from local_cluster import LocalCluster
from open_bugs import Breach
from support import aquifer, save_system
from test_exports import transient
from test_nights import varied, write_stresses
from test_reloads import switch_off_a_site
from test_spares import Sites
from test_zarr import plain, write
from valley import refusal, scenarios, through, true_head, valley
from valley import write as write_anew

ENDLESS = {"method": "gauss-seidel", "rtol": 1e-30, "status_share": 0, "priority": "low"}


def heads(cluster, job):
    cluster.run("fetch", job["id"], "--out", cluster.home / "x.npy").json()
    return np.load(cluster.home / "x.npy")


def test_a_new_site_gets_its_share_of_every_kind_of_model_and_jobs_go_on_from_the_last_result(tmp_path):
    loads = {
        "matrix": save_system(tmp_path / "matrix", *aquifer(60)),
        "mesh": "mesh:side=60",
        "valley": write(varied("table"), tmp_path / "valley.zarr"),
        "gone": write(varied("linear"), tmp_path / "gone.zarr"),
    }
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        switch_off_a_site(cluster)
        wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
        models = {name: cluster.run("load", source, "--blocks", 12).json()["id"] for name, source in loads.items()}
        results = {name: cluster.run("submit", name, "--rtol", 1e-6, "--wait").json() for name in loads}
        shutil.rmtree(loads["gone"])
        cluster.run("cluster", "up").json()

        for name, last in results.items():
            twin = cluster.run("rebalance", name).json()
            assert twin["former"] == models[name] and len(twin["blocks"]) == 3
            assert name == "gone" or cluster.run("load", loads[name]).json()["id"] == twin["id"]
            # A job with a reduction reports the residual of its guess, which may be too near rounding to reduce.
            tolerance = "--reduction", 0.01, "--rtol", 1e-8
            submit = ["submit", name, "--from-job", "last", *tolerance, "--key", name, "--wait"]
            job = cluster.run(*submit).json()
            assert (job["model"], job["from_job"]) == (twin["id"], last["id"])
            assert job["starting_residual"] <= 1.01 * last["absolute_residual"] and job["relative_residual"] <= 1e-8
            assert cluster.run(*submit).json()["id"] == job["id"]
            np.testing.assert_allclose(heads(cluster, job), heads(cluster, last), rtol=0.01)
            cluster.run("verify", job["id"]).json()
            # Without a reduction a guess may be passed over. Sweeps from zero would end just under this tolerance.
            plain = "submit", name, "--from-job", last["id"], "--rtol", 0.01, "--method", "gauss-seidel", "--wait"
            assert cluster.run(*plain).json()["relative_residual"] < 1e-4


def test_work_moves_by_itself_if_it_can_and_says_why_if_it_cannot(tmp_path, monkeypatch, copies):
    def status(job):
        return cluster.ask("GET", f"/v1/jobs/{job['id']}")

    monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "11")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        valley = varied("linear")
        for name in ("valley", "gone", "idle"):
            cluster.run("load", write(valley, tmp_path / f"{name}.zarr"), "--blocks", 6).json()
        shutil.rmtree(tmp_path / "gone.zarr")
        night = str(write_stresses(valley.assign(recharge=2 * valley.recharge), tmp_path / "night.zarr"))
        kinds = [
            {},
            {"stresses": night, "edits": [{"row": 9, "column": 9, "layer": 1, "add": -1}]},
            {"edits": [{"row": [5, 9], "scale_couplings": 0.5}]},
            {"conductivity": [{"layer": 0, "factor": 2}]},
        ]
        jobs = [cluster.ask("POST", "/v1/jobs", {"model": "valley"} | ENDLESS | kind) for kind in kinds]
        stranded = cluster.ask("POST", "/v1/jobs", {"model": "gone"} | ENDLESS)
        cluster.stop_without_spares(2, stranded["model"])

        assert cluster.run("submit", "valley", "--stresses", night, "--wait").json()["certified"]
        for job in jobs:
            wait_until(lambda: (it := status(job))["model"] != job["model"] and it["state"] == "running", "it to move")
        wait_until(lambda: "gone.zarr" in (status(stranded)["message"] or ""), "the other to say why it stays")
        assert [model["name"] for model in cluster.ask("GET", "/v1/models")].count("idle") == 1
        cluster.run("cluster", "up").json()
        wait_until(lambda: status(stranded)["state"] == "running", "it to go on where it was")


def test_jobs_whose_requests_are_not_kept_move_with_the_spares_of_their_right_hand_sides(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_ONE_JOB_AT_A_TIME", "true")
    monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "11")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:

        def status(job):
            return cluster.ask("GET", f"/v1/jobs/{job['id']}")

        def have_crossed():
            datasets = {path.name.split("-")[0] for path in cluster.folder.glob("*/data/blobs/*-0-*")}
            sites = [[{*map(cluster.site_of, names)} for names in cluster.holders(it)] for it in datasets]
            return sum(len(blocks) == 6 and min(map(len, blocks)) > 1 for blocks in sites) == vectors

        model = cluster.run("load", "basin:side=48", "--blocks", 6).json()
        np.save(file := tmp_path / "b.npy", np.arange(float(model["unknowns"])))
        endless = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]
        np.save(guess := tmp_path / "x.npy", np.ones(model["unknowns"]))
        ahead = cluster.ask("POST", "/v1/jobs", {"model": "basin"} | ENDLESS | {"priority": "high"})
        wells = [{"row": at // 48, "column": at % 48, "layer": 0, "add": -1} for at in range(1000)]
        jobs = [
            cluster.run("submit", "basin", "--rhs", file, "--x0", file, *endless).json(),
            cluster.ask("POST", "/v1/jobs", {"model": "basin", "edits": wells} | ENDLESS),
            cluster.run("submit", "basin", "--rhs", file, "--x0", guess, "--reduction", 1e-30, *endless).json(),
            cluster.run("submit", "basin", "--x0", guess, "--reduction", 1e-30, *endless).json(),
        ]
        vectors = 1 + 1 + 2 + 1
        wait_until(have_crossed, "their right-hand sides to have spares")
        cluster.destroy(cluster.at(2))
        wait_until(lambda: all(status(job)["model"] != job["model"] for job in jobs), "their moves", 120)
        cluster.run("cancel", ahead["id"]).json()
        for _ in jobs:
            job, *_ = wait_until(lambda: [it for it in jobs if status(it)["state"] == "running"], "the next to run")
            cluster.run("cancel", job["id"]).json()


def test_so_do_such_jobs_that_were_not_queued(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "11")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:

        def status(job):
            return cluster.ask("GET", f"/v1/jobs/{job['id']}")

        def have_crossed():
            datasets = {path.name.split("-")[0] for path in cluster.folder.glob("*/data/blobs/*-0-*")}
            sites = [[{*map(cluster.site_of, names)} for names in cluster.holders(it)] for it in datasets]
            return sum(len(blocks) == 6 and min(map(len, blocks)) > 1 for blocks in sites) == len(jobs)

        model = cluster.run("load", "basin:side=48", "--blocks", 6).json()
        np.save(file := tmp_path / "b.npy", np.arange(float(model["unknowns"])))
        endless = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]
        wells = [{"row": at // 48, "column": at % 48, "layer": 0, "add": -1} for at in range(1000)]
        jobs = [
            cluster.run("submit", "basin", "--rhs", file, "--x0", file, *endless).json(),
            cluster.ask("POST", "/v1/jobs", {"model": "basin", "edits": wells} | ENDLESS),
        ]
        wait_until(have_crossed, "their right-hand sides to have spares")
        cluster.destroy(cluster.at(2))
        for job in jobs:
            wait_until(lambda: (it := status(job))["model"] != job["model"] and it["state"] == "running", "a move", 120)
            cluster.run("cancel", job["id"]).json()


def test_a_long_queue_leaves_a_lost_site_a_few_jobs_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "11")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        model = cluster.run("load", "basin:side=16", "--blocks", 3).json()
        for _ in range(6):
            cluster.ask("POST", "/v1/jobs", {"model": "basin"} | ENDLESS | {"priority": "high"})
        np.save(file := tmp_path / "b.npy", np.random.default_rng(0).random((model["unknowns"], 150)))
        assert cluster.run("submit", "basin", "--rhs", file).status == 0

        def have_crossed():
            sites = defaultdict(set)
            for name in cluster.workers:
                for path in cluster.data(name).glob("blobs/*-[012]-*"):
                    sites[path.name].add(cluster.site_of(name))
            return sum(len(it) > 1 for it in sites.values()) >= 3 * 150

        def have_moved():
            logs = "".join(map(cluster.log, cluster.at(0) + cluster.at(1)))
            begun = logs.count("moving work away") - logs.count("work could not move")
            moved = [job["model"] != model["id"] for job in cluster.ask("GET", "/v1/jobs")]
            assert begun - sum(moved) <= 48 * max(1, logs.count("coordinating term"))
            return sum(moved) == 6 + 150

        wait_until(have_crossed, "their right-hand sides to have spares", 180)
        cluster.destroy(cluster.at(2))
        wait_until(have_moved, "all to move", 240)


def test_last_is_a_job_that_has_moved_even_once_its_first_model_is_deleted(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "11")
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        model = cluster.run("load", "basin:side=48", "--blocks", 6).json()["id"]
        ahead = cluster.ask("POST", "/v1/jobs", {"model": "basin"} | ENDLESS | {"priority": "high"})["id"]
        waiting = cluster.run("submit", "basin").json()["id"]
        switch_off_a_site(cluster)
        cluster.run("cancel", ahead).json()
        cluster.run("delete", "--job", ahead).json()
        moved = cluster.run("watch", waiting).json()
        assert model < moved["id"] < moved["model"]
        cluster.run("delete", "--model", model).json()
        assert cluster.run("submit", "basin", "--from-job", "last", "--wait").json()["from_job"] == moved["id"]


@pytest.mark.parametrize("has_crossed", [False, True])
def test_a_simulation_that_has_grown_is_solved_on_its_twin(tmp_path, has_crossed):
    whole = through([1, 2, 3, 4], valley())
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:

        def simulate(model):
            return cluster.run("simulate", write_anew(model, tmp_path / "days.zarr"))

        simulate(whole.isel(time=slice(2))).json()
        cluster.await_spares([job := simulate(whole.isel(time=slice(3))).json()])
        layout = cluster.ask("GET", f"/v1/models/{job['model']}/layout")
        site = int(layout["sites"][layout["blocks"][0]["site"]].removeprefix("site"))
        if not has_crossed:
            cluster.stop(*cluster.workers)
            for path in cluster.folder.glob(f"*/data/blobs/{job['snapshot']}-*"):
                path.unlink()
            for name in {*cluster.workers} - {*cluster.at(site)}:
                cluster.start(name)
        cluster.destroy(cluster.at(site))
        wait_until(lambda: any(site["absent"] for site in cluster.run("workers").json()["sites"]), "its absence")
        twin = cluster.run("rebalance", "days").json()["id"]
        assert "its k has changed" in refusal(simulate(whole.assign(k=6.0)).lines[-1])
        last = simulate(whole).json()
        assert last["model"] == twin != job["model"]
        assert heads(cluster, last)[6 * 12 + 8] == pytest.approx(true_head(whole))


def test_a_simulation_goes_on_at_its_twin_just_after_the_coordinator_has_changed(tmp_path):
    whole = through([1, 2, 3], valley())
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        job = cluster.run("simulate", write_anew(whole.isel(time=slice(2)), tmp_path / "days.zarr")).json()
        cluster.await_spares([job])
        layout = cluster.ask("GET", f"/v1/models/{job['model']}/layout")
        lost = cluster.at(int(layout["sites"][layout["blocks"][0]["site"]].removeprefix("site")))
        cluster.destroy(lost)
        wait_until(lambda: any(site["absent"] for site in cluster.run("workers").json()["sites"]), "its absence")
        twin = cluster.run("rebalance", "days").json()["id"]
        store = write_anew(whole, tmp_path / "days.zarr")
        cluster.stop(*cluster.workers)
        for name in {*cluster.workers} - {*lost}:
            cluster.start(name)
        last = cluster.run("simulate", store).json()
        assert (last["model"], last["from_job"]) == (twin, job["id"])


def test_a_simulation_goes_on_from_the_spares_of_its_last_heads(tmp_path):
    whole = through([1, 2, 3], valley())
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        job = cluster.run("simulate", write_anew(whole.isel(time=slice(2)), tmp_path / "days.zarr")).json()
        cluster.await_spares([job])
        layout = cluster.ask("GET", f"/v1/models/{job['model']}/layout")
        cluster.destroy(cluster.at(int(layout["sites"][layout["blocks"][0]["site"]].removeprefix("site"))))
        wait_until(lambda: any(site["absent"] for site in cluster.run("workers").json()["sites"]), "its absence")
        cluster.run("rebalance", "days").json()
        last = cluster.run("simulate", write_anew(whole, tmp_path / "days.zarr")).json()
        assert last["from_job"] == job["id"]


@pytest.mark.parametrize("afterwards", ["forgotten", "rebuilt"])
def test_a_daily_store_of_heads_grows_on_without_a_site(tmp_path, afterwards):
    whole, out = transient(plain(300), [30, 60, 90, 120, 150]), tmp_path / "heads.zarr"
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:

        def simulate(steps):
            store = write_anew(whole.isel(time=slice(steps)), tmp_path / "days.zarr")
            last = cluster.run("simulate", store, "--out", out, "--discard").json()
            assert cluster.run("verify", last["id"]).json()["verified"]
            return last

        cluster.await_spares([before := simulate(2)])
        cluster.destroy(cluster.at(2))
        wait_until(lambda: any(site["absent"] for site in cluster.run("workers").json()["sites"]), "its absence")
        twin = cluster.run("rebalance", "days").json()["id"]
        without = simulate(4)
        assert without["model"] == twin and cluster.ask("GET", "/v1/simulations/days")["certified"][1] == before["id"]
        cluster.run(*(["forget", "site2"] if afterwards == "forgotten" else ["cluster", "up"])).json()
        assert simulate(5)["from_job"] == without["id"]
        cluster.run("simulate", tmp_path / "days.zarr", "--name", "whole", "--out", tmp_path / "whole.zarr").json()
        np.testing.assert_allclose(xr.open_zarr(out)["head"], xr.open_zarr(tmp_path / "whole.zarr")["head"], atol=1e-4)


def test_a_simulation_that_goes_on_at_a_twin_is_not_deleted_with_its_first_model(tmp_path):
    whole, out = transient(plain(300), [30, 60, 90, 120, 150]), tmp_path / "heads.zarr"
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:

        def simulate(steps):
            store = write_anew(whole.isel(time=slice(steps)), tmp_path / "days.zarr")
            return cluster.run("simulate", store, "--out", out, "--discard").json()

        cluster.await_spares([simulate(2)])
        first = cluster.ask("GET", "/v1/simulations/days")["model"]
        cluster.destroy(cluster.at(2))
        wait_until(lambda: any(site["absent"] for site in cluster.run("workers").json()["sites"]), "its absence")
        cluster.run("rebalance", "days").json()
        moved = simulate(4)
        cluster.run("forget", "site2").json()
        wait_until(lambda: all(job["model"] != first for job in cluster.ask("GET", "/v1/jobs")), "its steps to go")
        status, answer = cluster.call("DELETE", f"/v1/models/{first}")
        assert status == 409 and f"job {moved['id']} uses this model" in answer.decode()
        assert simulate(5)["from_job"] == moved["id"]
        for job in cluster.ask("GET", "/v1/jobs"):
            cluster.call("DELETE", f"/v1/jobs/{job['id']}")
        cluster.run("delete", "--model", first).json()


def in_an_endless_step(cluster, folder, *options):
    """Returns the command, and the jobs of the two steps before."""
    store = write_anew(transient(plain(300), [1e-3, 2e-3, 1e9, 2e9]), folder / "days.zarr")
    command = "simulate", store, "--method", "gauss-seidel", "--status-share", 0, "--detach", *options
    cluster.run(*command).json()
    wait_until(lambda: len(cluster.ask("GET", "/v1/simulations/days")["certified"]) == 2, "its second step")
    return command, [cluster.run("status", it).json() for it in cluster.ask("GET", "/v1/simulations/days")["certified"]]


def test_a_simulation_under_way_leaves_a_lost_site_by_itself_from_its_last_heads(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "11")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:

        def moved_step():
            jobs = cluster.ask("GET", "/v1/jobs")
            return next((it for it in jobs if it["state"] == "running" and it["model"] != steps[1]["model"]), None)

        _, steps = in_an_endless_step(cluster, tmp_path)
        cluster.await_spares(steps)
        cluster.destroy(cluster.at(2))
        step = wait_until(moved_step, "the third step to move", 120)
        assert (step["time_step"], step["past_hash"]) == (2, steps[1]["vector_hash"])
        simulation = cluster.ask("GET", "/v1/simulations/days")
        assert (simulation["attempt"], simulation["certified"]) == (0, [it["id"] for it in steps])


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="J91: its sums have no spares")
def test_a_simulation_with_statistics_leaves_a_lost_site(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        _, steps = in_an_endless_step(cluster, tmp_path, "--statistics", "all", "--keep-every", 1)
        cluster.await_spares(steps)
        cluster.destroy(cluster.at(2))
        wait_until(lambda: any(site["absent"] for site in cluster.run("workers").json()["sites"]), "its absence")
        twin = cluster.run("rebalance", "days").json()["id"]
        wait_until(lambda: twin in {job["model"] for job in cluster.ask("GET", "/v1/jobs")}, "it to move", 15)


def test_one_whose_last_heads_have_not_crossed_stays_and_its_advice_works(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_OFF_SITE_MBIT", "0"), monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "11")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:

        def advice():
            obstacle = cluster.ask("GET", f"/v1/simulations/{model}")["error"]
            return obstacle and "`freewheel simulate` again" in obstacle["message"] and obstacle["message"]

        def third_steps():
            return {job["model"]: job["state"] for job in cluster.ask("GET", "/v1/jobs") if job["time_step"] == 2}

        command, steps = in_an_endless_step(cluster, tmp_path)
        model = steps[1]["model"]
        switch_off_a_site(cluster)
        told, new = wait_until(advice, "its advice"), cluster.run(*command).json()
        wait_until(lambda: third_steps().get(new["model"]) == "running", "the new simulation to get as far")
        wait_until(lambda: third_steps().get(model) == "paused", "the old one to wait where it is")
        [ended] = cluster.run(*re.search(r"`freewheel (simulations .*)`", told)[1].split()).json()
        assert (ended["model"], ended["state"], len(ended["certified"])) == (model, "cancelled", 2)


def test_a_simulation_moves_in_the_middle_of_a_step(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        endless = "--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0, "--detach"
        cluster.run("simulate", write_anew(transient(plain(300), [30, 60]), tmp_path / "days.zarr"), *endless).json()
        wait_until(lambda: cluster.ask("GET", "/v1/jobs"), "its first step")
        cluster.destroy(cluster.at(2))
        wait_until(lambda: any(site["absent"] for site in cluster.run("workers").json()["sites"]), "its absence")
        twin = cluster.run("rebalance", "days").json()["id"]
        wait_until(lambda: twin in {job["model"] for job in cluster.ask("GET", "/v1/jobs")}, "it to move", 15)


def test_a_simulation_grows_on_after_a_rebalance(tmp_path):
    # Large enough to be spread over the sites.
    whole, out = transient(plain(300), [30, 60, 90]), tmp_path / "heads.zarr"
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:

        def simulate(steps):
            store = write_anew(whole.isel(time=slice(steps)), tmp_path / "days.zarr")
            outcome = cluster.run("simulate", store, "--no-budget", "--out", out)
            assert outcome.json()["certified"]
            return [line["id"] for line in outcome.lines]

        switch_off_a_site(cluster)
        wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
        first = simulate(2)
        cluster.run("cluster", "up").json()
        twin = cluster.run("rebalance", "days").json()
        assert twin["id"] != twin["former"]
        jobs = simulate(3)
        assert jobs[:2] == first and xr.open_zarr(out).sizes["time"] == 3
        assert cluster.ask("GET", "/v1/simulations/days")["certified"] == jobs
        assert [line["certified"] for line in scenarios(cluster, "days", [{}])] == [True] * 3


def test_keep_last_counts_the_nights_of_the_model_before_a_twin_and_then_frees_that(tmp_path):
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:

        def night(number):
            return cluster.run("submit", "basin", "--night", number, "--keep-last", 1, "--wait").json()

        def listed():
            return {job["id"] for job in cluster.ask("GET", "/v1/jobs")}

        switch_off_a_site(cluster)
        wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
        cluster.run("load", "basin:side=48", "--blocks", 6).json()
        old = night(1)
        cluster.run("cluster", "up").json()
        cluster.run("rebalance", "basin").json()
        newer = [night(number) for number in (2, 3, 4)]
        assert newer[0]["model"] != old["model"]
        wait_until(lambda: listed() == {newer[2]["id"]}, "the older nights to go", 120)
        assert [model["id"] for model in cluster.ask("GET", "/v1/models")] == [newer[2]["model"]]


def test_a_night_waits_for_the_move_of_a_model_whose_name_once_meant_another(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "25")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        valley = varied("linear")
        load = "load", write(valley, tmp_path / "valley.zarr"), "--blocks", 6
        cluster.run(*load).json()
        for api in cluster.apis:
            cluster.ask("GET", "/v1/models/valley", api=api)
        assert cluster.run("delete", "--model", "valley").status == 0
        model = cluster.run(*load).json()["id"]
        cluster.stop(*cluster.at(2))
        night = write_stresses(valley.assign(recharge=2 * valley.recharge), tmp_path / "night.zarr")
        outcome = cluster.run("submit", "valley", "--stresses", night, "--wait")
        assert outcome.json()["certified"] and outcome.json()["model"] != model


def test_by_default_work_soon_leaves_a_site_that_is_down_to_one_machine(tmp_path, monkeypatch):
    monkeypatch.delenv("FREEWHEEL_RELOCATE_AFTER")
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.run("load", "basin:side=48", "--blocks", 6).json()
        job = cluster.ask("POST", "/v1/jobs", {"model": "basin"} | ENDLESS)
        cluster.stop(cluster.at(2)[-1])
        # A command is stopped after four minutes, so a wait of five would fail.
        night = cluster.run("submit", "basin", "--night", 1, "--wait").json()
        assert night["certified"]
        assert "site2" not in cluster.ask("GET", f"/v1/models/{night['model']}/layout")["sites"]
        wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{job['id']}")["model"] != job["model"], "the other job's move")


def test_a_python_model_outlives_the_twin_that_it_was_loaded_as(tmp_path):
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        switch_off_a_site(cluster)
        wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
        cluster.run("load", "basin:side=48", "--blocks", 6).json()
        cluster.run("cluster", "up").json()
        client = freewheel.connect(cluster.apis, cluster.authority.parent)
        (model,) = client.models()
        twin = cluster.run("rebalance", "basin").json()
        # As `keep_last` does, once it has deleted the last of its jobs.
        cluster.run("delete", "--model", model.id).json()
        job = client.watch(client.submit(model))
        assert job.json["model"] == twin["id"] != model.id

        client.delete(job)
        client.delete(model)
        cluster.run("load", "basin:side=48,seed=9", "--name", "basin", "--blocks", 6).json()
        with pytest.raises(freewheel.BadInput, match="there is no model"):
            client.submit(model)


def test_a_deleted_twin_stays_deleted_under_a_new_coordinator(tmp_path, monkeypatch):
    def models():
        return {model["id"] for model in cluster.run("models").json()}

    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.run("load", "basin:side=48", "--blocks", 6).json()
        switch_off_a_site(cluster)
        wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
        cluster.run("rebalance", "basin").json()
        cluster.run("cluster", "up").json()
        left = models()
        cluster.run("delete", "--model", cluster.run("rebalance", "basin").json()["id"]).json()
        assert len(left) == 2 and models() == left

        cluster.run("cluster", "down")
        monkeypatch.setenv("FREEWHEEL_RELOCATE_AFTER", "1")
        cluster.run("cluster", "up").json()
        # A model moves back after twelve times that wait.
        for _ in range(120):
            if models() != left:
                raise Breach("the deleted twin was made again")
            time.sleep(1)
