"""A store that an export has finished is whole and one job's, and no export harms what was there. In folders and at an object store."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput
from lab import CommandFailed, Fleet, Lab
from lab.build import program
from lab.waiting import wait_until
from local_cluster import LocalCluster
from object_store import LATE, ObjectStore
from support import BAD_INPUT, freewheel
from test_exports import opened, transient
from test_zarr import imbalance, plain, with_a_folder_for_each_site, write

TAKEN = "exists, and nothing is ever written over"


@dataclass
class Place:
    """Where `simulate --here` exports to, by its name and by the folder that holds its files."""

    name: str
    folder: Path
    server: ObjectStore | None = None

    def command(self, model, chunk):
        return ["simulate", model, "--here", "--out", self.name, "--chunk", str(chunk), "--json"]

    def environment(self):
        return self.server.environment if self.server else {}

    def export(self, model, chunk=8):
        return freewheel(*self.command(model, chunk), **self.environment())

    @contextlib.contextmanager
    def exporting(self, model, chunk):
        command, environment = (
            [program("freewheel"), *self.command(model, chunk)],
            os.environ | self.environment() | LATE,
        )
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
            try:
                yield process
            finally:
                process.kill()


@pytest.fixture
def bucket(tmp_path):
    with ObjectStore(tmp_path / "server") as server:
        yield Place("s3://results/heads.zarr", server.folder / "results/heads.zarr", server)


@pytest.fixture(params=["folder", "bucket"])
def place(request, tmp_path):
    folder = tmp_path / "heads.zarr"
    return Place(str(folder), folder) if request.param == "folder" else request.getfixturevalue("bucket")


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def two_models(folder, side=24):
    """The second has other heads, and none in the south-east, where it therefore has no chunks."""
    first = plain(side)
    is_land = (first.x < 1000) | (first.y > 1000)
    second = first.assign(general_head=first.general_head + 10, active=first.active & is_land, well_x=400)
    return write(first, folder / "first.zarr"), write(second, folder / "second.zarr")


def test_a_path_through_a_folder_that_does_not_exist_writes_over_nothing(tmp_path):
    (first, second), heads = two_models(tmp_path), tmp_path / "heads.zarr"
    Place(str(heads), heads).export(first).json()
    for store in (heads, first):
        before = contents(store)
        assert Place(f"{tmp_path}/new/../{store.name}", store).export(second).status == BAD_INPUT
        assert contents(store) == before and not (tmp_path / "new").exists()


def test_of_two_exports_to_one_folder_just_one_succeeds(connected, tmp_path):
    connected.load("raced", write(plain(24), tmp_path / "plain.zarr"), blocks=3)
    jobs = [connected.watch(connected.submit("raced", edits=[{"column": [2, 9], "add": it}])) for it in (1, 300)]
    heads = {job.id: connected.fetch(job).reshape(24, 24, 3).transpose(2, 0, 1) for job in jobs}

    def export(job, out):
        try:
            return connected._run("fetch", job, out=out, chunk=8) and job
        except BadInput as refusal:
            assert TAKEN in str(refusal)

    for out in (tmp_path / f"{attempt}.zarr" for attempt in range(25)):
        with ThreadPoolExecutor() as pool:
            (winner,) = filter(None, pool.map(export, heads, [out, out]))
        found = opened(out)["head"].values
        assert np.array_equal(found[~np.isnan(found)], heads[winner][~np.isnan(found)])


@pytest.mark.parametrize("conditions", ["obeyed", "ignored"])
def test_an_export_that_found_a_place_empty_leaves_the_store_that_was_finished_there_since(
    bucket, tmp_path, conditions
):
    first, second = two_models(tmp_path)
    bucket.server.hold_from(lambda request: request.verb == "PUT")
    bucket.server.environment |= {"AWS_CONDITIONAL_PUT": "disabled"} if conditions == "ignored" else {}
    with bucket.exporting(first, 8) as late:
        assert bucket.server.is_holding.wait(60)
        bucket.export(second).json()
        before = contents(bucket.folder)
        bucket.server.release()
        assert late.wait(60) == BAD_INPUT
    assert contents(bucket.folder) == before


def stop_between_chunks(writer, store):
    """Returns false if it had written them all before it was caught. One that has a draft would merely fail to rename it."""
    while writer.poll() is None and not (store / "x").exists():
        writer.send_signal(signal.SIGSTOP)
        if writer.returncode is None:
            os.waitid(os.P_PID, writer.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        if any(store.glob("head/c/*/*/*")) and not any(store.glob("freewheel-unfinished.*")):
            return not (store / "x").exists()
        writer.send_signal(signal.SIGCONT)
        time.sleep(0.001)


@pytest.mark.parametrize("removed", ["heads.zarr", "heads.zarr/*"])
def test_a_writer_that_wakes_after_its_store_was_replaced_changes_nothing(tmp_path, removed):
    (first, second), place = two_models(tmp_path), Place(f"{tmp_path}/heads.zarr", tmp_path / "heads.zarr")
    for _ in range(20):
        with place.exporting(first, 1) as sleeper:
            if stop_between_chunks(sleeper, place.folder):
                subprocess.run(["rm", "-r", *tmp_path.glob(removed)], check=True)
                place.export(second, 4).json()
                before = contents(place.folder)
                sleeper.send_signal(signal.SIGCONT)
                assert sleeper.wait(60) == BAD_INPUT and contents(place.folder) == before
                return
        shutil.rmtree(place.folder)
    pytest.fail("the writer was never caught between two chunks")


@pytest.mark.parametrize("file", ["head/c/0/0/0", "head/c/0/2/2", "x/c/0", "zarr.json"])
@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "removed"])
def test_a_request_that_reaches_the_object_store_late_leaves_no_trace(bucket, tmp_path, file, is_replaced):
    first, second = two_models(tmp_path)
    bucket.server.hold_from(lambda request: (request.verb, request.key) == ("PUT", f"results/heads.zarr/{file}"))
    with bucket.exporting(first, 8) as late:
        assert bucket.server.is_holding.wait(60)
        shutil.rmtree(bucket.folder)
        if is_replaced:
            bucket.export(second).json()
            assert not (bucket.folder / "head/c/0/2/2").exists()
        before = contents(bucket.folder)
        bucket.server.release()
        assert late.wait(60) == BAD_INPUT
    assert contents(bucket.folder) == before


@pytest.mark.parametrize("condition", ["If-None-Match", "If-Match"])
def test_nor_does_it_change_a_value_if_its_writer_is_gone(bucket, tmp_path, monkeypatch, condition):
    def is_late(request):
        return request.key == "results/heads.zarr/head/c/0/2/2" and condition in request.headers

    def forward(request, body):
        answer = ObjectStore.forward(bucket.server, request, body)
        arrivals.append(is_late(request))
        return answer

    (first, second), arrivals = two_models(tmp_path), []
    monkeypatch.setattr(bucket.server, "forward", forward)
    bucket.server.hold_from(is_late)
    with bucket.exporting(first, 8) as late:
        assert bucket.server.is_holding.wait(60)
        late.kill()
    shutil.rmtree(bucket.folder)
    bucket.export(second).json()
    before = opened(bucket.folder)
    bucket.server.release()
    wait_until(lambda: any(arrivals), "the late request")
    assert xr.open_zarr(bucket.folder, chunks=None).identical(before)


@pytest.mark.parametrize("is_sealed", [True, False], ids=["sealed", "unsealed"])
def test_what_another_model_left_unfinished_is_not_taken_up(place, tmp_path, is_sealed):
    faulty = transient(plain(24), [5, 15])
    mended = faulty.assign(active=faulty.active & ((faulty.x < 1000) | (faulty.y > 1000)), well_x=400)
    faulty["well_rate"] = faulty.well_rate * xr.DataArray([1, np.nan], dims="time")
    for model in (faulty, mended):
        store = write(model, tmp_path / "model.zarr", mode="w")
        assert not is_sealed or freewheel("seal", store).status == 0
        outcome = place.export(store)
        assert outcome.status == BAD_INPUT and any(place.folder.glob("head/c/0/*"))
    assert TAKEN in outcome.stderr


def test_a_command_that_was_killed_takes_its_store_up_again_though_it_solves_the_steps_anew(bucket, tmp_path):
    store = write(transient(plain(24), [5, 15, 25]), tmp_path / "model.zarr")
    freewheel("seal", store, "--json").json()
    bucket.server.hold_from(lambda request: request.key.endswith("head/c/1/0/2/2"))
    with bucket.exporting(store, 8):
        assert bucket.server.is_holding.wait(60)
    # As if the step's last digits had come out otherwise.
    for chunk in bucket.folder.glob("head/c/1/*/*/*"):
        chunk.write_bytes(b"other heads")
    bucket.export(store).json()
    assert {file.name for file in bucket.folder.iterdir() if file.is_file()} == {"zarr.json"}
    assert (opened(bucket.folder)["head"].isnull() != plain(24).active).all()


def test_a_steady_model_that_is_solved_again_takes_its_store_up(bucket, tmp_path, monkeypatch):
    store, _ = two_models(tmp_path)
    for name, value in bucket.environment().items():
        monkeypatch.setenv(name, value)
    with LocalCluster(tmp_path / "home", "--sites", 1, "--workers", 2) as local:
        simulate = ["simulate", store, "--out", bucket.name, "--chunk", 8]
        bucket.server.fault = lambda it: it.key.endswith("head/c/0/2/2") and (403, b"<Code>AccessDenied</Code>")
        assert "AccessDenied" in local.run(*simulate).stdout
        bucket.server.fault = lambda request: None
        for job in local.run("jobs").json():
            local.run("delete", "--job", job["id"]).json()
        local.run(*simulate).json()
    assert imbalance(plain(24), opened(bucket.folder)["head"]) <= 1.001e-8


@pytest.mark.parametrize(("header", "refusal"), [("If-None-Match", 501), ("If-Match", 501), ("If-Match", 412)])
def test_a_server_that_cannot_write_conditionally_is_refused_with_the_cure(bucket, tmp_path, header, refusal):
    store, _ = two_models(tmp_path)
    bucket.server.fault = lambda request: header in request.headers and (refusal, b"")
    assert "AWS_CONDITIONAL_PUT=disabled" in bucket.export(store).stdout
    bucket.server.environment |= {"AWS_CONDITIONAL_PUT": "disabled"}
    bucket.export(store).json()
    assert imbalance(plain(24), opened(bucket.folder)["head"]) <= 1.001e-8


@pytest.mark.parametrize(
    "answer",
    [(404, b"404 page not found"), (200, b"<html><body>Back soon</body></html>"), (200, b"<ListBucketResult/>")],
    ids=["404", "page", "stale"],
)
def test_a_gateways_answer_is_not_taken_for_an_empty_place(bucket, tmp_path, answer):
    first, second = two_models(tmp_path)
    bucket.export(first).json()
    before, bucket.server.fault = contents(bucket.folder), lambda request: request.verb == "LIST" and answer
    assert bucket.export(second).status == BAD_INPUT and contents(bucket.folder) == before


def test_tries_that_were_begun_at_places_of_one_name_do_not_add_up_to_a_store(tmp_path):
    model, out = plain(120), "/proc/self/cwd/heads.zarr"
    places = [tmp_path / f"site{site}/heads.zarr" for site in range(3)]
    for place in places:
        place.parent.mkdir()
    with Lab(Fleet.ideal(6)) as lab:
        client = with_a_folder_for_each_site(lab, tmp_path).client
        client("load", write(model, tmp_path / "plain.zarr"), "--blocks", 12)
        job = client("submit", "plain", "--wait")["id"]
        # Each place gets the store that one try has begun, as if a worker that sees it had been the first.
        for attempt in range(3):
            with pytest.raises(CommandFailed, match="is not the store that another worker has begun"):
                client("fetch", job, "--out", out, "--chunk", 10)
            (begun,) = filter(Path.exists, places)
            begun.rename(tmp_path / f"try{attempt}")
        for attempt, place in enumerate(places):
            (tmp_path / f"try{attempt}").rename(place)
        with pytest.raises(CommandFailed, match="is not the store that another worker has begun"):
            client("fetch", job, "--out", out, "--chunk", 10)
        assert not any((place / "zarr.json").exists() for place in places)
        client("fetch", job, "--out", tmp_path / "shared.zarr", "--chunk", 10)
    assert imbalance(model, opened(tmp_path / "shared.zarr")["head"]) <= 1.001e-8


def test_a_store_that_lacks_a_chunk_is_not_finished(bucket, tmp_path):
    first, _ = two_models(tmp_path)

    def lose_a_chunk(request):
        if (request.verb, request.key) == ("PUT", "results/heads.zarr/x/c/0"):
            (bucket.folder / "head/c/0/1/1").unlink()

    bucket.server.fault = lose_a_chunk
    outcome = bucket.export(first)
    assert outcome.status == BAD_INPUT and "lacks head/c/0/1/1" in outcome.stderr
    assert not (bucket.folder / "zarr.json").exists()


def test_what_a_slow_object_store_has_taken_is_not_written_again_when_the_writer_dies(bucket, tmp_path, monkeypatch):
    chunks, is_at_the_second, is_restarted = [], threading.Event(), threading.Event()

    def be_slow(request):
        if request.verb == "PUT" and "/head/c/" in request.key:
            chunks.append(request.key)
            if request.key != chunks[0]:
                is_at_the_second.set()
            time.sleep(0 if is_restarted.is_set() else 6)

    bucket.server.fault = be_slow
    for name, value in bucket.environment().items():
        monkeypatch.setenv(name, value)
    with LocalCluster(tmp_path / "home", "--sites", 1, "--workers", 2) as local, ThreadPoolExecutor() as pool:
        local.run("load", write(plain(24), tmp_path / "plain.zarr"), "--blocks", 1).json()
        job = local.run("submit", "plain", "--wait").json()["id"]
        export = pool.submit(local.run, "fetch", job, "--out", bucket.name, "--chunk", 8, "--patience", 120)
        assert is_at_the_second.wait(60)
        pids = [local.pid(f"worker{number}") for number in range(2)]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(os.path.exists(f"/proc/{pid}/cwd") for pid in pids), "the workers to end")
        before = len(chunks)
        is_restarted.set()
        local.run("cluster", "up", "--dir", local.folder).json()
        export.result().json()
    assert chunks[0] not in chunks[before:] and imbalance(plain(24), opened(bucket.folder)["head"]) <= 1.001e-8
