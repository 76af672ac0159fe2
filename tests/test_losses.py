"""What users are told, and can do, when every copy of something is gone; and that a key means one set of inputs."""

import os

import numpy as np

from lab import wait_until
from local_cluster import LocalCluster
from one_site import OneSite
from operated_cluster import OperatedCluster
from support import BAD_INPUT, aquifer, relative_residual, save_system, with_rotten_values

A, B = aquifer()


def saved(path, vector):
    np.save(path, vector)
    return path


def test_a_key_is_refused_with_any_other_guess(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", save_system(tmp_path / "aquifer", A, B), "--blocks", 2).json()
        one, other = (cluster.run("submit", "aquifer", "--wait", "--rtol", rtol).json()["id"] for rtol in (1e-2, 1e-3))
        files = [saved(tmp_path / f"{scale}.npy", scale * B) for scale in (1, 1000)]
        guesses = [[], ["--x0", files[0]], ["--x0", files[1]], ["--from-job", one], ["--from-job", other]]
        for key, first in enumerate(guesses):
            submit = ["submit", "aquifer", "--reduction", 1e-4, "--rtol", 1e-8, "--key", key, "--wait"]
            job = cluster.run(*submit, *first).json()
            for guess in guesses:
                if guess is first:
                    assert cluster.run(*submit, *guess).json()["id"] == job["id"]
                else:
                    assert "asks for something else" in cluster.run(*submit, *guess).json(BAD_INPUT)["error"]["message"]


def test_a_result_with_every_copy_rotten_is_reported_as_lost(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", save_system(tmp_path / "aquifer", A, B), "--blocks", 2).json()
        job = cluster.run("submit", "aquifer", "--wait").json()
        assert "loss" not in cluster.run("status", job["id"], "--live").json()
        for path in cluster.folder.glob(f"worker*/data/blobs/{job['snapshot']}-1-*"):
            path.write_bytes(with_rotten_values(path.read_bytes()))

        status, answer = cluster.call("GET", f"/v1/jobs/{job['id']}/values")
        assert status == 507 and b"is lost" in answer
        loss = wait_until(lambda: cluster.run("status", job["id"], "--live").json().get("loss"), "the loss to be told")
        assert cluster.run("status", job["id"]).json() == cluster.ask("GET", f"/v1/jobs/{job['id']}")
        assert loss["for_good"] and 1 in loss["blocks"]
        problems = [problem for finding in cluster.run("doctor").json(1) for problem in finding["problems"]]
        assert any(f"the result of job {job['id']} is lost" in problem for problem in problems)


def test_the_doctor_names_a_lost_result_while_etcd_is_down(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", save_system(tmp_path / "aquifer", A, B), "--blocks", 2).json()
        job = cluster.run("submit", "aquifer", "--wait").json()
        for path in cluster.folder.glob(f"worker*/data/blobs/{job['snapshot']}-1-*"):
            path.write_bytes(with_rotten_values(path.read_bytes()))
        assert cluster.call("GET", f"/v1/jobs/{job['id']}/values")[0] == 507
        wait_until(lambda: any(it["for_good"] for it in cluster.ask("GET", "/v1/losses")), "the loss to be told")
        cluster.stop("etcd0")
        problems = [problem for finding in cluster.run("doctor").json(1) for problem in finding["problems"]]
        assert any(f"the result of job {job['id']} has no copy" in problem for problem in problems), problems


def test_a_read_gives_up_on_disks_that_hang(tmp_path):
    with OneSite(tmp_path, "ab") as site:
        job = site.solve(blocks=2)
        for worker in site.workers:
            for path in list(worker.data.glob(f"blobs/{job['snapshot']}-1-*")):
                # Opening a pipe that nobody writes to never returns.
                os.mkfifo(tmp_path / "pipe")
                os.replace(tmp_path / "pipe", path)
        fetch = site.run("fetch", job["id"], "--out", tmp_path / "x.npy", "--patience", 2)
        assert fetch.status != 0 and "blobs hangs" in fetch.lines[-1]["error"]["message"]


def test_a_job_pauses_for_a_site_that_is_gone_and_ends_at_the_others_once_its_data_is_loaded_again(tmp_path):
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        load = ["load", save_system(tmp_path / "aquifer", A, B), "--blocks", 6]
        model = cluster.run(*load).json()["id"]
        done = cluster.run("submit", "aquifer", "--wait").json()["id"]
        endless = {"model": "aquifer", "method": "gauss-seidel", "rtol": 1e-30, "status_share": 0}
        endless = cluster.ask("POST", "/v1/jobs", endless)["id"]
        submit = ["submit", "aquifer", "--rhs", saved(tmp_path / "b.npy", 2 * B), "--key", "behind"]
        behind = cluster.run(*submit).json()["id"]
        layout = cluster.ask("GET", f"/v1/models/{model}/layout")
        gone = [at for at, block in enumerate(layout["blocks"]) if layout["sites"][block["site"]] == "site2"]

        def status(job):
            return cluster.ask("GET", f"/v1/jobs/{job}")

        def assert_fetches(job, b):
            cluster.run("fetch", job, "--out", tmp_path / "x.npy").json()
            assert relative_residual(A, b, np.load(tmp_path / "x.npy")) <= 1e-8

        for worker in cluster.run("workers").json()["workers"]:
            if worker["site"] == "site2":
                cluster.kill(worker["machine"])
        wait_until(lambda: status(endless)["state"] == "paused", "the job to pause")
        assert status(endless)["missing_blocks"] == gone and "site2" in status(endless)["message"]

        cluster.run("load", save_system(tmp_path / "other", A, 3 * B), "--name", "aquifer").json(BAD_INPUT)
        assert cluster.run(*load).json()["id"] != model
        wait_until(
            lambda: status(endless)["state"] == "running" and not status(endless)["message"], "the job to resume"
        )
        cluster.run("cancel", endless).json()
        assert cluster.run(*submit, "--wait").json()["id"] == behind
        assert_fetches(behind, 2 * B)
        assert_fetches(cluster.run("submit", "aquifer", "--wait").json()["id"], B)

        # The site had only been switched off, and nothing that was confirmed there has been given up.
        cluster.run("cluster", "up").json()
        assert_fetches(done, B)
        assert_fetches(behind, 2 * B)


def test_loading_a_model_again_is_not_confirmed_without_receipts(tmp_path):
    with OneSite(tmp_path, "ab") as site:
        model = site.run("load", "basin:side=40", "--blocks", 4).json()["id"]
        load = {"name": "basin", "gallery": "basin:side=40", "layout": site.ask("GET", f"/v1/models/{model}/layout")}
        keeper, gone = site.workers
        gone.kill()

        def finish():
            return site.call("POST", f"/v1/loads/{model}/finish", {})[0]

        def verdict():
            return wait_until(lambda: (status := finish()) != 503 and status, "the load to end")

        # The refusal may have gone to a try that had given up, so the next is told it too.
        assert site.ask("POST", "/v1/loads", load)["model"] == model
        assert [verdict(), verdict()] == [507, 507]
        # A load is forgotten with its coordinator.
        site.ask("POST", "/v1/loads", load)
        keeper.kill(), site.start(keeper)
        assert verdict() == 410
        site.start(gone)
        site.ask("POST", "/v1/loads", load)
        assert [verdict(), verdict()] == [200, 200]
