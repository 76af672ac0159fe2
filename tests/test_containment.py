"""A failure ends the job, the member or the request that caused it, and no other."""

import collections
import contextlib
import functools
import gzip
import http.client
import json
import math
import os
import re
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import zlib
from pathlib import Path
from subprocess import PIPE

import numcodecs
import numpy as np
import pytest
import xarray as xr
from zarr.codecs import BloscCodec, GzipCodec, ZstdCodec

from freewheel import layered
from lab import wait_until
from lab.build import ROOT, program
from local_cluster import LocalCluster
from operated_cluster import OperatedCluster
from support import freewheel
from test_zarr import plain, write

WORKERS = 3


class WatchedCluster(OperatedCluster):
    """Its workers are started again when they die, as systemd would, and their deaths are counted."""

    def __init__(self, home, *prefix, program=None):
        super().__init__(home, "--sites=1", f"--workers={WORKERS}")
        self.prefix, self.program, self.deaths = list(prefix), program, 0

    def __enter__(self):
        super().__enter__()
        self.restart()
        return self

    def spawn(self, name, command):
        return super().spawn(name, ["prlimit", "--core=0", *self.prefix, self.program or command[0], *command[1:]])

    def restart(self):
        self.stop(*self.workers)
        self.running = {name: self.start(name) for name in self.workers}
        self.until("/v1/cluster", lambda cluster: sum(it["alive"] for it in cluster["workers"]) == WORKERS)

    def revive(self):
        for name in [name for name, process in self.running.items() if process.poll() is not None]:
            self.running[name], self.deaths = self.start(name), self.deaths + 1

    def insist(self, method, path, body=None):
        """The status and the answer of the first worker that has one."""

        def answer():
            for api in self.apis:
                self.revive()
                with contextlib.suppress(OSError, http.client.HTTPException):
                    status, text = self.call(method, path, body, api=api)
                    if status not in (410, 503):
                        return status, json.loads(text)

        return wait_until(answer, f"an answer to {path}", 120)

    def until(self, path, holds):
        return wait_until(lambda: holds(it := self.insist("GET", path)[1]) and it, f"a change of {path}", 120)

    def command(self, *words):
        """Its last line. The command itself has no defect."""
        words = [self.program, *map(str, words), "--json"]
        with subprocess.Popen(words, env=os.environ | {"FREEWHEEL_HOME": str(self.home)}, stdout=PIPE) as command:
            wait_until(lambda: self.revive() or command.poll() is not None, "the command to end", 240)
            return json.loads(command.stdout.readlines()[-1])

    def end_of(self, **submission):
        status, job = self.insist("POST", "/v1/jobs", submission)
        assert status == 200, job
        return self.until(f"/v1/jobs/{job['id']}", lambda job: job["state"] in ("converged", "not-certified"))

    def end_of_batch(self, model, *members):
        status, batch = self.insist("POST", "/v1/batches", {"each": {"model": model}, "members": members})
        assert status == 200, batch
        return self.until(f"/v1/batches/{batch['id']}", lambda batch: batch["state"] != "running")


@pytest.fixture(scope="module")
def defective():
    """The command with a kind that fails where it is told to."""
    build = ["cargo", "build", "--release", "--example", "defective", "--message-format", "json"]
    built = subprocess.run(build, cwd=ROOT, check=True, capture_output=True, text=True).stdout.splitlines()
    (executable,) = filter(None, (json.loads(line).get("executable") for line in built))
    return executable


@pytest.fixture
def cluster(defective, tmp_path):
    with WatchedCluster(tmp_path, "env", f"DEFECT={tmp_path / 'defect'}", program=defective) as cluster:
        for command in (["chain", tmp_path / "chain"], ["load", tmp_path / "chain", "--blocks", "3"]):
            subprocess.run([defective, *command], env=os.environ | {"FREEWHEEL_HOME": str(tmp_path)}, check=True)
        cluster.run("load", "basin:side=24", "--name", "sound").json()
        yield cluster


@pytest.mark.parametrize("function", ["slopes", "value"])
def test_a_panic_in_a_unit_ends_its_job_with_the_reason_and_kills_nobody(cluster, function):
    assert cluster.end_of(model="chain", key="before")["certified"]
    (cluster.home / "defect").write_text(f"panic {function}")
    job = cluster.end_of(model="chain", key="fails")
    assert job["state"] == "not-certified" and f"planted in {function}" in job["message"]
    assert cluster.end_of(model="sound", key="beside")["certified"]
    (cluster.home / "defect").unlink()
    assert cluster.end_of(model="chain", key="after")["certified"]
    assert cluster.deaths == 0


def test_a_job_whose_block_is_unsound_though_its_hash_is_right_ends_with_the_reason(cluster):
    (cluster.home / "defect").write_text("refuse")
    cluster.restart()  # so that they must check the rows again
    job = cluster.end_of(model="chain", key="fails")
    assert job["state"] == "not-certified" and "cannot start" in job["message"] and "planted flaw" in job["message"]
    assert cluster.end_of(model="sound", key="beside")["certified"] and cluster.deaths == 0


@pytest.mark.parametrize("function", ["slopes", "value"])
def test_an_abort_in_a_unit_ends_its_job_after_a_few_deaths_and_for_good(cluster, function):
    (cluster.home / "defect").write_text(f"abort {function}")
    job = cluster.end_of(model="chain", key="fails")
    assert job["state"] == "not-certified" and "crashed a worker again and again, by SIGABRT" in job["message"]
    cluster.restart()
    deaths = cluster.deaths
    assert cluster.end_of(model="sound", key="beside")["certified"]
    assert 2 <= cluster.deaths == deaths <= 2 * WORKERS


@pytest.mark.parametrize(("how", "reason"), [("panic", "planted in slopes"), ("abort", "by SIGABRT")])
def test_a_failure_on_one_thread_is_not_held_against_the_job_on_the_others(cluster, how, reason):
    cluster.start = functools.partial(cluster.start, threads=4)
    cluster.restart()
    cluster.run("load", "basin:side=160", "--name", "slow", "--blocks", 24).json()
    endless = {"model": "slow", "key": "endless", "method": "gauss-seidel", "rtol": 1e-30, "time_limit_s": 600}
    beside = cluster.ask("POST", "/v1/jobs", endless)
    (cluster.home / "defect").write_text(f"{how} slopes")
    assert reason in cluster.end_of(model="chain", key="fails")["message"]
    assert cluster.end_of(model="sound", key="after")["certified"]
    assert cluster.insist("GET", f"/v1/jobs/{beside['id']}")[1]["state"] == "running"


def test_the_deaths_of_a_job_that_cannot_be_committed_add_up_and_its_key_is_clean_after_a_deletion(cluster):
    """On one machine it runs, but is never committed. So each new coordinator gives it another number."""
    cluster.start = functools.partial(cluster.start, machine="one")
    cluster.restart()
    (cluster.home / "defect").write_text("abort slopes")
    submission = {"model": "chain", "key": "fails"}
    status, answer = cluster.insist("POST", "/v1/jobs", submission)
    assert status == 507, answer
    wait_until(lambda: cluster.insist("POST", "/v1/jobs", submission)[0] == 507 and cluster.deaths >= 2, "a refusal")
    assert cluster.deaths <= 2 * WORKERS

    (cluster.home / "defect").unlink()
    del cluster.start
    cluster.restart()
    job = cluster.end_of(model="chain", key="fails")
    assert "crashed a worker again and again" in job["message"]
    cluster.ask("DELETE", f"/v1/jobs/{job['id']}")
    assert cluster.end_of(model="chain", key="fails", replaces=job["id"])["certified"]


def test_a_panic_ends_a_job_that_has_waited_while_many_later_ones_failed(cluster):
    """It is kept waiting by slow jobs, which take every place."""
    for number in range(3):
        cluster.run("load", "basin:side=160", "--name", f"slow-{number}", "--blocks", 24).json()
    (cluster.home / "defect").write_text("panic slopes")
    slow = ({"model": f"slow-{number % 3}", "key": f"slow-{number}", "method": "plain"} for number in range(24))
    ahead = [cluster.ask("POST", "/v1/jobs", submission) for submission in slow]
    job = cluster.ask("POST", "/v1/jobs", {"model": "chain", "key": "waits", "priority": "low"})
    for number in range(17):
        assert "planted" in cluster.end_of(model="chain", key=f"later-{number}", priority="high")["message"]
    assert cluster.ask("GET", f"/v1/jobs/{job['id']}")["state"] == "queued"
    for slow in ahead:
        cluster.ask("POST", f"/v1/jobs/{slow['id']}/cancel")
    wait_until(lambda: "planted" in str(cluster.ask("GET", f"/v1/jobs/{job['id']}")["message"]), "its end", 30)


@pytest.mark.parametrize(("how", "reason"), [("panic", "panicked"), ("abort", "by SIGABRT")])
def test_an_export_whose_writing_fails_ends_with_the_reason_and_leaves_no_store_that_opens(tmp_path, how, reason):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "write.so", ROOT / "tests/failing_write.c"], check=True)
    with WatchedCluster(tmp_path, "env", f"LD_PRELOAD={tmp_path / 'write.so'}") as cluster:
        cluster.run("load", write(plain(16), tmp_path / "plain.zarr"), "--blocks", 4).json()
        job = cluster.end_of(model="plain", key="first")

        def export(name):
            fetch = [program("freewheel"), "fetch", str(job["id"]), "--out", tmp_path / f"{name}.zarr", "--json"]
            with subprocess.Popen(fetch, env=os.environ | {"FREEWHEEL_HOME": str(tmp_path)}, stdout=PIPE) as command:
                wait_until(lambda: cluster.revive() or command.poll() is not None, "the export to end", 120)
                return json.load(command.stdout)

        error = export(how)["error"]
        assert error["kind"] == "defect" and reason in error["message"]
        assert not (tmp_path / f"{how}.zarr/zarr.json").exists()
        assert "error" not in export("sound") and (tmp_path / "sound.zarr/zarr.json").exists()
        assert (cluster.deaths > 0) == (how == "abort") and cluster.deaths <= 4 * WORKERS


@pytest.mark.parametrize(("how", "reason"), [("panic", "planted in check"), ("abort", "by SIGABRT")])
def test_a_member_whose_making_fails_is_refused_with_the_reason_and_its_batch_ends(cluster, how, reason):
    cluster.restart()  # so that they forget what the upload taught them, and must open the rows to make a member
    (cluster.home / "defect").write_text(f"{how} check")
    batch = cluster.end_of_batch("chain", {"edits": [{"unknown": 50, "add": 1.0}]})
    refusal = cluster.insist("GET", f"/v1/batches/{batch['id']}/extracts/0")[1]["refusal"]
    assert batch["state"] == "finished" and refusal["kind"] == "defect" and reason in refusal["message"]
    assert cluster.end_of(model="sound", key="beside")["certified"]
    assert (cluster.deaths > 0) == (how == "abort") and cluster.deaths <= 4 * WORKERS


@pytest.mark.parametrize(("how", "reason"), [("panic", "planted in check"), ("abort", "by SIGABRT")])
def test_a_request_whose_handler_fails_is_answered_with_the_reason(cluster, how, reason):
    """The handler checks the rows that are uploaded."""
    subprocess.run([cluster.program, "rotten-chain", cluster.home / "rotten"], check=True)
    (cluster.home / "defect").write_text(f"{how} check")
    error = cluster.command("load", cluster.home / "rotten", "--blocks", 1)["error"]
    assert error["kind"] == "defect" and reason in error["message"]
    assert cluster.end_of(model="sound", key="beside")["certified"]
    assert (cluster.deaths > 0) == (how == "abort") and cluster.deaths <= 4 * WORKERS


def test_a_submission_that_is_watched_is_refused_although_it_kills_whichever_worker_takes_it(cluster):
    subprocess.run([cluster.program, "rotten-chain", cluster.home / "rotten"], check=True)
    assert "error" not in cluster.command("load", cluster.home / "rotten", "--blocks", 12)
    # Only the newest model's rows are read ahead.
    cluster.run("load", "basin:side=8", "--name", "newest").json()
    cluster.restart()  # so that they must open the rows to make its right-hand side
    (cluster.home / "defect").write_text("abort check")
    (edits := cluster.home / "edits.json").write_text('[{"unknown": 50, "add": 1.0}]')
    error = cluster.command("submit", "rotten", "--edits", edits, "--wait")["error"]
    assert error["kind"] == "defect" and "by SIGABRT" in error["message"]
    assert cluster.end_of(model="sound", key="beside")["certified"]


def test_a_job_that_is_refused_for_its_models_rows_is_told_why_although_its_upload_is_dropped(cluster):
    subprocess.run([cluster.program, "rotten-chain", cluster.home / "rotten"], check=True)
    assert "error" not in cluster.command("load", cluster.home / "rotten", "--blocks", 12)
    (cluster.home / "defect").write_text("panic check")
    cluster.restart()  # so that they open the newest model's rows, of their own accord
    wait_until(lambda: any("planted in check" in cluster.log(it) for it in cluster.workers), "a panic")
    wait_until(lambda: "error" in cluster.command("submit", "rotten"), "the coordinator to hear of it")
    (cluster.home / "defect").unlink()
    np.save(rhs := cluster.home / "b.npy", np.full(400, 2.0))
    error = cluster.command("submit", "rotten", "--rhs", rhs)["error"]
    assert error["kind"] == "defect" and "planted in check" in error["message"]


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGABRT])
def test_no_number_of_kills_from_outside_is_counted_against_a_job(cluster, how):
    """The job cannot get past its set-up while its workers are killed, since a read of the pipe never returns."""
    os.mkfifo(pipe := cluster.home / "defect")
    job = cluster.insist("POST", "/v1/jobs", {"model": "chain", "key": "outlasts"})[1]

    def hold_a_reader():
        cluster.revive()
        with contextlib.suppress(OSError):
            return os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)

    for is_last in [False, False, True]:
        writer = wait_until(hold_a_reader, "a worker to begin the set-up")
        if is_last:
            pipe.unlink()
        for name, process in cluster.running.items():
            process.send_signal(how)
            assert process.wait(30) == -how, name
        os.close(writer)
    job = cluster.until(f"/v1/jobs/{job['id']}", lambda job: job["state"] in ("converged", "not-certified"))
    assert job["certified"], job["message"]


@pytest.mark.parametrize(("layers", "convertible"), [(1, True), (2, False)])
def test_a_block_whose_only_free_cell_is_an_island_in_a_sea_of_fixed_heads_is_solved(tmp_path, layers, convertible):
    heads = np.full((128, 128, layers), 40.0)
    heads[:, :24] = heads[20, 72] = np.nan
    coast = {"top": 50.0, "bottom": ("layer", 30.0 - 20 * np.arange(layers)), "k": 10.0, "recharge": 1e-4}
    coast |= {"convertible": convertible, "fixed_head": (("y", "x", "layer"), heads)}
    places = {"y": 100.0 * np.arange(128), "x": 100.0 * np.arange(128), "layer": np.arange(layers)}
    xr.Dataset(coast, places).to_zarr(tmp_path / "coast.zarr", write_empty_chunks=True)
    job = freewheel("solve", tmp_path / "coast.zarr", "--blocks", 4, "--json").json()
    assert job["certified"] and job["method"] in ("grid-tiers", "nonlinear-tiers")


def days(count):
    model = plain(16).assign_coords(time=np.arange(1.0, count + 1))
    return model.assign(initial_head=25.0, specific_storage=1e-4, specific_yield=0.1)


def test_a_panic_in_the_making_of_a_step_ends_its_simulation_with_the_reason_and_kills_nobody(tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "read.so", ROOT / "tests/failing_read.c"], check=True)
    model = days(2000)
    store = write(model.assign(recharge=model.recharge * (2 + np.sin(model.time))), tmp_path / "days.zarr")
    planted = f"LD_PRELOAD={tmp_path / 'read.so'}", f"DEFECT={tmp_path / 'defect'}"
    with WatchedCluster(tmp_path, "env", *planted) as cluster:
        cluster.run("load", "basin:side=24", "--name", "sound").json()
        cluster.run("simulate", store, "--detach", "--keep-last").json()
        cluster.until("/v1/simulations/days", lambda simulation: simulation["certified"])
        (tmp_path / "defect").touch()
        simulation = cluster.until("/v1/simulations/days", lambda simulation: simulation["state"] != "running")
        assert simulation["state"] == "failed" and simulation["error"]["kind"] == "defect"
        assert "panicked" in simulation["error"]["message"]
        assert cluster.end_of(model="sound", key="beside")["certified"] and cluster.deaths == 0


def test_a_store_that_loses_its_times_stops_its_simulation_and_no_worker(tmp_path):
    store, shorter = write(days(2000), tmp_path / "days.zarr"), write(days(2), tmp_path / "short.zarr")
    with WatchedCluster(tmp_path) as cluster:
        cluster.run("simulate", store, "--detach", "--keep-last").json()
        cluster.until("/v1/simulations/days", lambda simulation: len(simulation["certified"]) > 10)
        # In one step, as a store that is briefly absent is another case.
        with cluster.paused(*cluster.workers):
            store.rename(tmp_path / "old.zarr")
            shorter.rename(store)
        simulation = cluster.until("/v1/simulations/days", lambda it: cluster.deaths or it["state"] != "running")
        assert cluster.deaths == 0
        assert simulation["state"] == "failed" and simulation["error"]["kind"] == "invalid"


def claim(store, name, shape, chunk):
    """Makes a variable's description claim another size. All of it is then the fill value."""
    description = json.loads((file := store / name / "zarr.json").read_text())
    description["shape"], description["chunk_grid"]["configuration"]["chunk_shape"] = shape, chunk
    file.write_text(json.dumps(description | {"fill_value": 1}))
    shutil.rmtree(store / name / "c")
    return store


def night(path, **options):
    model = plain(16)[["recharge", "well_x", "well_y", "well_layer", "well_rate"]]
    model.to_zarr(path, **{"write_empty_chunks": True} | options)
    return path


def endless_wells(path):
    night(path)
    for name in ("well_x", "well_y", "well_rate"):
        claim(path, name, [1 << 30], [1 << 20])
    layered.seal(path)


def bomb(compressor, spoil, version=3):
    def make(path):
        night(path, encoding={"recharge": {"compressors": [compressor]}}, zarr_format=version)
        (chunk := path / "recharge" / ("c/0/0" if version == 3 else "0.0")).write_bytes(spoil(chunk.read_bytes()))

    return make


def bomb_that_is_read_in_part(path):
    """Its chunk is too large to be kept, and one byte of its header is damaged."""
    night(path, encoding={"recharge": {"compressors": [BloscCodec()], "chunks": (2048, 2048)}})
    packed = (chunk := path / "recharge/c/0/0").read_bytes()
    chunk.write_bytes(packed[:7] + b"\x7e" + packed[8:])


def endless_deflation(header):
    """2 GB of zeros, with no end."""
    packer = zlib.compressobj(1, wbits=-15)
    return lambda _: header + (packer.compress(bytes(16 << 20)) + packer.flush(zlib.Z_FULL_FLUSH)) * 128


def sparse_chunk(path):
    os.truncate(night(path) / "recharge/c/0/0", 4 << 30)


GREEDY_NIGHTS = {
    "wells": (endless_wells, "the list of wells would take"),
    "zstd": (bomb(ZstdCodec(), lambda _: numcodecs.Zstd().encode(bytes(64 << 20)) * 32), "that it should have"),
    "gzip": (bomb(GzipCodec(), endless_deflation(gzip.compress(b"")[:10])), "that it should have"),
    "zlib": (bomb(numcodecs.Zlib(), endless_deflation(zlib.compress(b"")[:2]), version=2), "that it should have"),
    "blosc": (bomb(BloscCodec(), lambda chunk: chunk[:7] + b"\x7e" + chunk[8:]), "that it should have"),
    "blosc in part": (bomb_that_is_read_in_part, "that it should have"),
    "file": (sparse_chunk, "would take 4295 MB"),
}


@pytest.fixture(scope="module")
def small_workers(tmp_path_factory):
    """They have 1.5 GB each, and a certified job on a layered model."""
    with WatchedCluster(home := tmp_path_factory.mktemp("small"), "--data=1500000000") as cluster:
        cluster.run("load", write(plain(16), home / "plain.zarr"), "--blocks", 4).json()
        cluster.job = cluster.end_of(model="plain", key="first")
        yield cluster


@pytest.mark.parametrize("name", GREEDY_NIGHTS)
def test_a_small_store_that_claims_all_memory_is_refused_as_a_night_and_as_a_member(small_workers, tmp_path, name):
    (make, reason), cluster, deaths = GREEDY_NIGHTS[name], small_workers, small_workers.deaths
    make(store := tmp_path / "night.zarr")
    status, answer = cluster.insist("POST", "/v1/jobs", {"model": "plain", "key": name, "stresses": str(store)})
    assert status == 400 and reason in answer["error"]["message"]
    batch = cluster.end_of_batch("plain", {"stresses": str(store)}, {"stresses": str(night(tmp_path / "sound.zarr"))})
    assert [member["outcome"] for member in batch["members"]] == ["not-certified", "converged"]
    assert reason in cluster.ask("GET", f"/v1/batches/{batch['id']}/extracts/0")["refusal"]["message"]
    assert cluster.deaths == deaths


def night_of_one_large_chunk(path, mib):
    store = claim(night(path), "recharge", [16, 16], [16 * mib, 8192])
    (store / "recharge/c/0").mkdir(parents=True)
    (store / "recharge/c/0/0").write_bytes(numcodecs.Zstd().encode(bytes(64 << 20)) * (mib // 64))
    return store


@pytest.mark.parametrize("mib", [256, 576])
def test_a_chunk_of_a_sixth_of_the_memory_or_more_is_read_and_kills_nobody(small_workers, tmp_path, mib):
    store, deaths = night_of_one_large_chunk(tmp_path / "night.zarr", mib), small_workers.deaths
    assert small_workers.end_of_batch("plain", {"stresses": str(store)})["members"][0]["outcome"] == "converged"
    assert small_workers.deaths == deaths


@contextlib.contextmanager
def killing_over(cluster, most_mb, times_each=math.inf):
    """As the kernel does in a control group, with no signal that could be handled."""
    killed = collections.defaultdict(set)

    def watch():
        while not is_over.wait(0.005):
            for name, process in list(cluster.running.items()):
                with contextlib.suppress(OSError, TypeError):
                    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
                    if peak_kib > most_mb << 10 and len(killed[name]) < times_each:
                        process.kill()
                        killed[name].add(process.pid)

    is_over = threading.Event()
    (watcher := threading.Thread(target=watch)).start()
    try:
        yield
    finally:
        is_over.set()
        watcher.join()


def test_a_member_that_has_workers_killed_for_its_memory_fails_after_a_few_deaths(tmp_path):
    """Its chunk is sound, and within what a worker of 1.5 GB would unpack if it held nothing else."""
    store = claim(night(tmp_path / "night.zarr"), "recharge", [16, 16], [8192, 8192])
    (store / "recharge/c/0").mkdir(parents=True)
    (store / "recharge/c/0/0").write_bytes(numcodecs.Zstd().encode(bytes(64 << 20)) * 8)
    with WatchedCluster(tmp_path, "--data=1500000000") as cluster:
        cluster.run("load", write(plain(16), tmp_path / "plain.zarr"), "--blocks", 1).json()
        with killing_over(cluster, 150):
            batch = cluster.end_of_batch("plain", {"stresses": str(store)})
            refusal = cluster.insist("GET", f"/v1/batches/{batch['id']}/extracts/0")[1]["refusal"]
            assert refusal["kind"] == "defect" and "does not fit in memory" in refusal["message"]
            assert cluster.end_of(model="plain", key="beside")["certified"]
        assert 2 <= cluster.deaths <= 4 * WORKERS


def test_a_members_kills_count_together_whichever_worker_coordinates(tmp_path):
    """Its coordinator submits it to itself. Every worker has a block and is killed, so several have that seat in turn."""
    store = claim(night(tmp_path / "night.zarr"), "recharge", [16, 16], [8192, 8192])
    (store / "recharge/c/0").mkdir(parents=True)
    (store / "recharge/c/0/0").write_bytes(numcodecs.Zstd().encode(bytes(64 << 20)) * 8)
    with WatchedCluster(tmp_path, "--data=1500000000") as cluster:
        cluster.run("load", write(plain(16), tmp_path / "plain.zarr"), "--blocks", WORKERS).json()
        with killing_over(cluster, 150):
            cluster.end_of_batch("plain", {"stresses": str(store)})
        crashes = np.concatenate([np.fromfile(file, "<u8").reshape(-1, 6) for file in tmp_path.rglob("crashes")])
        assert len({suspect for kind, suspect, *_ in crashes if kind == 2}) == 1


def test_two_kills_while_a_large_chunk_is_unpacked_only_delay_its_member(tmp_path):
    store = night_of_one_large_chunk(tmp_path / "night.zarr", 256)
    with WatchedCluster(tmp_path, "--data=1500000000") as cluster:
        cluster.run("load", write(plain(16), tmp_path / "plain.zarr"), "--blocks", 1).json()
        with killing_over(cluster, 150, times_each=2):
            assert cluster.end_of_batch("plain", {"stresses": str(store)})["members"][0]["outcome"] == "converged"
        assert cluster.deaths >= 2


def test_a_night_that_fits_is_solved_once_its_workers_are_no_longer_killed(tmp_path):
    """The kills come while its chunk is being unpacked."""
    store = night_of_one_large_chunk(tmp_path / "night.zarr", 256)
    with WatchedCluster(tmp_path, "--data=1500000000") as cluster:
        cluster.run("load", write(plain(16), tmp_path / "plain.zarr"), "--blocks", 1).json()
        with killing_over(cluster, 150):
            cluster.end_of_batch("plain", {"stresses": str(store)})
        assert cluster.end_of(model="plain", key="after", stresses=str(store))["certified"]


def square(side):
    return {"rows": {"start": 0, "end": side}, "columns": {"start": 0, "end": side}}


def constant_model(path, side):
    model = {"top": 30.0, "bottom": 0.0, "k": 5.0, "general_head": 20.0, "general_head_conductance": 1.0}
    xr.Dataset(model, {"y": np.arange(side), "x": np.arange(side), "layer": [1, 2]}).to_zarr(
        path, write_empty_chunks=True
    )
    return path


def test_requests_that_ask_for_too_much_are_refused_and_kill_nobody(small_workers, tmp_path):
    cluster, job, deaths = small_workers, small_workers.job, small_workers.deaths
    layout, vector = (
        cluster.ask("GET", it) for it in (f"/v1/models/{job['model']}/layout", f"/v1/jobs/{job['id']}/vector")
    )

    def refusal(path, body):
        answer = json.loads(cluster.call("POST", path, body)[1])
        return (answer.get("error") or answer["Err"])["message"]

    export = {
        "store": str(tmp_path / "x.zarr"),
        "token": "00" * 32,
        "grid": layout["grid"],
        "chunk": 8,
        "is_by_site": False,
        "content": "Flows",
    }
    order = {"export": export | {"when": {"Along": []}}, "model": job["model"], "nonce": 0, "part": "begin"}
    assert "at least one time" in refusal("/v1/exports", order)
    for group in ([square(16)], [square(8)] * 50_000):
        part = {"chunks": {"job": job["id"], "snapshot": job["snapshot"], "state": 0, "groups": [group]}}
        assert "must be a chunk" in refusal(
            "/v1/exports", order | {"export": export | {"when": "Steady"}, "part": part}
        )

    blobs = {
        it: {"dataset": vector[it]["dataset"], "block": 0, "hash": vector[it]["blocks"][0]} for it in ("rows", "values")
    }
    assert "must not overlap" in refusal(
        "/v1/pieces", blobs | {"grid": layout["grid"], "windows": [square(16)] * 100_000}
    )

    deep = claim(constant_model(tmp_path / "deep.zarr", 256), "layer", [1 << 20], [1 << 20])
    layered.seal(deep)
    assert cluster.ask("POST", "/v1/stores", {"path": str(deep)})["grid"]["layers"] == 1 << 20

    wide, cells = (
        cluster.ask("POST", "/v1/stores", {"path": str(constant_model(tmp_path / "wide.zarr", 16_000))}),
        2 * 16_000**2,
    )
    block = {"site": 0, "rows": cells, "cost": 1, "span": {"start": 0, "end": cells}, "tile": square(16_000)}
    huge = layout | {"unknowns": cells, "grid": wide["grid"], "origin": wide["origin"], "blocks": [block]}
    product = {"rhs": {"model": vector["model"], "key": "huge"}}
    making = {"product": product, "recipe": {"layered": [huge, []]}, "blocks": [0]}
    assert "one block would take" in refusal("/v1/makings", making)

    assert "does not fit in memory" in refusal("/v1/models", {"name": "vast", "gallery": "ragged:side=50000"})
    cluster.revive()
    assert cluster.deaths == deaths


def test_a_flood_from_one_address_does_not_displace_a_slow_client_at_another(tmp_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster, contextlib.ExitStack() as held:
        port = ("127.0.0.1", int(cluster.apis[0].rsplit(":", 1)[1]))
        client = held.enter_context(socket.create_connection(port, timeout=30))
        flood = [held.enter_context(socket.create_connection(port, 30, ("127.0.0.2", 0))) for _ in range(1100)]
        assert flood[0].recv(1) == b""
        careless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        careless.check_hostname, careless.verify_mode = False, ssl.CERT_NONE
        held.enter_context(careless.wrap_socket(client))


def test_no_body_is_read_from_a_stranger(small_workers):
    """It is refused before it has sent any. Else each could make a worker hold 8 MB for as long as it liked."""
    careless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    careless.check_hostname, careless.verify_mode = False, ssl.CERT_NONE
    host, headers = small_workers.apis[0].removeprefix("https://"), {"Content-Type": "application/json"}
    for path in ("/v1/health", "/v1/jobs", "/", "/nowhere"):
        with contextlib.closing(http.client.HTTPSConnection(host, context=careless, timeout=60)) as stranger:
            stranger.request("POST", path, headers=headers | {"Content-Length": str(8 << 20)})
            assert stranger.getresponse().status in (401, 404, 405)


def test_strangers_leave_a_worker_that_may_open_few_files_enough_of_them(tmp_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster, contextlib.ExitStack() as held:
        resource.prlimit(pid := cluster.pid("worker0"), resource.RLIMIT_NOFILE, (1024, 1024))
        port = ("127.0.0.1", int(cluster.apis[0].rsplit(":", 1)[1]))
        flood = [held.enter_context(socket.create_connection(port, 30)) for _ in range(1020)]
        assert flood[0].recv(1) == b""
        wait_until(lambda: len(os.listdir(f"/proc/{pid}/fd")) < 512, "half of its files to be free", 5)
        assert "Too many open files" not in (cluster.folder / "worker0/log").read_text()


def test_strangers_who_hold_connections_cannot_keep_a_client_out(tmp_path):
    """They are idle, or in the midst of a request, or have asked for health."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    careless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    careless.check_hostname, careless.verify_mode = False, ssl.CERT_NONE
    requests = [b"GET /v1/health HTTP/1.1\r\nHost: x\r\n\r\n", b"GET /v1/jobs HTTP/1.1\r\nHo", None]
    with OperatedCluster(tmp_path, "--sites=1", "--workers=2") as cluster, contextlib.ExitStack() as strangers:
        known = http.client.HTTPSConnection(cluster.apis[0].removeprefix("https://"), context=careless, timeout=8)

        def ask_on_the_old_connection():
            known.request("GET", "/v1/health", headers={"Authorization": f"Bearer {cluster.token}"})
            return known.getresponse().read()

        for count in range(2000):
            if count % 100 == 0:
                assert ask_on_the_old_connection()
            for api in cluster.apis:
                stranger = socket.create_connection(("127.0.0.1", int(api.rsplit(":", 1)[1])), timeout=8)
                if request := requests[count // 700]:
                    (stranger := careless.wrap_socket(stranger)).sendall(request)
                strangers.enter_context(stranger)
        cluster.run("load", write(plain(16), tmp_path / "plain.zarr")).json()
        job = cluster.run("submit", "plain", "--wait").json()
        cluster.run("fetch", job["id"], "--out", tmp_path / "heads.zarr").json()
        batch = cluster.ask("POST", "/v1/batches", {"each": {"model": "plain"}, "members": [{}]})
        wait_until(lambda: cluster.ask("GET", f"/v1/batches/{batch['id']}")["state"] == "finished", "the batch")
