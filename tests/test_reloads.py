"""A site is away, and its models are loaded again at the others. Jobs and batches must go on."""

import json

import numpy as np
import pytest

from lab import wait_until
from local_cluster import LocalCluster
from support import aquifer, save_system
from test_room import PROGRAM_MB


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--sites=3", "--workers=6") as cluster:
        yield cluster


def switch_off_a_site(cluster):
    for worker in ("worker4", "worker5"):
        cluster.kill(worker)


def reload(cluster, load):
    """The new model's number. Until the cluster has missed a site that is off, a load just finds the model stored."""

    def is_missed():
        status, answer = cluster.call("GET", "/v1/cluster")
        return status == 200 and not all(site["reachable"] for site in json.loads(answer)["sites"])

    wait_until(is_missed, "the site to be missed")
    return cluster.run(*load).json()["id"]


def test_a_job_with_its_own_vector_resumes_when_its_site_returns_after_a_reload(cluster, tmp_path):
    a, b = aquifer(60)
    load = ["load", save_system(tmp_path / "aquifer", a, b), "--blocks", 6]
    model = cluster.run(*load).json()["id"]
    np.save(tmp_path / "b.npy", 2 * b)
    endless = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]
    job = cluster.run("submit", "aquifer", "--rhs", tmp_path / "b.npy", *endless).json()["id"]

    def state():
        return cluster.ask("GET", f"/v1/jobs/{job}")["state"]

    switch_off_a_site(cluster)
    assert reload(cluster, load) != model
    wait_until(lambda: state() == "paused", "the job to pause")
    cluster.run("cluster", "up").json()
    wait_until(lambda: state() == "running", "the job to resume")


def test_no_copy_is_short_once_a_moved_job_is_cancelled_and_its_site_is_back(cluster, tmp_path):
    a, b = aquifer(60)
    load = ["load", save_system(tmp_path / "aquifer", a, b), "--blocks", 6]
    model = cluster.run(*load).json()["id"]
    np.save(tmp_path / "b.npy", 2 * b)
    endless = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]
    stays = cluster.run("submit", "aquifer", "--rhs", tmp_path / "b.npy", *endless).json()["id"]
    repeated = ["submit", "aquifer", "--rhs", tmp_path / "b.npy", "--x0", tmp_path / "b.npy", *endless, "--key", "both"]
    guessing = ["submit", "aquifer", "--x0", tmp_path / "b.npy", *endless, "--key", "guess"]
    moved_by_repeat, moves = (cluster.run(*submit).json()["id"] for submit in (repeated, guessing))

    def model_of(job):
        return cluster.ask("GET", f"/v1/jobs/{job}")["model"]

    def is_whole():
        sites = cluster.ask("GET", "/v1/cluster")["sites"]
        return all(site["reachable"] and not site["short_of_copies"] for site in sites)

    switch_off_a_site(cluster)
    assert reload(cluster, load) != model
    wait_until(lambda: model_of(moves) != model, "the job to move")
    assert [cluster.run(*submit).json()["id"] for submit in (repeated, guessing)] == [moved_by_repeat, moves]
    assert model_of(moved_by_repeat) != model == model_of(stays)
    cluster.run("cluster", "up").json()
    for job in (stays, moved_by_repeat, moves):
        cluster.run("cancel", job).json()
    wait_until(is_whole, "every copy to be in place")


def test_a_site_that_returns_can_be_drained_though_a_night_has_moved_away_from_it(tmp_path):
    with LocalCluster(tmp_path, "--sites=3", "--workers=9") as cluster:
        load = ["load", "basin:side=60", "--blocks", 9]
        model = cluster.run(*load).json()["id"]
        endless = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]
        job = cluster.run("submit", "basin", "--night", 2, *endless).json()["id"]
        cluster.stop("worker6", "worker7", "worker8")
        reload(cluster, load)
        wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{job}")["model"] != model, "the job to move")
        cluster.run("cluster", "up").json()
        cluster.run("cancel", job).json()
        holder = max(range(6, 9), key=lambda at: len(list(cluster.folder.glob(f"worker{at}/data/blobs/*"))))
        cluster.run("drain", f"worker{holder}").json()


def test_a_job_that_moves_keeps_the_vectors_of_its_audited_reports(cluster, tmp_path):
    """With each kind of right-hand side. The model is too large for this method to end a job before the site goes."""

    def audited_since(job, last):
        vectors = cluster.ask("GET", f"/v1/jobs/{job}")["audited"]
        return vectors and vectors[-1] > last and vectors[-1]

    load = ["load", "basin:side=100", "--blocks", 6]
    model = cluster.run(*load).json()
    np.save(tmp_path / "b.npy", np.ones(model["unknowns"]))
    submit = ["submit", "basin", "--method", "gauss-seidel", "--rtol", 1e-30, "--audit"]
    uploading = [*submit, "--rhs", tmp_path / "b.npy", "--key", "own"]
    jobs = [cluster.run(*words).json()["id"] for words in (submit, [*submit, "--night", 2], uploading)]
    before = {job: wait_until(lambda job=job: audited_since(job, 0), "an audited report") for job in jobs}
    switch_off_a_site(cluster)
    twin = reload(cluster, load)
    assert cluster.run(*uploading).json()["model"] == twin != model["id"]
    after = {job: wait_until(lambda job=job: audited_since(job, twin), "a report on the new model") for job in jobs}
    for job in jobs:
        assert before[job] in cluster.run("cancel", job).json()["audited"]
    assert b"audited before it moved" in cluster.call("DELETE", f"/v1/models/{model['id']}")[1]
    cluster.run("cluster", "up").json()
    for job, snapshot in [*before.items(), *after.items()]:
        cluster.run("fetch", job, "--snapshot", snapshot, "--out", tmp_path / "x.npy").json()
        assert cluster.run("verify", job, "--snapshot", snapshot).json()["verified"]
    for path in [*(f"jobs/{job}" for job in jobs), f"models/{model['id']}"]:
        cluster.ask("DELETE", f"/v1/{path}")


def test_a_job_that_the_other_sites_cannot_hold_stays_and_resumes_when_its_site_returns(tmp_path, monkeypatch):
    with LocalCluster(tmp_path, "--sites=2", "--workers=4") as cluster:

        def status():
            return cluster.ask("GET", f"/v1/jobs/{job}")

        def memory():
            return {site["memory_bytes"] for site in cluster.ask("GET", "/v1/cluster")["sites"]}

        load = ["load", "basin:side=80", "--blocks", 16]
        submit = ["submit", "basin", "--method", "plain", "--rtol", 1e-30, "--status-share", 0, "--key", "large"]
        model, job = cluster.run(*load).json()["id"], cluster.run(*submit).json()["id"]
        # The whole model takes about 70 MB by this method, and half of that by the usual one.
        monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(PROGRAM_MB + 28))
        cluster.run("cluster", "down").json(), cluster.run("cluster", "up").json()
        wait_until(lambda: memory() == {56_000_000}, "the limits")
        cluster.kill("worker2"), cluster.kill("worker3")
        assert reload(cluster, load) != model
        wait_until(lambda: status()["model"] != model or "no room for this job" in str(status()["message"]), "advice")
        assert status()["model"] == model, status()
        assert cluster.run(*submit).json(1)["error"]["kind"] == "too-large"
        cluster.run("cluster", "up").json()
        assert wait_until(lambda: (it := status())["state"] == "running" and it, "it to resume")["model"] == model


def test_a_batch_goes_on_once_its_model_is_loaded_again(cluster, tmp_path):
    load = ["load", "basin:side=24", "--name", "valley", "--blocks", 6]
    model = cluster.run(*load).json()["id"]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": [{"night": 1 + at} for at in range(120)]}))
    path = f"/v1/batches/{cluster.run('series', 'valley', plan, '--detach').json()['id']}"

    def submitted():
        return sum(map(bool, cluster.ask("GET", path)["members"]))

    switch_off_a_site(cluster)
    before = submitted()
    assert reload(cluster, load) != model
    cluster.run("submit", "valley", "--wait").json()
    wait_until(lambda: submitted() >= min(120, before + 20), "more members to be submitted")
