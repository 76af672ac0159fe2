"""Old jobs cost etcd next to nothing, and are still all that they were."""

import json
import re
import shutil
import time
from collections import Counter

import numpy as np
import pytest

from lab import Cluster, Fleet, Lab, Link, wait_until
from lab.client import CommandFailed
from one_site import OneSite
from operated_cluster import OperatedCluster, keeping_their_votes
from support import aquifer, relative_residual, save_system, with_rotten_values

A, B = aquifer()
JOBS, RECENT = 12, 4


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("archive")


@pytest.fixture(scope="module")
def cluster(folder):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=folder / "logs") as lab:
        cluster = Cluster(lab)
        cluster.client("load", save_system(folder / "aquifer", A, B), "--blocks", 6)
        yield cluster
        cluster.check_for_crashes()


def submit(cluster, folder, scale, *options, key=None):
    np.save(folder / "b.npy", scale * B)
    return cluster.client("submit", "aquifer", "--rhs", folder / "b.npy", "--key", key or scale, "--wait", *options)


@pytest.fixture(scope="module")
def jobs(cluster, folder):
    """By the scale of their right-hand sides. All but the last few are in the archive, under a new coordinator."""
    jobs = {scale: submit(cluster, folder, scale) for scale in range(1, JOBS + 1)}
    wait_until(lambda: cluster.etcd.usage()["manifests_in_etcd"] == 2 + 2 * RECENT, "old manifests to leave etcd")
    cluster.coordinator().restart()
    return jobs


def assert_fetches(cluster, folder, job, scale):
    cluster.client("fetch", job["id"], "--out", folder / "x.npy")
    assert relative_residual(A, scale * B, np.load(folder / "x.npy")) <= 1e-8


def files_of(job, workers, block="*"):
    return [path for worker in workers for path in worker.data.glob(f"blobs/{job['snapshot']}-{block}-*")]


def test_an_archived_job_is_read_verified_and_known_by_its_key(cluster, folder, jobs):
    assert cluster.client("status", jobs[1]["id"]).items() <= jobs[1].items()
    assert_fetches(cluster, folder, jobs[1], 1)
    assert cluster.client("verify", jobs[1]["id"])["verified"]
    assert submit(cluster, folder, 1)["id"] == cluster.client("cancel", jobs[1]["id"])["id"] == jobs[1]["id"]
    with pytest.raises(CommandFailed, match="asks for something else"):
        submit(cluster, folder, 2, key=1)


def test_a_job_starts_from_every_block_of_an_archived_result(cluster, folder, jobs):
    job = submit(cluster, folder, 3, "--from-job", jobs[2]["id"], "--reduction", 1e-3, key="onwards")
    assert job["certified"] and job["starting_residual"] == pytest.approx(np.linalg.norm(B), rel=1e-6)


def test_jobs_are_listed_by_the_page(cluster, jobs):
    numbers = [job["id"] for job in jobs.values()]

    def listed(*options):
        return [job["id"] for job in cluster.client("jobs", *options)]

    assert listed("--before", numbers[9], "--limit", 4) == numbers[5:9]
    assert listed("--all")[:JOBS] == numbers


def test_archived_results_outlive_one_disk_after_another(cluster, folder, jobs):
    def is_whole():
        view = cluster.client("workers")
        return all(site["machines"] == 3 and not site["short_of_copies"] for site in view["sites"])

    for victim in cluster.workers[:3]:
        victim.kill()
        wait_until(lambda: not is_whole(), "the loss to be noticed")
        shutil.rmtree(victim.data / "blobs")
        victim.start()
        wait_until(is_whole, "the copies to be made again")
    for scale in (1, 2, 5):
        assert_fetches(cluster, folder, jobs[scale], scale)


def test_an_archived_result_whose_manifest_is_lost_is_read_by_the_names_of_its_blocks(tmp_path):
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as site:
        site.run("load", "basin:side=40", "--blocks", 4).json()
        job, *_ = (site.run("submit", "basin", "--night", night, "--wait").json() for night in range(2 + RECENT))
        in_etcd = re.compile(rf"manifest.*\D0*{job['snapshot']}$")
        wait_until(lambda: not any(map(in_etcd.search, site.records())), "its manifest to leave etcd")
        site.stop(*site.workers)
        manifests = list(site.folder.glob(f"worker*/data/blobs/{job['snapshot']}-{2**32 - 1}-*"))
        assert len(manifests) == 2
        for path in manifests:
            path.unlink()
        site.up().json()
        assert site.run("verify", job["id"]).json()["verified"]


def test_archived_results_of_edited_models_are_read_and_repaired_after_a_staggered_start(tmp_path):
    def copies():
        return Counter(path.name for path in site.folder.glob(f"worker*/data/blobs/{job['snapshot']}-*"))

    with OperatedCluster(tmp_path, "--sites=1", "--workers=3") as site:
        site.run("load", "basin:side=30", "--blocks", 12).json()
        for more in 5, 6:
            (edits := tmp_path / "edits.json").write_text(json.dumps([{"unknown": 8, "add_diagonal": more}]))
            job = site.run("submit", "basin", "--edits", edits, "--wait").json()
        nights = [site.run("submit", "basin", "--night", night, "--wait").json() for night in range(1 + RECENT)]
        in_etcd = re.compile(rf"manifest.*\D0*({job['snapshot']}|{nights[0]['snapshot']})$")
        wait_until(lambda: not any(map(in_etcd.search, site.records())), "all that is due to be archived")
        site.stop(*site.workers)
        site.start("worker0")
        wait_until(lambda: "waiting for more machines to start" in site.log("worker0"), "it to take office alone")
        site.up().json()
        assert site.run("verify", job["id"]).json()["verified"]
        blobs = set(copies())
        site.stop("worker2")
        shutil.rmtree(site.data("worker2"))
        site.up().json()
        wait_until(lambda: all(copies()[blob] >= 2 for blob in blobs), "its copies to be made again")


def test_an_archived_result_that_rots_is_reported_as_lost_and_deleting_it_frees_the_disks(cluster, folder, jobs):
    job = jobs[7]
    for path in files_of(job, cluster.workers, block=5):
        path.write_bytes(with_rotten_values(path.read_bytes()))
    with pytest.raises(CommandFailed, match="is lost"):
        assert_fetches(cluster, folder, job, 7)
    loss = wait_until(lambda: cluster.client("status", job["id"], "--live").get("loss"), "the loss to be told")
    assert 5 in loss["blocks"]
    cluster.client("delete", "--job", job["id"])
    wait_until(lambda: not files_of(job, cluster.workers), "its files to go")
    assert job["id"] not in [listed["id"] for listed in cluster.client("jobs")]


def test_the_archive_is_repaired_and_collected_while_a_job_runs(tmp_path):
    with OneSite(tmp_path, "ab") as site:
        deleted = site.solve(blocks=4)
        kept = [site.run("submit", "basin", "--night", night, "--wait").json()["snapshot"] for night in range(1, 8)]
        site.run("load", "basin:side=200", "--name", "long", "--blocks", 2).json()
        endless = {"model": "long", "method": "gauss-seidel", "rtol": 1e-30, "status_share": 0}
        endless = site.ask("POST", "/v1/jobs", endless)["id"]
        wait_until(lambda: len(site.workers[0].blobs(kept[2])) > 4, "the manifests of the old jobs to be filed")
        # A new lead would look at everything anyway.
        lead, victim = sorted(site.workers, key=lambda worker: worker.id != site.view()["sites"][0]["lead"])

        with keeping_their_votes(victim.data):
            victim.wipe()
        wait_until(lambda: site.view()["sites"][0]["short_of_copies"], "the loss to be noticed")
        time.sleep(3)  # The round that this began finds nowhere to put a copy.
        site.start(victim)
        wait_until(lambda: victim.blobs(*kept) >= lead.blobs(*kept), "the results to be copied again", 30)
        site.run("delete", "--job", deleted["id"]).json()
        wait_until(lambda: not lead.blobs(deleted["snapshot"]), "the deleted result to go", 30)
        assert site.run("status", endless).json()["state"] in ("running", "paused")
