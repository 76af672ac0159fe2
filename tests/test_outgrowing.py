"""Work that takes more memory than its estimate is dropped, moved or ended, and nothing else is held to blame."""

import os

import pytest

from lab import Cluster, Fleet, Lab, Link, wait_until
from test_containment import WatchedCluster, night_of_one_large_chunk
from test_memory_limits import has_ended, held_to, plane_with_conduits
from test_zarr import plain, write


@pytest.fixture
def lab(tmp_path):
    with Lab(Fleet(workers=9, link=Link(delay_ms=1), slow_quarter=False), keep=tmp_path / "logs") as lab:
        yield lab


def load_a_hog_and_a_sound_model(client, folder):
    """By `tiers`, the first takes several times 80 MB on each worker."""
    client("load", plane_with_conduits(folder, 500), "--name", "hog", "--blocks", 18)
    client("load", "basin:side=200", "--name", "sound", "--blocks", 18)


def end_of(client, job):
    wait_until(lambda: has_ended(client, job), "the job to end", 120)
    return client("status", job["id"])


def test_a_job_that_outgrows_every_worker_ends_with_that_reason_and_one_beside_it_is_certified(lab, tmp_path):
    cluster = Cluster(lab, worker_options=["--memory-mb", 80])
    load_a_hog_and_a_sound_model(client := cluster.client, tmp_path)
    with held_to(cluster, 80) as kills:
        jobs = [client("submit", "sound"), client("submit", "hog", "--method", "tiers"), client("submit", "sound")]
        before, hog, after = (end_of(client, job) for job in jobs)
    assert "the tiers method takes more than was estimated" in hog["message"]
    assert before["certified"] and after["certified"] and not kills


def test_a_job_that_outgrows_some_workers_is_finished_by_the_others(lab, tmp_path):
    """One worker at each site is left with room for it."""
    cluster = Cluster(lab, worker_options=["--memory-mb", 800])
    client, roomy = cluster.client, {worker.site: worker for worker in cluster.workers}.values()
    small = [worker for worker in cluster.workers if worker not in roomy]
    for worker in small:
        worker.kill()
        worker.start([*worker.command[: worker.command.index("--memory-mb")], "--memory-mb", 35])
    cluster.wait_for_workers()
    client("load", plane_with_conduits(tmp_path, 400), "--name", "hog", "--blocks", 18)
    job = client("submit", "hog", "--method", "tiers", "--rtol", 0.01, "--wait")
    assert job["certified"] and any("keep within its memory" in event["text"] for event in job["events"])
    assert max(worker.own_bytes() for worker in small) < 35e6


def test_kills_by_a_limit_that_nobody_has_told_of_are_held_only_against_the_job_that_caused_them(lab, tmp_path):
    cluster = Cluster(lab)
    load_a_hog_and_a_sound_model(client := cluster.client, tmp_path)
    hog = client("submit", "hog", "--method", "tiers", "--rtol", 1e-30)
    with held_to(cluster, 80):
        assert "were killed again and again" in end_of(client, hog)["message"]
        assert end_of(client, client("submit", "sound"))["certified"]


def test_on_a_machine_that_is_short_of_memory_only_the_work_that_is_over_its_estimate_gives_way(tmp_path):
    """The workers have no limit of their own. They are shown a machine of which nearly all has been taken."""
    (table := tmp_path / "meminfo").write_text("MemTotal: 8000000 kB\nMemAvailable: 1000 kB\n")
    shown = [
        "unshare",
        *["--map-root-user"] * (os.geteuid() != 0),
        "--mount",
        "sh",
        "-c",
        f'mount --bind {table} /proc/meminfo && exec "$@"',
        "sh",
    ]
    with WatchedCluster(tmp_path, *shown) as cluster:
        load_a_hog_and_a_sound_model(lambda *command: cluster.run(*command).json(), tmp_path)
        assert "takes more than was estimated" in cluster.end_of(model="hog", key="hog", method="tiers")["message"]
        assert cluster.end_of(model="sound", key="sound")["certified"] and cluster.deaths == 0


def test_a_set_up_makes_way_for_a_large_chunk(tmp_path):
    """Each would fit by itself."""
    store = night_of_one_large_chunk(tmp_path / "night.zarr", 64)
    with WatchedCluster(tmp_path, "env", "FREEWHEEL_MEMORY_MB=160") as cluster:
        cluster.run("load", write(plain(16), tmp_path / "plain.zarr"), "--blocks", 1).json()
        cluster.run("load", "basin:side=280", "--blocks", 12, "--overlap", 2).json()
        assert cluster.end_of(model="basin", key="before")["certified"]
        assert cluster.end_of_batch("plain", {"stresses": str(store)})["members"][0]["outcome"] == "converged"
        assert cluster.end_of(model="basin", key="after")["certified"]
        assert cluster.deaths == 0 and max(map(peak_bytes, cluster.running.values())) < 160e6


def peak_bytes(process):
    with open(f"/proc/{process.pid}/status") as lines:
        kib = {name: value.split()[0] for name, value in (line.split(":", 1) for line in lines) if "kB" in value}
    return 1024 * (int(kib["VmHWM"]) - int(kib["RssFile"]) - int(kib["RssShmem"]))
