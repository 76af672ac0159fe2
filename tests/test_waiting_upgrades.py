"""Workers of this build on a cluster of an earlier format wait for the rest. bench/consortium has the earlier build itself."""

import json
import shutil

import pytest

from lab import wait_until
from operated_cluster import OperatedCluster, contents
from stored_cluster import SIZE, put_back
from test_upgrading import FORMAT_7


@pytest.fixture
def cluster(tmp_path):
    """As format 7 left it, with both workers on the roster, and stopped."""
    with OperatedCluster(tmp_path, *SIZE) as cluster:
        cluster.roster = {key: value for key, value in cluster.records().items() if key.startswith("worker/")}
        cluster.job = put_back(cluster, FORMAT_7)["jobs"][0]["id"]
        start_earlier_build(cluster)
        yield cluster


def start_earlier_build(cluster):
    for key, value in cluster.roster.items():
        cluster.put(key, value)


def start_waiting(cluster, name):
    process = cluster.start(name)
    wait_until(lambda: "this worker waits" in cluster.log(name), f"{name} to wait")
    return process


def test_a_worker_waits_and_stores_nothing_until_the_last_has_this_build(cluster):
    def state():
        records = {key: value for key, value in cluster.records().items() if not key.startswith("upgrade/")}
        return records, [contents(cluster.data(name)) for name in cluster.workers]

    before = state()
    assert "no worker waits" in cluster.run("upgrade", "--finalize").json(2)["error"]["message"]
    waiting = start_waiting(cluster, "worker0")
    status, answer = cluster.call("GET", "/v1/jobs")
    assert status == 503 and "had not: worker1" in json.loads(answer)["error"]["message"]
    assert b"worker1" not in cluster.call("GET", "/v1/jobs", token="guess")[1]
    upgrade = cluster.run("upgrade").json()
    assert (upgrade["stored_format"], upgrade["waiting"], upgrade["older"]) == (7, ["worker0"], ["worker1"])
    cluster.run("backup", cluster.home / "backup").json()
    assert (cluster.home / "backup").read_bytes().partition(b"\n")[0].endswith(b" format 7")

    # One that has gone back is waited for again.
    waiting.terminate()
    assert waiting.wait(30) == 1
    start_earlier_build(cluster)
    start_waiting(cluster, "worker1")
    assert cluster.run("upgrade").json()["older"] == ["worker0"] and state() == before

    cluster.up().json()
    assert cluster.run("verify", cluster.job).json()["verified"]
    assert cluster.run("upgrade").json()["stored_format"] == upgrade["build_format"]
    assert not any(key.startswith("upgrade/") for key in cluster.records())


def test_an_operator_goes_on_without_a_machine_which_can_still_join_later(cluster):
    start_waiting(cluster, "worker0")
    for _ in range(2):
        assert cluster.run("upgrade", "--finalize").json()["stored_format"] > 7
    wait_until(lambda: "is ready at" in cluster.log("worker0"), "the worker to go on")
    cluster.up().json()
    assert cluster.run("verify", cluster.job).json()["verified"]


def test_a_machine_that_missed_the_upgrade_cannot_repeat_it_on_an_old_copy_of_etcd(cluster):
    start_waiting(cluster, "worker1")
    refusal = cluster.run("upgrade", "--finalize").json(2)["error"]["message"]
    assert "worker0" in refusal and "--accept-loss" in refusal
    assert cluster.run("upgrade").json()["stored_format"] == 7

    assert cluster.run("upgrade", "--finalize", "--accept-loss").json()["stored_format"] > 7
    wait_until(lambda: "is ready at" in cluster.log("worker1"), "the worker to go on")
    assert cluster.run("status", cluster.job).json()["id"] == cluster.job


def test_an_emptied_disk_does_not_vouch_for_an_upgrade(cluster):
    shutil.rmtree(cluster.data("worker0"))
    for name in cluster.workers:
        start_waiting(cluster, name)
    assert "worker0" in cluster.run("upgrade", "--finalize").json(2)["error"]["message"]
    assert cluster.run("upgrade").json()["stored_format"] == 7

    assert cluster.run("upgrade", "--finalize", "--accept-loss").json()["stored_format"] > 7
    wait_until(lambda: "is ready at" in cluster.log("worker1"), "the worker to go on")
