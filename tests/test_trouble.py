"""Whatever is wrong shows: in a job's status, to the doctor and in the metrics."""

import re
import subprocess

import pytest

from lab import Cluster, Fleet, Lab, Link, wait_until


@pytest.fixture
def cluster(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab, fallible_disks=True)
        cluster.client("load", "basin:side=48", "--blocks", 9)
        yield cluster


def doctor(cluster):
    """What it says, if it finds fault. Before it had a deadline, a disk that hung kept it for five minutes."""
    process = cluster.client.spawn("doctor", stdout=subprocess.PIPE, text=True)
    said = process.communicate(timeout=60)[0]
    return said if process.returncode else ""


def assert_finds(cluster, pattern):
    wait_until(lambda: re.search(pattern, doctor(cluster)), f"the doctor to say {pattern}")


def test_a_job_names_the_disk_that_it_waits_for_and_the_doctor_answers_while_that_hangs(cluster):
    spare, sick = cluster.workers[1:3]
    cluster.client("drain", spare.name)
    sick.sicken_disk("hung")
    job, *_, behind = (cluster.client("submit", "basin")["id"] for _ in range(7))
    wait_until(lambda: sick.name in (cluster.client("status", job)["message"] or ""), "the job to name the disk")
    assert cluster.client("status", behind, "--live")["behind"] == job
    assert "behind" not in cluster.client("status", behind)
    said = doctor(cluster)
    assert re.search(f"{sick.name} .* has not answered", said) and spare.name not in said
    sick.sicken_disk(None)
    assert cluster.client("watch", behind)["certified"]


def test_a_dead_lead_is_shown_as_dead_until_it_is_forgotten(cluster):
    lead = cluster.leads()[-1]
    lead.kill()
    wait_until(
        lambda: lead not in cluster.leads() and all(site["reachable"] for site in cluster.client("workers")["sites"]),
        "a new lead",
    )

    def metrics():
        return cluster.client.request("GET", "/metrics")[1].decode()

    wait_until(lambda: re.search(f'worker_alive{{.*"{lead.name}".*}} 0', metrics()), "the metric to be 0")
    assert_finds(cluster, f"{lead.name} .* is silent")
    cluster.client("forget", lead.name)
    wait_until(lambda: f'"{lead.name}"' not in metrics() and "is silent" not in doctor(cluster), "it to be forgotten")


def test_the_doctor_tells_of_a_detour_and_of_a_member_that_lost_its_disk(cluster):
    if cluster.lab.shortcomings:
        pytest.skip("only root can cut a path")
    lead = cluster.leads()[0]
    other = next(worker for worker in cluster.workers if worker.site == lead.site and worker is not lead)
    other.isolate(other=lead.address)
    assert_finds(cluster, "only through a third worker")
    cluster.etcd.members[2].wipe()
    assert_finds(cluster, "lost or rolled back, start it on an empty folder")


def test_the_doctor_finds_a_crawler_among_workers_that_are_short_of_processors_themselves(cluster):
    if cluster.lab.shortcomings:
        pytest.skip("only root can set a quota")
    leads = cluster.leads()
    crawler = next(worker for worker in cluster.workers if worker not in leads)
    for worker in cluster.workers:
        worker.throttle(40 if worker is crawler else 2)
        worker.go_first()
    said = doctor(cluster)
    assert crawler.name in re.findall(r"(\S+) \S+ computes at", said), said


def test_the_doctor_finds_cuts_and_crawlers_that_no_job_has_met(cluster):
    if cluster.lab.shortcomings:
        pytest.skip("only root can cut a path")
    leads, coordinator = cluster.leads(), cluster.coordinator()
    pairs = [[it for it in cluster.workers if it.site == site and it not in leads] for site in range(3)]
    (one, other), (mute, deaf), (crawler, _) = pairs
    one.isolate(other=other.address)
    mute.isolate(incoming=False, other=deaf.address)
    crawler.throttle(20)
    coordinator.throttle(20)
    # A worker that loses half its core to other programs is not twenty times as fast as these, nor even ten.
    for worker in cluster.workers:
        worker.go_first()
    said = doctor(cluster)
    cuts = re.findall(r"(\S+) \S+ cannot connect to (\S+)", said)
    assert sorted(map(sorted, cuts)) == sorted(sorted(worker.name for worker in pair) for pair in pairs[:2]), said
    assert {crawler.name, coordinator.name} <= {*re.findall(r"(\S+) \S+ computes at", said)}, said
