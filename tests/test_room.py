"""What does not fit in memory or on the disks is refused, waits, or ends with that reason. It never wedges the cluster."""

import math
import re
import signal
import threading

import pytest

from lab import Cluster, Fleet, Lab, Link, wait_until
from lab.client import CommandFailed
from local_cluster import LocalCluster

ENDED = ("converged", "not-certified")
# A worker that is told of under 100 MB sets so many aside for the program itself.
PROGRAM_MB = 10
ENDLESS = ["--method", "gauss-seidel", "--rtol", 1e-30, "--status-share", 0]


@pytest.fixture
def cluster(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        yield Cluster(lab)


def restart_under(cluster, *prefix):
    for worker in cluster.workers:
        worker.kill()
        worker.start([*prefix, *worker.command])
    cluster.wait_for_workers()


def refusal(cluster, *command):
    with pytest.raises(CommandFailed) as failure:
        cluster.client(*command)
    assert failure.value.last_line["error"]["kind"] == "too-large"
    return failure.value.last_line["error"]["message"]


def test_a_model_that_does_not_fit_is_refused_with_what_each_site_needs_and_has(cluster):
    restart_under(cluster, "prlimit", "--data=1500000000")
    message = refusal(cluster, "load", "basin:side=5000", "--blocks", 3)
    assert "does not fit in memory" in message and message.count("up to 1.4 GB each") == 3
    assert re.search(r"At site2 .* on disk it needs [\d.]+ TB and has", refusal(cluster, "load", "basin:side=50000"))
    cluster.client("load", "basin:side=48")
    assert cluster.client("submit", "basin", "--wait")["certified"]
    cluster.check_for_crashes()


@pytest.mark.parametrize("is_new", [False, True], ids=["under-way", "begun-meanwhile"])
def test_a_batch_waits_for_a_machine_that_reboots_if_it_needs_its_memory(tmp_path, monkeypatch, is_new):
    """A reboot sends SIGTERM, which drains the worker and takes it off the roster."""
    monkeypatch.setenv("FREEWHEEL_LOG", "info,freewheel_client=debug")
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:

        def limit_memory(mb):
            monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(PROGRAM_MB + mb))
            cluster.run("cluster", "down").json(), cluster.run("cluster", "up").json()
            wait_until(lambda: cluster.run("workers").json()["sites"][0]["memory_bytes"] == 3e6 * mb, "the limits")

        def read():
            return cluster.ask("GET", f"/v1/batches/{batch}")

        cluster.run("load", "basin:side=192", "--blocks", 6, "--overlap", 2).json()
        plan = {"each": {"model": "basin"}, "members": [{"night": 1}, {"night": 2}]}
        batch = cluster.ask("POST", "/v1/batches", plan)["id"]
        wait_until(lambda: read()["state"] == "finished", "the batch to end")
        if is_new:
            plan["each"]["from_job"] = read()["members"][0]["job"]
        # So that it has a member to go when it is run again.
        cluster.ask("DELETE", f"/v1/jobs/{read()['members'][1]['job']}")
        limit_memory(1)
        refused = cluster.run("submit", "basin").json(1)["error"]["message"]
        limit_memory(math.ceil(float(re.search(r"needs about ([\d.]+) MB", refused)[1]) / 2.1))
        cluster.kill("worker2", signal.SIGTERM)
        wait_until(lambda: not cluster.is_running("worker2"), "the worker to be drained")
        wait_until(lambda: b"rebooting" in cluster.call("POST", "/v1/jobs", {"model": "basin"})[1], "it to be missed")

        batch = cluster.ask(*cluster.following("POST", "/v1/batches", plan))["id"]
        # The batch names its obstacle only after a minute.
        logs = list(tmp_path.glob("cluster/worker*/log"))
        wait_until(lambda: any("no longer fits" in log.read_text() for log in logs), "the member to wait")
        cluster.run("cluster", "up").json()
        wait_until(lambda: read()["state"] == "finished", "the batch to end")
        assert [member["outcome"] for member in read()["members"]] == ["converged"] * 2


def test_a_job_is_refused_or_waits_rather_than_be_given_to_workers_without_room(tmp_path, monkeypatch):
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:

        def limit_memory(mb):
            monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(PROGRAM_MB + mb))
            cluster.run("cluster", "down").json(), cluster.run("cluster", "up").json()
            wait_until(lambda: workers()["sites"][0]["memory_bytes"] == 3_000_000 * mb, "the limits to be known")

        def workers():
            return cluster.run("workers").json()

        def blocks():
            return [len(worker["blocks"]) for worker in workers()["workers"] if worker["alive"]]

        def message():
            return cluster.run("status", job).json()["message"] or ""

        cluster.run("load", "basin:side=192", "--blocks", 6, "--overlap", 2).json()
        limit_memory(1)
        refused = cluster.run("submit", "basin", *ENDLESS).json(1)["error"]["message"]
        # Room for two blocks on each worker, and not for a third.
        limit_memory(math.ceil(2.1 * float(re.search(r"blocks of up to ([\d.]+) MB", refused)[1])))
        job = cluster.run("submit", "basin", *ENDLESS).json()["id"]
        wait_until(lambda: blocks() == [2, 2, 2], "every block to start")
        cluster.kill("worker2")
        wait_until(lambda: "waiting for memory: at site0" in message(), "the job to say that it waits")
        assert blocks() == [2, 2]
        cluster.run("cluster", "up").json()
        wait_until(lambda: blocks() == [2, 2, 2] and not message(), "the job to go on")


def test_a_job_that_cannot_start_on_a_whole_site_ends_with_that_reason(tmp_path, monkeypatch):
    """So does one that was admitted before a site that had just started had told its room."""
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.run("load", "basin:side=192", "--blocks", 6, "--overlap", 2).json()
        job = cluster.run("submit", "basin", *ENDLESS).json()["id"]
        monkeypatch.setenv("FREEWHEEL_MEMORY_MB", str(PROGRAM_MB + 1))
        cluster.run("cluster", "down").json(), cluster.run("cluster", "up").json()
        ended = wait_until(lambda: (it := cluster.run("status", job).json())["state"] in ENDED and it, "an end", 90)
        assert ended["state"] == "not-certified" and "does not fit in memory" in ended["message"]


def estimates_over_use(cluster, jobs):
    """For each gallery model and method: the memory that a job is said to need, over what the workers grow by."""
    commands = [worker.command for worker in cluster.workers]

    def restart(*options):
        for worker, command in zip(cluster.workers, commands):
            worker.kill()
            worker.start([*command, *options])
        cluster.wait_for_workers()

    def private_bytes(kind):
        return sum(worker.own_bytes(kind) for worker in cluster.workers)

    idle = private_bytes("VmRSS")
    names = {source: cluster.client("load", source, "--blocks", 18)["name"] for source, _ in jobs}
    submissions = [["submit", names[source], "--method", method, "--rtol", 0.1] for source, method in jobs]
    restart("--memory-mb", PROGRAM_MB + 1)
    wait_until(lambda: {it["memory_bytes"] for it in cluster.client("workers")["sites"]} == {3_000_000}, "the limits")
    said = [re.findall(r"needs about ([\d.]+) (.B)", refusal(cluster, *submission)) for submission in submissions]
    cluster.client("load", "cube:side=4", "--name", "latest", "--blocks", 3)  # Only the latest model is read ahead.
    for job, submission, needs in zip(jobs, submissions, said):
        restart()
        cluster.client(*submission, "--wait")
        needed = sum(float(figure) * {"MB": 1e6, "GB": 1e9}[unit] for figure, unit in needs)
        yield job, needed / (private_bytes("VmHWM") - idle)


def test_the_estimates_of_memory_are_near_what_jobs_use(cluster):
    """When this fails, a method has grown or shrunk: refit `crates/protocol/src/footprint.rs` to the ratios."""
    jobs = [("basin:side=500", "grid-tiers"), ("wetland:side=400", "nonlinear-tiers"), ("mesh:side=400", "tiers")]
    ratios = dict(estimates_over_use(cluster, jobs))
    assert all(0.8 < ratio < 2 for ratio in ratios.values()), ratios


def test_a_job_that_kills_workers_ends_with_that_reason_and_the_queue_goes_on(cluster):
    cluster.client("load", "basin:side=640", "--name", "large", "--blocks", 18)
    cluster.client("load", "basin:side=24", "--name", "small", "--blocks", 3)
    restart_under(cluster)
    limit, over = 45 << 20, threading.Event()

    def play_the_kernel():
        """A limit of which the workers can find out nothing."""
        while not over.wait(0.02):
            for worker in cluster.workers:
                if worker.resident_bytes("RssAnon") > limit:
                    worker.restart()

    # It is acknowledged before it has killed anybody.
    large = cluster.client("submit", "large")["id"]
    kernel = threading.Thread(target=play_the_kernel)
    kernel.start()
    try:
        ended = wait_until(lambda: (job := cluster.client("status", large))["state"] in ENDED and job, "an end", 120)
        assert ended["state"] == "not-certified" and "were killed again and again" in ended["message"]
        assert cluster.client("submit", "small", "--wait")["certified"]
    finally:
        over.set()
        kernel.join()
