"""`freewheel backup` and `restore`, where `bench/disasters` does not go: bad input, lost replicas and missing workers."""

import json
import shutil
import signal

import pytest

from lab import wait_until
from operated_cluster import OperatedCluster
from support import BAD_INPUT


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=24", "--blocks", 3).json()
        yield cluster


def solve(cluster):
    return cluster.run("submit", "basin", "--wait").json()["id"]


def jobs(cluster):
    return [job["id"] for job in cluster.ask("GET", "/v1/jobs")]


def files(cluster):
    return {path.name for path in cluster.folder.glob("worker*/data/blobs/*")}


def lose_etcd(cluster):
    cluster.stop("etcd0")
    shutil.rmtree(cluster.data("etcd0"))


def refusal(outcome, status):
    return outcome.json(status)["error"]["message"]


def test_a_restore_needs_no_backup_and_refuses_what_would_do_harm(cluster, tmp_path):
    kept, deleted, backup = solve(cluster), solve(cluster), tmp_path / "monday"
    assert cluster.run("backup", backup).json()["jobs"] == 2
    assert "is answering" in refusal(cluster.run("restore", backup), BAD_INPUT)
    cluster.run("delete", "--job", deleted).json()
    lose_etcd(cluster)

    whole = backup.read_bytes()
    for damaged in (b"", whole[:-1], whole[:-60], whole[:300] + b"?" + whole[301:]):
        (tmp_path / "damaged").write_bytes(damaged)
        assert "is damaged" in refusal(cluster.run("restore", tmp_path / "damaged"), BAD_INPUT)
    title = b"freewheel catalog of "
    (tmp_path / "foreign").write_bytes(title + b"0" * 64 + whole[len(title) + 64 :])
    assert "one cluster" in refusal(cluster.run("restore", tmp_path / "foreign", "--wait", 3), BAD_INPUT)

    assert cluster.run("restore").json()["complete"]
    later = solve(cluster)
    # One machine goes with it the second time.
    lose_etcd(cluster), cluster.stop("worker0"), shutil.rmtree(cluster.data("worker0"))
    restored = cluster.run("restore", backup).json()
    assert "replica" in restored["source"] and restored["complete"]
    assert jobs(cluster) == [kept, later]
    for job in (kept, later):
        cluster.run("verify", job).json()


def test_without_any_replica_a_backup_is_taken_only_if_its_loss_is_accepted_and_costs_no_file(cluster, tmp_path):
    kept = solve(cluster)
    cluster.run("backup", backup := tmp_path / "monday").json()
    lost = solve(cluster)
    cluster.stop(*cluster.workers), lose_etcd(cluster)
    for worker in cluster.workers:
        (cluster.data(worker) / "catalog").unlink()
    before = files(cluster)

    assert "name a backup" in refusal(cluster.run("restore", "--wait", 1), 1)
    assert "--accept-loss" in refusal(cluster.run("restore", backup, "--wait", 3), 1)
    assert cluster.run("restore", backup, "--wait", 3, "--accept-loss").json()["lost_changes"] > 0
    later = solve(cluster)
    assert jobs(cluster) == [kept, later] and later > lost
    wait_until(lambda: any(it["unclaimed"] for it in cluster.run("workers").json()["workers"]), "files to be noticed")
    cluster.run("verify", kept).json()
    assert before <= files(cluster)


def test_a_worker_that_slept_through_a_restore_stops_and_then_joins(cluster):
    job = solve(cluster)
    cluster.kill("worker2", signal.SIGSTOP)
    # The command then neither stops this worker nor starts another.
    plan = cluster.folder / "cluster.json"
    whole = plan.read_text()
    plan.write_text(json.dumps(cluster.plan | {"workers": cluster.plan["workers"][:2]}))
    try:
        lose_etcd(cluster)
        restored = cluster.run("restore", "--wait", 3).json()
        assert "did not start" in restored["warning"] and restored["complete"]
        cluster.run("delete", "--job", job).json()
    finally:
        plan.write_text(whole)
        cluster.kill("worker2", signal.SIGCONT)
    wait_until(lambda: not cluster.is_running("worker2"), "it to stop")
    assert "start it again" in cluster.log("worker2")
    cluster.up().json()
    assert cluster.ask("GET", "/v1/jobs", api=cluster.apis[2]) == []


def test_a_cluster_that_empty_workers_have_begun_does_not_pass_for_the_restored_one(cluster):
    job, newcomers = solve(cluster), cluster.workers[:2]

    def lose_all_but_one_disk():
        cluster.stop(*filter(cluster.is_running, cluster.workers))
        for name in [*newcomers, "etcd0"]:
            if cluster.is_running(name):
                cluster.stop(name)
            shutil.rmtree(cluster.data(name))

    solve(cluster), lose_all_but_one_disk()
    plan = cluster.folder / "cluster.json"
    whole = plan.read_text()
    plan.write_text(json.dumps(cluster.plan | {"workers": cluster.plan["workers"][:2]}))
    try:
        cluster.run("cluster", "up").json()
        cluster.run("load", "basin:side=12", "--name", "upstart").json()
        cluster.stop(*newcomers)
    finally:
        plan.write_text(whole)
    assert "begun a new cluster" in refusal(cluster.run("restore", "--wait", 5), BAD_INPUT)
    lose_all_but_one_disk()
    cluster.run("restore", "--wait", 5, "--accept-loss").json()
    assert job in jobs(cluster)
