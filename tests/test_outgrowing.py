"""Work that takes more memory than its estimate is dropped, moved or ended, and nothing else is held to blame."""

import contextlib
import http.client
import json
import os
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import sparse

from lab import Cluster, Fleet, Lab, Link, wait_until
from support import save_system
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


def shown_a_machine(folder, total_kb, available_kb):
    """A prefix for a worker's command."""
    (table := folder / "meminfo").write_text(f"MemTotal: {total_kb} kB\nMemAvailable: {available_kb} kB\n")
    script = f'mount --bind {table} /proc/meminfo && exec "$@"'
    return ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", "sh", "-c", script, "sh"]


def test_on_a_machine_that_is_short_of_memory_only_the_work_that_is_over_its_estimate_gives_way(tmp_path):
    """The workers have no limit of their own. They are shown a machine of which nearly all has been taken."""
    with WatchedCluster(tmp_path, *shown_a_machine(tmp_path, 8_000_000, 1000)) as cluster:
        load_a_hog_and_a_sound_model(lambda *command: cluster.run(*command).json(), tmp_path)
        assert "takes more than was estimated" in cluster.end_of(model="hog", key="hog", method="tiers")["message"]
        assert cluster.end_of(model="sound", key="sound")["certified"] and cluster.deaths == 0


def test_slow_readers_hold_only_a_part_of_what_other_workers_have_left(tmp_path):
    """By the machine's whole memory, each worker would keep all these answers, and ten times as many."""
    with WatchedCluster(tmp_path) as cluster, contextlib.ExitStack() as readers:
        cluster.run("load", "basin:side=24").json()
        job = cluster.end_of(model="basin", key="read")["id"]
        cluster.prefix = shown_a_machine(tmp_path, 8_000_000, 100_000)
        cluster.restart()
        path, zones, answers = f"/v1/jobs/{job}/values", [{"unknown": [0, 4000]}] * 400, []
        whole = cluster.persist("POST", path, zones)[1]
        for _ in range(8):
            tls = ssl.create_default_context(cafile=cluster.authority)
            reader = http.client.HTTPSConnection(cluster.apis[0].removeprefix("https://"), context=tls, timeout=100)
            readers.callback(reader.close), reader.connect()
            reader.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
            headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
            reader.request("POST", path, json.dumps(zones), headers)
            answers.append(reader.getresponse())
        assert answers[0].read() == answers[-1].read() == whole and len(whole) == 8 * 4000 * 400
        with pytest.raises((http.client.IncompleteRead, OSError)):
            answers[4].read()


def test_a_large_machine_is_not_short_of_memory_while_plenty_is_left(tmp_path):
    """It has a twenty-fifth of a terabyte."""
    with WatchedCluster(tmp_path, "--data=3000000000", *shown_a_machine(tmp_path, 10**9, 4 * 10**7)) as cluster:
        cluster.run("load", plane_with_conduits(tmp_path, 400), "--name", "hog", "--blocks", 18).json()
        assert cluster.end_of(model="hog", key="hog", method="tiers", rtol=0.01)["certified"]


def test_a_job_that_fits_is_not_ended_for_the_memory_of_a_model_that_is_loaded_beside_it(tmp_path):
    """It takes about 55 MB on each worker, and is dropped while the other is made."""
    line = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (640, 640))
    a, b = sparse.kronsum(line, line), np.ones(640**2)
    with WatchedCluster(tmp_path, "env", "FREEWHEEL_MEMORY_MB=90") as cluster, ThreadPoolExecutor(1) as loader:
        cluster.run("load", save_system(tmp_path / "plane", a, b), "--name", "plane", "--blocks", 6).json()
        loads = [loader.submit(cluster.run, "load", "cube:side=70", "--name", name, "--blocks", 3) for name in "abcd"]
        jobs = []
        while not (jobs and loads[-1].done()):
            jobs.append(cluster.end_of(model="plane", key=str(len(jobs)), rtol=1e-7))
            assert jobs[-1]["certified"], jobs[-1]["message"]
        assert all(load.result().json() for load in loads) and cluster.deaths == 0
        most_dropped = max(jobs, key=lambda job: len(job["events"]))
        cluster.run("fetch", most_dropped["id"], "--out", tmp_path / "x.npy").json()
        assert np.linalg.norm(b - a @ np.load(tmp_path / "x.npy")) <= 1e-7 * np.linalg.norm(b)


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
    """Less the program's file, which counts as shared memory if it lies in a tmpfs."""
    with open(f"/proc/{process.pid}/status") as lines:
        kib = {name: value.split()[0] for name, value in (line.split(":", 1) for line in lines) if "kB" in value}
    return 1024 * (int(kib["VmHWM"]) - int(kib["RssFile"]) - int(kib["RssShmem"]))
