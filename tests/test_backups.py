"""etcd is put back from a backup. Nothing that a client was told may be taken back, and no number is given out twice."""

import os
import shutil
from pathlib import Path

import pytest

from lab import wait_until
from operated_cluster import OperatedCluster

SLOW_JOB = "--method", "gauss-seidel", "--rtol", 1e-11, "--status-share", 0.5
FORGOTTEN = "as if restored from a backup"


class BackedUp(OperatedCluster):
    def back_up(self):
        with self.paused("etcd0"):
            shutil.copytree(self.data("etcd0"), self.home / "backup")

    def restore(self):
        """Touches no worker. The revision is carried past the true one, so that it gives nothing away."""
        command = Path(f"/proc/{self.pid('etcd0')}/cmdline").read_text().split("\0")[:-1]
        revision = self.revision()
        self.stop("etcd0")
        self.data("etcd0").rename(self.home / "true")
        (self.home / "backup").rename(self.data("etcd0"))
        self.spawn("etcd0", command)
        wait_until(self.serves, "etcd to serve")
        self.raise_revision(revision)

    def serves(self):
        try:
            return self.revision()
        except OSError:
            return False

    def answer(self, path, api):
        try:
            return self.call("GET", path, api=api)[0]
        except OSError:
            return None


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


def test_workers_that_keep_running_give_no_answer_from_a_backup(cluster):
    cluster.run("load", "basin:side=20").json()
    cluster.back_up()
    job = cluster.run("submit", "basin", "--wait").json()["id"]
    assert [cluster.answer(f"/v1/jobs/{job}", api) for api in cluster.apis] == [200, 200]
    cluster.restore()
    assert {cluster.answer(f"/v1/jobs/{job}", api) for api in cluster.apis} <= {503, None}
    wait_until(lambda: all(FORGOTTEN in cluster.log(name) for name in cluster.workers), "the workers to stop")
