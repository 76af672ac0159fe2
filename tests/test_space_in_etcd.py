"""etcd cannot be filled, a full one is brought back, and a coordinator takes office whatever it holds."""

import base64
import contextlib
import itertools
import json
import os
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import wait_until
from operated_cluster import PREFIX, OperatedCluster, encoded
from test_containment import days
from test_crowds import plain
from test_zarr import write

SMALL = "--sites=1", "--workers=2"


def heavy_batch(number):
    """Its plan has 700 kB, nearly all of them in a name."""
    return {"each": {"model": "basin"}, "members": [{"name": f"{number:0700000}"}]}


def add_ballast(cluster, megabytes):
    """In small entries. etcd copies the neighbours of each, so large ones may grow its file by half as much again, or more."""
    for number in range(megabytes):
        puts = ({"key": encoded(f"ballast{number}-{at}"), "value": encoded(os.urandom(1 << 15))} for at in range(32))
        cluster.etcd("kv/txn", success=[{"request_put": put} for put in puts])


def finish(cluster, batch):
    wait_until(lambda: cluster.ask("GET", f"/v1/batches/{batch['id']}")["state"] == "finished", "the batch to end")
    return batch["id"]


def written_since(cluster, revision):
    """The bytes of the entries that have changed."""
    pairs = cluster.etcd("kv/range", key=encoded(PREFIX), range_end=encoded(PREFIX + "~"), min_mod_revision=revision)
    return sum(len(base64.b64decode(pair.get("value", ""))) for pair in pairs["kvs"])


def test_the_longest_simulation_writes_little_at_each_step_and_old_versions_do_not_pile_up(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(quota := 16 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("simulate", write(days(20_000), tmp_path / "days.zarr"), "--detach", "--keep-last").json()
        first = cluster.revision()

        def has_come_far():
            status = cluster.etcd("maintenance/status")
            assert "errors" not in status and int(status["dbSize"]) < quota / 2
            return len(cluster.ask("GET", "/v1/simulations/days")["certified"]) > 300

        def is_compacted():
            assert has_come_far()
            revision = cluster.revision()
            with contextlib.suppress(urllib.error.HTTPError):
                cluster.etcd("kv/range", key="AA==", revision=first)
                assert revision < first + 900, "it has not been compacted"
                return False
            return True

        wait_until(has_come_far, "300 steps", 240, pause=0.5)
        assert written_since(cluster, first) < 60_000
        # Steps are committed in groups, so it takes many more to write as much as 300 did in three commits each.
        wait_until(is_compacted, "etcd to be compacted", 240, pause=0.5)


def test_new_work_is_refused_long_before_the_quota_and_deleting_makes_room(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(40 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=8", "--name", "basin").json()
        job, batches = cluster.run("submit", "basin", "--wait").json(), []
        while (answer := cluster.call("POST", "/v1/batches", heavy_batch(len(batches))))[0] == 200:
            batches.append(json.loads(answer[1]))
        assert answer[0] == 507 and b"over half of its quota" in answer[1]
        assert "over half of its quota" in cluster.run("submit", "basin").json(1)["error"]["message"]
        cluster.run("fetch", job["id"], "--out", tmp_path / "x.npy").json()
        for batch in batches:
            cluster.ask("POST", f"/v1/batches/{batch['id']}/cancel")
            cluster.ask("DELETE", f"/v1/batches/{batch['id']}")
        wait_until(lambda: cluster.run("submit", "basin", "--wait").status == 0, "room for a job")
        assert "errors" not in cluster.etcd("maintenance/status")


def test_the_space_is_measured_between_one_large_batch_and_the_next(tmp_path, monkeypatch):
    """However fast they come. The ballast stands for the earlier ones of a burst."""
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(quota := 40 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=8", "--name", "basin").json()
        # Or the measurement that follows the load would stand in for the one that is tested.
        time.sleep(2.5)
        add_ballast(cluster, megabytes=24)
        wait_until(lambda: int(cluster.etcd("maintenance/status")["dbSizeInUse"]) > 0.6 * quota, "etcd to count it")
        statuses = [cluster.persist("POST", "/v1/batches", heavy_batch(number))[0] for number in range(2)]
        assert statuses in ([200, 507], [507, 507])


def test_the_doctor_says_when_etcd_is_so_full_that_new_work_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(quota := 40 << 20))

    def problems():
        findings = json.loads(cluster.run("doctor").stdout)
        return " ".join(problem for it in findings if it["subject"] == "etcd" for problem in it["problems"])

    with OperatedCluster(tmp_path, *SMALL) as cluster:
        assert "half full" not in problems()
        add_ballast(cluster, megabytes=20)
        wait_until(lambda: int(cluster.etcd("maintenance/status")["dbSizeInUse"]) > quota / 2, "etcd to count it")
        wait_until(lambda: "half full" in problems(), "the doctor to say so", 30)


def test_the_first_job_after_the_quota_is_raised_is_taken(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(40 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=8", "--name", "basin").json()
        add_ballast(cluster, megabytes=22)
        wait_until(lambda: "over half of its quota" in cluster.run("submit", "basin", "--wait").stdout, "a refusal")
        # Or the measurement that follows the refusal would stand in for the one that is tested.
        time.sleep(2.5)
        command = Path(f"/proc/{cluster.pid('etcd0')}/cmdline").read_text().split("\0")[:-1]
        monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(400 << 20))
        cluster.stop("etcd0"), cluster.spawn("etcd0", command)
        cluster.run("jobs").json()
        assert cluster.run("submit", "basin", "--wait").json()["certified"]


def test_a_quota_that_one_burst_could_fill_is_refused_at_the_start(tmp_path, monkeypatch):
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("cluster", "down").json()
        monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
        assert str(16 << 20) in cluster.up().json(2)["error"]["message"]


def fill(cluster):
    """With old versions of one entry, while no coordinator is there to compact them."""
    with cluster.paused(*cluster.workers), contextlib.suppress(urllib.error.HTTPError):
        while True:
            cluster.etcd("kv/put", key=encoded("ballast"), value=encoded(os.urandom(1 << 20)))
    assert "NOSPACE" in str(cluster.etcd("maintenance/status")["errors"])


def test_a_full_etcd_is_named_by_the_doctor_and_brought_back_with_every_result(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(16 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=8", "--name", "basin").json()
        job = cluster.run("submit", "basin", "--wait").json()
        fill(cluster)
        (finding,) = (it for it in cluster.run("doctor").json(1) if it["subject"] == "etcd")
        assert "NOSPACE" in finding["problems"][0] and "--make-room" in finding["problems"][0]

        port = cluster.plan["members"][0]["client"].rsplit(":", 1)[1]
        site = '[sites.site0]\netcd = "127.0.0.1"\nmachines = { worker0 = "127.0.0.1" }\n'
        file = tmp_path / "cluster.toml"
        file.write_text(f'credentials = "{cluster.authority.parent}"\ndata = "{tmp_path}"\netcd_port = {port}\n{site}')
        for was_full in (True, False):
            assert cluster.run("etcd", "--cluster", file, "--make-room").json() == {"was_full": was_full}
        assert cluster.run("submit", "basin", "--wait").json()["certified"]

        fill(cluster)
        cluster.run("cluster", "down").json()
        cluster.up().json()
        assert cluster.run("verify", job["id"]).json()["verified"]
        assert cluster.run("submit", "basin", "--wait").json()["certified"]


def test_a_batch_whose_extracts_would_crowd_etcd_is_refused(tmp_path):
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=24", "--name", "basin").json()
        plan = {"each": {"model": "basin"}, "members": [{}] * 6000, "keep_only": [{"unknown": [0, 2000]}]}
        status, answer = cluster.call("POST", "/v1/batches", plan)
        assert status == 400 and b"split it" in answer


def test_a_new_coordinator_reads_no_plan_and_large_batches_that_come_together_depose_nobody(tmp_path):
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=8", "--name", "basin").json()
        with ThreadPoolExecutor(40) as pool:
            batches = list(pool.map(lambda number: cluster.ask("POST", "/v1/batches", heavy_batch(number)), range(40)))
        last, *_ = (finish(cluster, batch) for batch in reversed(batches))
        assert not any(
            "request is too large" in log or "larger than max" in log for log in map(cluster.log, cluster.workers)
        )

        # It stands for the hundreds of megabytes that could never be read: a coordinator that read it would stop.
        cluster.put(f"catalog/plan/{last:020}", b"\xff")
        cluster.stop(*cluster.workers)
        cluster.up().json()
        assert len(cluster.ask("GET", "/v1/batches")) == len(batches)
        cluster.ask("DELETE", f"/v1/batches/{last}")
        assert cluster.run("submit", "basin", "--wait").json()["certified"]


def test_refusals_for_want_of_room_do_not_compact_away_the_revision_of_a_long_read(tmp_path, monkeypatch):
    """A list is read in pages at one revision, and whoever is told to delete must be able to list."""
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(40 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=8", "--name", "basin").json()
        add_ballast(cluster, megabytes=22)

        def is_refused():
            return cluster.call("POST", "/v1/jobs", {"model": "basin", "key": os.urandom(8).hex()})[0] == 507

        def a_revision_outlasts_refusals():
            revision, until = cluster.revision(), time.monotonic() + 4
            while time.monotonic() < until:
                assert is_refused()
            with contextlib.suppress(urllib.error.HTTPError):
                return cluster.etcd("kv/range", key="AA==", revision=revision)

        wait_until(is_refused, "a refusal", pause=0.2)
        wait_until(a_revision_outlasts_refusals, "a revision to last four seconds", 30)


def test_with_the_queue_full_a_coordinator_takes_office_and_the_work_goes_on(tmp_path):
    """Batches take most of its places. Their members are too slow to end."""
    slow = {"model": "slow", "method": "gauss-seidel", "rtol": 1e-12, "priority": "low"}
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", "basin:side=64", "--name", "slow", "--blocks", 2).json()
        cluster.run("load", "basin:side=8", "--name", "quick").json()
        early = cluster.ask("POST", "/v1/jobs", slow | {"key": "early"})

        def plan(number):
            return {"each": slow, "members": [{"name": f"of-{number}"}] + [{}] * 15}

        def is_refused(path, work):
            status, answer = cluster.call("POST", path, work)
            return status == 507 and b"the queue is full" in answer

        with ThreadPoolExecutor(16) as pool:
            batches = list(pool.map(lambda number: cluster.ask("POST", "/v1/batches", plan(number)), range(313)))
        # More is taken only if a batch has ended.
        more = itertools.count(313)
        wait_until(lambda: is_refused("/v1/batches", plan(next(more))), "a batch to be refused")
        wait_until(lambda: is_refused("/v1/jobs", slow), "a job to be refused")
        assert cluster.ask("POST", "/v1/jobs", slow | {"key": "early"})["id"] == early["id"]
        assert cluster.ask("POST", "/v1/batches", plan(312))["id"] == batches[312]["id"]
        cluster.ask("POST", "/v1/jobs", {"model": "quick", "priority": "normal"})

        open_files = []

        def is_all_queued():
            open_files.extend(len(os.listdir(f"/proc/{cluster.pid(worker)}/fd")) for worker in cluster.workers)
            status, answer = cluster.call("GET", "/v1/batches")
            return status == 200 and all(all(batch["members"]) for batch in json.loads(answer))

        wait_until(is_all_queued, "5,008 members to be submitted", 240, pause=0.5)
        # A worker that called its own port for each chore would have thousands, and would turn its users away for them.
        assert max(open_files) < 500
        cluster.stop(*cluster.workers)
        cluster.up().json()
        submit = "submit", "quick", "--priority", "high", "--wait"
        assert wait_until(lambda: (it := cluster.run(*submit)).status == 0 and it, "a job", 120).json()["certified"]
        cluster.ask("POST", f"/v1/batches/{batches[-1]['id']}/cancel")
        wait_until(lambda: cluster.call("POST", "/v1/jobs", slow)[0] == 200, "its places to be free", 120)


def test_batches_side_by_side_keep_no_values_once_etcd_is_short_and_go_on_when_there_is_room(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(24 << 20))
    with OperatedCluster(tmp_path, *SMALL) as cluster:
        cluster.run("load", write(plain(200), tmp_path / "plain.zarr")).json()
        start = cluster.run("submit", "plain", "--wait").json()["id"]

        def begin(row):
            members = [{"edits": [{"row": row, "column": column, "add": -1}]} for column in range(3)]
            plan = {"each": {"model": "plain", "from_job": start}, "members": members, "keep_only": [{"layer": 0}]}
            status, answer = cluster.persist("POST", "/v1/batches", plan)
            return status == 200 and json.loads(answer)["id"]

        def running():
            return [it for it in cluster.ask("GET", "/v1/batches") if it["state"] == "running"]

        with ThreadPoolExecutor(24) as pool:
            batches = list(filter(None, pool.map(begin, range(24))))
        wait_until(lambda: cluster.call("POST", "/v1/jobs", {"model": "plain"})[0] == 507, "a refusal", 120, pause=1)
        wait_until(lambda: not cluster.ask("GET", "/v1/jobs?unended=true"), "the queue to empty", 120)
        assert "errors" not in cluster.etcd("maintenance/status")
        waiting = running()[0]
        for batch in set(batches) - {waiting["id"]}:
            cluster.ask("POST", f"/v1/batches/{batch}/cancel")
            cluster.ask("DELETE", f"/v1/batches/{batch}")
        members = cluster.ask("GET", f"/v1/batches/{finish(cluster, waiting)}")["members"]
        assert all(member["has_extract"] for member in members)
