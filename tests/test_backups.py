"""etcd is put back from a backup. Nothing that a client was told may be taken back, and no number is given out twice."""

import json
import os
import shutil

import pytest

from backed_up_cluster import FORGOTTEN, BackedUp
from lab import wait_until
from operated_cluster import PREFIX, encoded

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
    give_out(cluster, job, beyond=cluster.reserved_below())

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
    wait_until(lambda: worker.poll() or "waiting for more machines" in cluster.log("worker1"), "it to stop or to wait")
    assert FORGOTTEN in cluster.log("worker1") or cluster.answer(job, cluster.apis[1]) == 503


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
    cluster.run("forget", "worker0").json()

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


def test_a_backup_that_is_accepted_gives_out_no_number_again_however_often_it_is_restored(cluster):
    cluster.run("load", "basin:side=20").json()
    lineages = {path: path.read_text() for path in cluster.folder.glob("*/data/lineage.json")}
    cluster.back_up()
    shutil.copytree(cluster.home / "backup", cluster.home / "original")
    used = set()
    for _ in range(3):
        job = cluster.run("submit", "basin", "--night", 1, "--wait").json()
        plan = {"each": {"model": "basin"}, "members": [{}], "keep_only": [{"unknown": 7}]}
        batch, model = cluster.ask("POST", "/v1/batches", plan)["id"], cluster.run("load", "cube:side=4").json()["id"]
        wait_until(lambda at=batch: cluster.answer(f"/v1/batches/{at}/extracts/0", None) == 200, "its extract")
        numbers = {job["id"], job["snapshot"], batch, model} | cluster.draw_numbers(60)
        assert not numbers & used and max(numbers) < 2**53
        assert cluster.run("verify", job["id"]).json()["verified"]
        used |= numbers

        cluster.stop(*cluster.workers)
        cluster.restore(is_disguised=False)
        shutil.rmtree(cluster.home / "true")
        shutil.copytree(cluster.home / "original", cluster.home / "backup")
        for path, earlier in lineages.items():
            path.write_text(earlier)
        cluster.up().json()


def test_a_result_stays_on_the_disks_if_etcd_has_only_lost_its_record(cluster):
    def files(job):
        return [
            path for name in cluster.workers for path in (cluster.data(name) / "blobs").glob(f"{job['snapshot']}-*")
        ]

    cluster.run("load", "basin:side=20").json()
    lost, deleted = (cluster.run("submit", "basin", "--night", night, "--wait").json() for night in (1, 2))
    kept = files(lost)
    cluster.stop(*cluster.workers)
    assert cluster.etcd("kv/deleterange", key=encoded(f"{PREFIX}catalog/job/{lost['id']:020}"))["deleted"]
    cluster.up().json()
    cluster.run("delete", "--job", deleted["id"]).json()
    wait_until(lambda: not files(deleted), "the room to be freed")
    assert kept and all(path.exists() for path in kept)
