"""Two slow ways to lose data, on real processes: copies that rot unread, and an etcd that has forgotten what it confirmed."""

import fcntl
import os
import shutil
import struct
import subprocess

import numpy as np
import pytest

from lab import Cluster, Fleet, Lab, Link, wait_until
from lab.client import CommandFailed
from one_site import OneSite
from operated_cluster import keeping_their_votes
from support import aquifer, blobs_in, relative_residual, save_system, with_rotten_values

A, B = aquifer()


@pytest.fixture
def lab(tmp_path):
    with Lab(Fleet(workers=6, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        yield lab


def solve_from_files(cluster, tmp_path):
    """Unlike a gallery model, these cannot be made again."""
    cluster.client("load", save_system(tmp_path / "aquifer", A, B), "--blocks", 6)
    return cluster.client("submit", "aquifer", "--wait")


def assert_fetches(cluster, job, tmp_path):
    cluster.client("fetch", job["id"], "--out", tmp_path / "x.npy")
    assert relative_residual(A, B, np.load(tmp_path / "x.npy")) <= 1e-8


def files(workers):
    """The bytes of each, by path."""
    paths = [path for worker in workers for path in worker.data.glob("blobs/*")]
    try:
        return {path: path.read_bytes() for path in paths}
    except FileNotFoundError:
        return files(workers)


def blobs(workers):
    """The same without the other blobs that chance has put in each file. None for a file that lacks its own."""

    def own(path, content):
        for name, place, plain_length in blobs_in(content):
            if path.name.endswith(name):
                return content[place], plain_length

    return {path: own(path, content) for path, content in files(workers).items()}


def settled_blobs(cluster):
    """Once the snapshots that were not kept are gone: the rows, right-hand side and result of six blocks, twice at
    their own site and once at another, which also has the lists of their rows."""
    count = 3 * 6 * 3 + 6
    wait_until(lambda: b'"site_with_equations":true' in cluster.client.request("GET", "/v1/survival")[1], "the spares")
    return wait_until(lambda: len(found := blobs(cluster.workers)) == count and found, "garbage to be collected")


def with_a_rotten_index(content):
    return content[:-1] + bytes([content[-1] ^ 1])


@pytest.mark.parametrize("spoil", [with_rotten_values, with_a_rotten_index])
def test_copies_that_rot_unread_are_replaced_before_the_others_rot_too(lab, tmp_path, spoil):
    cluster = Cluster(lab, ["--scrub-interval", 1])
    job = solve_from_files(cluster, tmp_path)
    sound = settled_blobs(cluster)
    assert all(sound.values())
    for one_at_each_site in (cluster.workers[::2], cluster.workers[1::2]):
        for path, content in files(one_at_each_site).items():
            path.write_bytes(spoil(content))
        wait_until(lambda: blobs(cluster.workers) == sound, "the rotten copies to be replaced")
    assert_fetches(cluster, job, tmp_path)
    cluster.check_for_crashes()


def place_on_device(path):
    """Where a file's first byte is, on a disk with blocks of 4,096."""
    fibmap = 1
    with path.open("rb") as file:
        return 4096 * struct.unpack("i", fcntl.ioctl(file, fibmap, struct.pack("i", 0)))[0]


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to mount a disk")
def test_a_copy_that_rots_on_the_device_is_replaced_though_the_cache_has_it_sound(tmp_path):
    """The blocks are small, since the body of a large file is always read past the cache."""
    image = tmp_path / "disk.img"
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image, "32M"], check=True)
    with OneSite(tmp_path, "ab") as site:
        worker = site.workers[0]
        with keeping_their_votes(worker.data):
            worker.wipe(), worker.data.mkdir()
            subprocess.run(["mount", "-o", "loop", image, worker.data], check=True)
        try:
            worker.start("--scrub-interval", 1)
            wait_until(lambda: worker.log().count("is ready at") == 2, "the worker to join")
            site.run("load", save_system(tmp_path / "aquifer", *aquifer(10)), "--blocks", 1).json()
            job = site.run("submit", "aquifer", "--wait").json()
            # The probe of the disk uncaches one file, that with the lowest hash.
            blob = max(worker.blobs(), key=lambda name: name.split("-")[2])
            with image.open("r+b") as device:
                device.seek(place_on_device(worker.data / "blobs" / blob))
                device.write(b"rot" * 30)
            wait_until(lambda: f"dropping {worker.data}/blobs/" in worker.log(), "the rot to be noticed", 30)
            wait_until(lambda: blob in worker.blobs(), "the copy to be replaced")
            assert site.verifies(job)
        finally:
            worker.kill()
            subprocess.run(["umount", "--lazy", worker.data], check=True)


def swap_folders(etcd, suffix):
    """Restarts every member from the folder beside its own."""
    for member in etcd.members:
        member.kill()
    for member in etcd.members:
        other, aside = member.data.with_suffix(suffix), member.data.with_suffix(".aside")
        for old, new in ((member.data, aside), (other, member.data), (aside, other)):
            old.rename(new)
        member.start()
    wait_until(lambda: all(map(etcd.serves, etcd.members)), "etcd to serve")


@pytest.mark.parametrize("backup, complaint", [("old", "restored from a backup"), ("empty", "no longer holds")])
def test_workers_refuse_an_etcd_that_has_forgotten_a_job_and_delete_nothing(lab, tmp_path, backup, complaint):
    cluster = Cluster(lab)
    etcd = cluster.etcd
    for member in etcd.members:
        member.pause()
    for member in etcd.members:
        shutil.copytree(member.data, member.data.with_suffix(".old"))
        member.data.with_suffix(".empty").mkdir()
        member.resume()
    job = solve_from_files(cluster, tmp_path)
    confirmed, revision = settled_blobs(cluster), etcd.write_elsewhere()
    lineages = [worker.data / "lineage.json" for worker in cluster.workers]
    wait_until(lambda: all("token" in path.read_text() for path in lineages), "every worker to hear of the model")

    swap_folders(etcd, f".{backup}")
    # From then on its revision no longer gives it away.
    wait_until(lambda: (etcd.write_elsewhere() or 0) > revision + 10, "etcd to pass its old revision", pause=0)
    with pytest.raises(CommandFailed):
        cluster.client("submit", "aquifer", "--patience", 2)
    wait_until(lambda: any(worker.crashed for worker in cluster.workers), "a running worker to notice")
    for worker in cluster.workers:
        worker.restart()
    for worker in cluster.workers:
        assert worker.process.wait(60) == 1 and complaint in worker.log.read_text()
    assert confirmed.items() <= blobs(cluster.workers).items()

    swap_folders(etcd, f".{backup}")
    for worker in cluster.workers:
        worker.restart()
    cluster.wait_for_workers()
    assert_fetches(cluster, job, tmp_path)
