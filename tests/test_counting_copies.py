"""Drains, the scrub and the verdict of loss know of all that a disk holds: spares, right-hand sides and the catalog."""

import itertools
import json
import shutil
import signal
import time

import numpy as np
import pytest
import xarray as xr

from lab import wait_until
from one_site import OneSite
from operated_cluster import keeping_their_votes
from restored_site import RestoredSite
from support import aquifer, save_system
from test_monitors import problems
from test_rebalancing import ENDLESS
from test_restoring import lose_etcd
from test_spares import Sites


def test_no_drain_gives_0_while_etcd_does_not_answer(tmp_path):
    with OneSite(tmp_path, "abcd") as site:
        job, leaver = site.solve(), site.workers[-1]
        starts = leaver.log().count("is ready at")
        leaver.kill(), leaver.start("--drain-limit", 15)
        wait_until(lambda: leaver.log().count("is ready at") > starts, "it to join")
        with site.paused("etcd0"):
            leaver.process.terminate()
            assert leaver.process.wait(60) == 1
        assert "keep the data folder" in leaver.log() and "etcd does not answer, and a drain needs it" in leaver.log()
        site.start(leaver)
        site.run("drain", leaver.machine).json()
        assert leaver.id not in [it["id"] for it in site.ask("GET", "/v1/workers")] and site.verifies(job)


@pytest.mark.parametrize("at", [5, -20])
def test_the_scrub_mends_a_replica_of_the_catalog(tmp_path, at):
    with Sites(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.restart(lambda _: {"scrub-interval": 1})
        cluster.run("load", "basin:side=20").json()
        cluster.run("submit", "basin", "--wait", "--key", "before the rot").json()
        for name in cluster.workers:
            replica = cluster.data(name) / "catalog"
            wait_until(lambda it=replica: it.exists() and b"before the rot" in it.read_bytes(), "its replica")
            with replica.open("r+b") as file:
                file.seek(at, 0 if at > 0 else 2), file.write(b"ROTTEN")

            def is_mended(replica=replica):
                return b"ROTTEN" not in (read := replica.read_bytes()) and b"before the rot" in read

            wait_until(is_mended, "the replica to be mended", 40)


@pytest.mark.parametrize("off", ["site", "machine"])
def test_a_result_is_not_called_lost_while_its_spare_is_switched_off(tmp_path, off):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.run("load", "basin:side=30", "--blocks", 1).json()
        job = cluster.run("submit", "basin", "--wait").json()
        cluster.await_spares([job])
        before = cluster.fetched(job)
        layout = cluster.ask("GET", f"/v1/models/{job['model']}/layout")
        home = cluster.at(int(layout["sites"][layout["blocks"][0]["site"]].removeprefix("site")))
        # Or another spare could be made between the look at the disks and the last kill.
        for name in cluster.workers:
            cluster.kill(name, signal.SIGSTOP)
        [holders] = cluster.holders(job["snapshot"])
        keepers = holders - {*home}
        away = keepers if off == "machine" else {it for one in keepers for it in cluster.at(cluster.site_of(one))}
        cluster.stop(*away)
        with keeping_their_votes(*map(cluster.data, home)):
            cluster.destroy(home)
        for name in {*cluster.workers} - away - {*home}:
            cluster.kill(name, signal.SIGCONT)
        for name in home:
            cluster.start(name)

        def is_back():
            workers = cluster.run("workers").lines[-1].get("workers", [])
            return {*home} <= {it["machine"] for it in workers if it["alive"]}

        wait_until(is_back, "its site to be back")
        for command in ["fetch", job["id"], "--out", tmp_path / "x.npy"], ["verify", job["id"]]:
            assert "lost" not in cluster.run(*command, "--patience", 6).lines[-1]["error"]["message"]
        loss = wait_until(lambda: cluster.run("status", job["id"], "--live").json().get("loss"), "it to be missed")
        assert not loss["for_good"] and "delete" not in loss["message"]
        assert not any("lost" in problem or "delete the job" in problem for problem in problems(cluster))
        cluster.up().json()
        assert cluster.fetched(job) == before


def test_the_doctor_tells_of_a_lost_right_hand_side_until_its_job_is_deleted(tmp_path):
    with Sites(tmp_path, "--sites=1", "--workers=2") as cluster:
        matrix, rhs = aquifer()
        cluster.run("load", save_system(tmp_path / "aquifer", matrix, rhs), "--blocks", 2).json()
        np.save(tmp_path / "b.npy", 2 * rhs)
        job = cluster.run("submit", "aquifer", "--rhs", tmp_path / "b.npy", "--wait").json()
        dataset = cluster.ask("GET", f"/v1/jobs/{job['id']}/vector")["rhs"]["dataset"]
        cluster.stop(*cluster.workers)
        for path in cluster.folder.glob(f"*/data/blobs/{dataset}-1-*"):
            path.unlink()
        cluster.up().json()

        def is_told():
            return any(f"the right-hand side of job {job['id']}" in it and "is lost" in it for it in problems(cluster))

        wait_until(is_told, "the doctor to tell", 40)
        [loss] = cluster.ask("GET", "/v1/losses")
        assert (loss["job"], loss["evidence"], loss["blocks"]) == (job["id"], True, [1]) and cluster.fetched(job)
        cluster.run("delete", "--job", job["id"]).json()
        wait_until(lambda: not cluster.run("workers").json()["sites"][0]["short_of_copies"], "the alarm to end")


def test_a_rebalanced_model_crosses_before_its_first_job(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        twin = rebalanced(cluster, {})

        def has_crossed():
            return all(len({*map(cluster.site_of, names)}) > 1 for names in cluster.holders(twin["id"] + 1))

        assert len(cluster.holders(twin["id"] + 1)) == 12
        wait_until(has_crossed, "its rows to be at two sites", 40)


def test_a_job_moves_off_a_site_that_is_lost_before_the_twin_has_crossed(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        twin = rebalanced(cluster, {"off-site-mbit": 0.001, "relocate-after": 11})
        cluster.destroy(cluster.at(1))
        job = cluster.run("submit", "aquifer", "--wait").json()
        assert job["model"] > twin["id"] and cluster.run("verify", job["id"]).json()["verified"]


def rebalanced(cluster, options):
    """The twin, at three sites, of a model from files that has crossed between two."""
    cluster.stop(*cluster.at(2))
    wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
    cluster.run("load", save_system(cluster.home / "aquifer", *aquifer(60)), "--blocks", 12).json()
    shutil.rmtree(cluster.home / "aquifer")
    cluster.await_spares([cluster.run("submit", "aquifer", "--wait").json()])
    cluster.restart(lambda _: options)
    twin = cluster.run("rebalance", "aquifer").json()
    assert len(twin["blocks"]) == 3
    return twin


def test_a_job_with_its_own_matrix_proves_its_witness_again_when_it_moves(tmp_path, copies):
    with Sites(tmp_path, "--sites=2", "--workers=4") as cluster:
        cluster.restart(lambda _: {"relocate-after": 11})
        centres = 100.0 * (np.arange(60) + 0.5)
        model = xr.Dataset({"top": 50.0, "bottom": 0.0, "k": 5.0}, {"layer": [1], "y": centres, "x": centres})
        model = model.assign(general_head=30.0, general_head_conductance=1.0, recharge=1e-4 + 1e-12 * model.y * model.x)
        model.to_zarr(tmp_path / "plain.zarr", write_empty_chunks=True)
        cluster.run("load", tmp_path / "plain.zarr", "--blocks", 8).json()
        (changes := tmp_path / "changes.json").write_text(json.dumps([{"variable": "k", "scale": 2}]))

        def record():
            return cluster.ask("GET", f"/v1/jobs/{job}")

        # The site must go between the witness and the certificate, so it computes only while nobody is asking.
        options = "--max-error", 1e-7, "--method", "gauss-seidel", "--changes", changes
        job = cluster.run("submit", "plain", *options).json()["id"]

        def has_died_with_a_witness():
            with cluster.paused(*cluster.at(1)):
                if is_proved := record().get("error_bound"):
                    for name in cluster.at(1):
                        cluster.kill(name)
            return is_proved

        wait_until(has_died_with_a_witness, "the witness", 200)
        wait_until(lambda: record()["certified"], "it to end", 300)
        assert any("moved to model" in event["text"] for event in record()["events"])
        cluster.run("fetch", job, "--witness", "--out", tmp_path / "witness.npy", "--patience", 20).json()
        cluster.await_spares([record()], of="readable")


@pytest.mark.parametrize("has_run_without", [False, True])
def test_a_restore_does_not_let_an_unmounted_disk_with_the_last_copies_drain(tmp_path, has_run_without):
    with Sites(tmp_path, "--sites=1", "--workers=5") as cluster:
        model = cluster.run("load", "basin:side=30", "--blocks", 5).json()
        job = cluster.run("submit", "basin", "--wait").json()
        cluster.stop(*cluster.workers)
        away = sorted(min(cluster.holders(model["id"] + 1), key=len))
        for name in away:
            cluster.data(name).rename(tmp_path / name)
        if has_run_without:
            cluster.up().json()
            cluster.stop(*cluster.workers)
        lose_etcd(cluster)
        cluster.run("restore", "--wait", 5, "--accept-loss").json()
        assert "another data folder" in cluster.run("drain", away[0], "--patience", 15).json(1)["error"]["message"]

        cluster.destroy(away)
        for name in away:
            (tmp_path / name).rename(cluster.data(name))
        cluster.up().json()
        cluster.run("drain", away[0]).json()
        assert cluster.run("verify", job["id"]).json()["verified"]


def test_a_job_whose_model_has_lost_blocks_moves_to_its_rebalanced_twin(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.stop(*cluster.at(2))
        wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
        model = cluster.run("load", "basin:side=100", "--blocks", 12).json()["id"]
        job = cluster.ask("POST", "/v1/jobs", {"model": "basin"} | ENDLESS)["id"]
        members = [{}, {"edits": [{"row": 40, "column": 7, "layer": 0, "add": 5}]}]
        batch = cluster.ask("POST", "/v1/batches", {"each": {"model": "basin"} | ENDLESS, "members": members})["id"]
        members = wait_until(lambda: all(it := cluster.ask("GET", f"/v1/batches/{batch}")["members"]) and it, "members")
        cluster.stop(*cluster.at(0), *cluster.at(1))
        for path in cluster.folder.glob(f"*/data/blobs/{model + 1}-*"):
            path.unlink()
        cluster.up().json()

        def standing(job=job):
            return (it := cluster.ask("GET", f"/v1/jobs/{job}"))["state"], it["model"]

        wait_until(lambda: standing() == ("paused", model), "it to pause")
        wait_until(lambda: all(it["machines"] == 2 for it in cluster.ask("GET", "/v1/cluster")["sites"]), "every site")
        twin = cluster.run("rebalance", "basin").json()["id"]
        assert twin != model
        wait_until(lambda: standing() == ("running", twin), "it to go on", 30)
        for ahead, member in itertools.pairwise([job, *(member["job"] for member in members)]):
            cluster.run("cancel", ahead).json()
            wait_until(lambda member=member: standing(member) == ("running", twin), "the batch to go on")


def test_so_do_jobs_with_right_hand_sides_of_their_own(tmp_path):
    with Sites(tmp_path, "--sites=3", "--workers=6") as cluster:
        cluster.stop(*cluster.at(2))
        wait_until(lambda: any(site["absent"] for site in cluster.ask("GET", "/v1/cluster")["sites"]), "its absence")
        model = cluster.run("load", "basin:side=100", "--blocks", 12).json()
        np.save(file := tmp_path / "b.npy", np.arange(float(model["unknowns"])))
        endless = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]
        edits = [{"row": 40, "column": 7, "layer": 0, "add": 5}]
        jobs = [
            cluster.run("submit", "basin", "--rhs", file, *endless).json()["id"],
            cluster.ask("POST", "/v1/jobs", {"model": "basin", "edits": edits} | ENDLESS)["id"],
        ]
        cluster.stop(*cluster.at(0), *cluster.at(1))
        for path in cluster.folder.glob(f"*/data/blobs/{model['id'] + 1}-*"):
            path.unlink()
        cluster.up().json()

        def standing(job):
            return (it := cluster.ask("GET", f"/v1/jobs/{job}"))["state"], it["model"]

        wait_until(lambda: standing(jobs[0]) == ("paused", model["id"]), "it to pause")
        wait_until(lambda: all(it["machines"] == 2 for it in cluster.ask("GET", "/v1/cluster")["sites"]), "every site")
        twin = cluster.run("rebalance", "basin").json()["id"]
        assert twin != model["id"]
        for job in jobs:
            wait_until(lambda job=job: standing(job) == ("running", twin), "it to go on")
            cluster.run("cancel", job).json()


def test_a_restore_does_not_write_off_the_late_machines_that_have_a_result(tmp_path):
    with RestoredSite(tmp_path) as site:
        site.open(machines := "abcdefg")
        job = site.run("submit", "basin", "--wait").json()
        site.lose_etcd()
        late = sorted({path.parents[2].name for path in tmp_path.glob(f"data/*/0/blobs/{job['snapshot']}-0-*")})
        assert len(late) >= 2
        early = [it for it in machines if it not in late]
        # The late ones may be most of the voters.
        if (restored := site.restore(early)).status:
            assert "no disk came from" in restored.stdout or "no worker with a replica" in restored.stdout
            restored = site.restore(machines)
        else:
            wait_until(lambda: site.run("status", job["id"], "--live").json().get("loss"), "the blocks to be missed")
            time.sleep(4)  # for the roster to be read
            assert not site.run("status", job["id"], "--live").json()["loss"]["for_good"]
            site.start(*late)
        assert restored.json()["complete"]
        assert site.run("verify", job["id"]).json()["verified"]
        assert not site.run("status", job["id"], "--live").json().get("loss", {}).get("for_good")
