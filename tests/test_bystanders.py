"""What goes wrong with one user's job, or one machine, does not hold the other users up."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, Fleet, Lab, Link, wait_until
from lab.build import program
from local_cluster import LocalCluster
from test_zarr import plain, write


def test_a_job_that_is_deleted_during_its_export_holds_up_no_other_fetch(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_HOME", str(tmp_path))
    with LocalCluster(tmp_path, "--sites=1", "--workers=4") as cluster:
        cluster.run("load", "basin:side=320", "--name", "large", "--blocks", 256).json()
        cluster.run("load", "basin:side=60", "--name", "small", "--blocks", 12).json()
        small, large = (cluster.run("submit", it, "--rtol", 0.01, "--wait").json()["id"] for it in ("small", "large"))
        store, fetch = tmp_path / "heads.zarr", [program("freewheel"), "fetch", str(small), "--out", tmp_path / "x.npy"]
        export = [program("freewheel"), "fetch", str(large), "--out", store, "--chunk", "8"]
        export = subprocess.Popen(export, stderr=subprocess.PIPE, text=True)

        def has_ended_after_a_fetch():
            subprocess.run(fetch, timeout=5, check=True, capture_output=True)
            return export.poll() is not None

        try:
            wait_until(lambda: any(store.glob("head/*/*")), "the first chunk", pause=0.002)
            cluster.call("DELETE", f"/v1/jobs/{large}")
            wait_until(has_ended_after_a_fetch, "the export to end", pause=0)
        finally:
            export.kill()
            said = export.communicate()[1]
        # It may have read all that it needs before the workers heard of the deletion.
        assert export.returncode == 0 or "has been deleted" in said or f"there is no job {large}" in said, said


def test_workers_say_at_once_that_a_deleted_result_is_gone(tmp_path):
    """So nothing that reads it waits, and keeps a turn meanwhile: not a water budget, nor a piece of an export."""
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", write(plain(24), tmp_path / "valley.zarr"), "--blocks", 3).json()
        job = cluster.run("submit", "valley", "--wait").json()
        vector = cluster.ask("GET", f"/v1/jobs/{job['id']}/vector")
        rows, rhs, heads = (
            {"dataset": vector[it]["dataset"], "block": 0, "hash": vector[it]["blocks"][0]}
            for it in ("rows", "rhs", "values")
        )
        part = {"model": job["model"], "rows": rows, "rhs": rhs, "heads": heads, "face_rule": job["face_rule"]}
        cluster.ask("POST", "/v1/budgets", part)
        cluster.call("DELETE", f"/v1/jobs/{job['id']}")

        def is_called_deleted():
            status, answer = cluster.call("POST", "/v1/budgets", part)
            return status == 404 and b"has been deleted" in answer

        wait_until(is_called_deleted, "the workers to call it deleted")


def test_a_paused_worker_keeps_no_job_at_another_site_from_starting(tmp_path):
    """Its site has two machines, so no job that uses that site can end."""
    with Lab(Fleet(workers=6, link=Link(delay_ms=40), slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)
        client = cluster.client
        for model in range(3):
            client("load", f"basin:side=16,seed={model + 1}", "--name", f"wide{model}", "--blocks", 6)
        small = client("load", "basin:side=12", "--name", "small")["id"]
        layout = json.loads(client.request("GET", f"/v1/models/{small}/layout")[1])
        home = int(layout["sites"][layout["blocks"][0]["site"]].removeprefix("site"))
        spared, leads = (home, cluster.coordinator().site), cluster.leads()
        victim = next(it for it in cluster.workers if it.site not in spared and it not in leads)
        user = cluster.clients[home]

        # Without a coarse level they are still running a moment later.
        nights = [["submit", f"wide{night % 3}", "--night", night, "--method", "plain"] for night in range(18)]
        with ThreadPoolExecutor(len(nights)) as threads:
            list(threads.map(lambda night: user(*night), nights))
        victim.pause()
        job = user("submit", "small")["id"]
        wait_until(lambda: user("status", job)["state"] != "queued", "the small job to start", 12, pause=0.5)
