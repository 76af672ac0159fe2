"""etcd is put back from a backup. Nothing that a client was told may be taken back, and no number is given out twice."""

import json
import os

import pytest

from backed_up_cluster import FORGOTTEN, BackedUp
from lab import wait_until

SLOW_JOB = "--method", "gauss-seidel", "--rtol", 1e-11, "--status-share", 0.5


@pytest.fixture
def cluster(tmp_path):
    with BackedUp(tmp_path, "--sites=1", "--workers=2") as cluster:
        yield cluster


def snapshot_of_a_new_coordinator(cluster, job, beyond):
    cluster.stop(*cluster.workers)
    cluster.up().json()
    wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{job}").get("snapshot", 0) >= beyond, "another report")


def the_next_report(cluster, job, beyond):
    backed_up = cluster.ask("GET", f"/v1/jobs/{job}")["snapshot"]
    wait_until(lambda: cluster.ask("GET", f"/v1/jobs/{job}")["snapshot"] > backed_up, "another report")


def datasets_of_a_new_reservation(cluster, job, beyond):
    numbers = (cluster.ask("POST", "/v1/uploads", {"model": "basin", "key": f"k{key}"})["rhs"] for key in range(200))
    assert any(number >= beyond for number in numbers)


@pytest.mark.parametrize("give_out", [the_next_report, snapshot_of_a_new_coordinator, datasets_of_a_new_reservation])
def test_a_backup_that_would_take_numbers_back_is_refused(cluster, give_out):
    cluster.run("load", "basin:side=60", "--blocks", 1).json()
    job = cluster.run("submit", "basin", *SLOW_JOB).json()["id"]
    wait_until(lambda: "snapshot" in cluster.ask("GET", f"/v1/jobs/{job}"), "a report")
    cluster.back_up()
    give_out(cluster, job, beyond=100 * (cluster.revision() + 1))

    cluster.stop(*cluster.workers)
    cluster.restore()
    assert FORGOTTEN in cluster.refusal("worker0")


def test_a_client_hears_of_nothing_that_no_workers_disk_has(cluster):
    cluster.run("load", "basin:side=20").json()
    job = cluster.run("submit", "basin", "--wait").json()["id"]
    cluster.back_up()
    # To open one of these for writing hangs, as on a slow disk.
    drafts = [cluster.data(name) / "lineage.part" for name in cluster.workers]
    for draft in drafts:
        wait_until(lambda draft=draft: not draft.exists(), "the last write to end")
        os.mkfifo(draft)

    assert cluster.call("DELETE", f"/v1/jobs/{job}")[0] == 503
    assert cluster.call("GET", f"/v1/jobs/{job}")[0] == 503

    # The writes now fail, as a pipe cannot be synced, and must be made again with no further news to prompt them.
    before = [draft.with_suffix(".json").read_text() for draft in drafts]
    for draft in drafts:
        reader = os.open(draft, os.O_RDONLY | os.O_NONBLOCK)
        draft.unlink()
        os.close(reader)
    for draft, old in zip(drafts, before):
        wait_until(lambda draft=draft, old=old: draft.with_suffix(".json").read_text() != old, "another try")
    wait_until(lambda: cluster.call("GET", f"/v1/jobs/{job}")[0] == 404, "the deletion to be told")
    cluster.stop(*cluster.workers)
    cluster.restore()
    assert all(FORGOTTEN in cluster.refusal(name) for name in cluster.workers)


@pytest.mark.parametrize(
    ("sicken", "sick"), [(os.mkfifo, ["worker1"]), (os.mkdir, ["worker0", "worker1"])], ids=["one hangs", "all fail"]
)
def test_a_worker_whose_disk_was_sick_takes_back_nothing_that_a_client_was_told(cluster, sicken, sick):
    cluster.run("load", "basin:side=20").json()
    job = f"/v1/jobs/{cluster.run('submit', 'basin', '--wait').json()['id']}"
    cluster.back_up()
    drafts = [cluster.data(name) / "lineage.part" for name in sick]
    for draft in drafts:
        wait_until(lambda draft=draft: not draft.exists(), "the last write to end")
        sicken(draft)
    if cluster.call("DELETE", job)[0] == 503:
        return

    cluster.stop(*cluster.workers)
    for draft in drafts:
        draft.rename(cluster.home / draft.parents[1].name)
    cluster.restore()
    worker = cluster.start("worker1")
    wait_until(lambda: worker.poll() or cluster.answer(job, cluster.apis[1]) == 200, "it to stop or to answer")
    assert FORGOTTEN in cluster.log("worker1")


def test_a_worker_that_was_down_and_ran_on_a_backup_is_told_how_to_return(cluster):
    cluster.run("load", "basin:side=20").json()
    kept, deleted = (cluster.run("submit", "basin", "--night", night, "--wait").json()["id"] for night in (1, 2))
    cluster.stop("worker1")
    cluster.back_up()
    cluster.run("delete", "--job", deleted).json()
    cluster.stop("worker0")
    cluster.restore()
    lineage, backed_up = cluster.data("worker1") / "lineage.json", cluster.records()["catalog/lineage"]
    cluster.start("worker1")

    def remembers_its_own_reign():
        now = cluster.records()["catalog/lineage"]
        return now != backed_up and json.loads(lineage.read_text())["lineage"] == json.loads(now)

    wait_until(remembers_its_own_reign, "it to coordinate")

    cluster.stop("worker1")
    cluster.restore("true")
    assert "remove only its lineage.json" in cluster.refusal("worker1")
    lineage.unlink()
    cluster.up().json()
    assert cluster.run("verify", kept).json()["verified"] and cluster.answer(f"/v1/jobs/{deleted}", None) == 404


def test_workers_that_keep_running_give_no_answer_from_a_backup(cluster):
    cluster.run("load", "basin:side=20").json()
    cluster.back_up()
    job = cluster.run("submit", "basin", "--wait").json()["id"]
    assert [cluster.answer(f"/v1/jobs/{job}", api) for api in cluster.apis] == [200, 200]
    cluster.restore()
    assert {cluster.answer(f"/v1/jobs/{job}", api) for api in cluster.apis} <= {503, None}
    wait_until(lambda: all(FORGOTTEN in cluster.log(name) for name in cluster.workers), "the workers to stop")
