"""Whoever can make a store, and name it to a worker, reaches nothing outside it. Nor is a failure ever taken for absence."""

import itertools
import json
import os
import select
import shutil
import signal
import socket
import threading

import numpy as np
import pytest

from lab.waiting import wait_until
from local_cluster import LocalCluster
from object_store import ObjectStore
from support import BAD_INPUT, freewheel
from test_zarr import plain, write

SECRET = "a-secret-of-the-workers"


@pytest.fixture(scope="module")
def local(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
        with LocalCluster(tmp_path_factory.mktemp("home"), "--sites", 1, "--workers", 2) as cluster:
            cluster.run("load", "basin:side=24", "--name", "basin").json()
            cluster.job = cluster.run("submit", "basin", "--wait").json()["id"]
            yield cluster


def with_layers_from_a_file(store, length, suffix=None):
    """A store whose `layer` is so many plain bytes, which the workers tell to anybody. Returns the chunk, which it lacks."""
    plain(16).isel(layer=0, drop=True).to_zarr(store, mode="a", write_empty_chunks=True)
    keys = {"name": "zarrs.default_suffix", "configuration": {"separator": "/", "suffix": suffix}}
    description = {
        "zarr_format": 3,
        "node_type": "array",
        "data_type": "uint8",
        "fill_value": 0,
        "shape": [length],
        "dimension_names": ["layer"],
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [length]}},
        "chunk_key_encoding": keys if suffix else {"name": "default"},
        "codecs": [{"name": "bytes"}],
    }
    (store / "layer/c").mkdir(parents=True)
    (store / "layer/zarr.json").write_text(json.dumps(description))
    root = json.loads((store / "zarr.json").read_text())
    root["consolidated_metadata"]["metadata"]["layer"] = description
    (store / "zarr.json").write_text(json.dumps(root))
    return store / "layer/c/0"


def layers_of(local, store):
    """The bytes that a worker finds there, or its refusal."""
    status, answer = local.call("POST", "/v1/stores", {"path": str(store)})
    return bytes(map(int, json.loads(answer)["origin"]["layers"])) if status == 200 else answer.decode()


@pytest.mark.parametrize("way", ["link", "relative link", "linked folder", "key"])
def test_a_store_cannot_make_a_worker_read_a_file_outside_it(local, tmp_path, way):
    (tmp_path / "0").write_text(SECRET)
    files = [local.folder / "credentials/worker.key", f"/proc/{local.pid('worker0')}/environ"]
    for number, file in enumerate([tmp_path / "0", *files * (way != "linked folder")]):
        with open(file, "rb") as opened:
            store, length = tmp_path / f"{number}.zarr", len(opened.read())
        chunk = with_layers_from_a_file(store, length, "/.." * 20 + str(file) if way == "key" else None)
        if way == "key":
            chunk.mkdir()
            # With no seal it would be refused for lacking that chunk, and no file would be asked for.
            freewheel("seal", store, "--json").json()
        elif way == "linked folder":
            chunk.parent.rmdir()
            chunk.parent.symlink_to(tmp_path)
        else:
            chunk.symlink_to(file if way == "link" else os.path.relpath(file, chunk.parent))
        refusal = layers_of(local, store)
        assert isinstance(refusal, str) and ("is no name for a file" if way == "key" else "leads out of") in refusal


def test_a_file_that_is_swapped_for_a_link_while_it_is_read_gives_nothing_away(local, tmp_path):
    (tmp_path / "secret").write_bytes(b"secret")
    chunk, is_over = with_layers_from_a_file(store := tmp_path / "model.zarr", 6), threading.Event()
    chunk.write_bytes(b"public")

    def swap():
        while not is_over.is_set():
            (tmp_path / "link").symlink_to(tmp_path / "secret")
            (tmp_path / "link").replace(chunk)
            (tmp_path / "file").write_bytes(b"public")
            (tmp_path / "file").replace(chunk)

    assert layers_of(local, store) == b"public"
    (swapper := threading.Thread(target=swap)).start()
    try:
        answers = [layers_of(local, store) for _ in range(100)]
    finally:
        is_over.set()
        swapper.join()
    assert {answer for answer in answers if isinstance(answer, bytes)} <= {b"public"}


@pytest.mark.filterwarnings("ignore:Object at")
def test_a_store_that_has_the_credentials_within_it_is_refused(local):
    key = local.folder / "credentials/worker.key"
    chunk = with_layers_from_a_file(local.home, key.stat().st_size)
    chunk.symlink_to(os.path.relpath(key, chunk.parent))
    # As a label, the cluster's folder need not be a variable.
    root = {"zarr_format": 3, "node_type": "group", "attributes": {"coordinates": "cluster"}}
    (local.home / "zarr.json").write_text(json.dumps(root))
    refusal = layers_of(local, local.home)
    assert isinstance(refusal, str) and "nor have them within it" in refusal


def test_a_seal_is_not_written_through_a_link(tmp_path):
    store = write(plain(16), tmp_path / "model.zarr")
    (tmp_path / "theirs").mkdir()
    (store / "theirs").symlink_to(tmp_path / "theirs")
    assert "leads out of the store" in freewheel("seal", store).stderr and not any((tmp_path / "theirs").iterdir())


def test_pipes_and_links_that_go_round_are_refused_at_once(tmp_path):
    piped, round_ = (write(plain(16), tmp_path / f"{name}.zarr") for name in ("piped", "round"))
    (piped / "k/c/0/0/0").unlink()
    os.mkfifo(piped / "k/c/0/0/0")
    assert "k/c/0/0/0: it is not a plain file" in freewheel("solve", piped).stderr
    for name in "ab":
        (round_ / "k" / name).symlink_to(".")
    assert "is a link to a folder, within another such" in freewheel("seal", round_).stderr


def test_a_store_may_be_reached_through_a_link_and_have_links_within_itself(local, tmp_path):
    store = write(plain(16).assign(k_vertical=lambda it: it.k), tmp_path / "real/model.zarr")
    expected = local.run("load", store, "--name", "plain").json()["matrix_hash"]
    shutil.rmtree(store / "k_vertical")
    (store / "k_vertical").symlink_to("k")
    (store / "k/c/0").rename(store / "k/c/moved")
    (store / "k/c/0").symlink_to("moved")
    (tmp_path / "mount").symlink_to(tmp_path / "real")
    (tmp_path / "linked.zarr").symlink_to(tmp_path / "mount/model.zarr")
    freewheel("seal", tmp_path / "linked.zarr", "--json").json()
    assert local.run("load", tmp_path / "linked.zarr", "--name", "linked").json()["matrix_hash"] == expected
    local.run("fetch", local.job, "--out", tmp_path / "mount/../mount/new/heads.zarr").json()
    freewheel("seal", tmp_path / "real/new/heads.zarr", "--check", "--json").json()


@pytest.mark.parametrize("name", ["recharge", "active/c", "active/c/0/0/0"])
def test_a_link_that_leads_nowhere_is_an_error_and_not_an_absent_variable_or_chunk(tmp_path, name):
    store = write(plain(16), tmp_path / "model.zarr")
    (store / name).rename(tmp_path / "moved")
    for target in (tmp_path / "unmounted", "unmounted"):
        (store / name).unlink(missing_ok=True)
        (store / name).symlink_to(target)
        outcome = freewheel("solve", store)
        assert outcome.status == BAD_INPUT and name in outcome.stderr and "link" in outcome.stderr


def test_no_store_is_begun_in_a_data_folder_or_among_the_credentials(local, tmp_path):
    (tmp_path / "disguise").symlink_to(local.folder / "worker1/data/blobs")
    (member,) = {it.parents[1] for it in local.folder.glob("*/data/member/wal")}
    folders = [local.folder / it for it in ("worker0/data", "worker1/data/blobs/deep", "credentials")]
    for folder in [*folders, member, tmp_path / "disguise"]:
        outcome = local.run("fetch", local.job, "--out", folder / "heads.zarr")
        assert outcome.status == BAD_INPUT and "no store may lie within" in outcome.stderr
    assert not [*local.folder.rglob("heads.zarr"), *local.folder.rglob("deep")]
    assert "no store may lie within" in layers_of(local, "/proc/self")


@pytest.mark.parametrize("names", [["worker.key"], ["authority.key"], ["member/wal"], ["lock", "blobs"]], ids=str)
def test_an_export_cannot_put_the_stores_beside_it_out_of_bounds(local, tmp_path, names):
    for name in names:
        local.run("fetch", local.job, "--out", tmp_path / name / "heads.zarr")
    local.run("fetch", local.job, "--out", tmp_path / "heads.zarr").json()


def test_a_worker_starts_with_a_folder_among_its_blobs(local):
    (local.folder / f"worker1/data/blobs/1-0-{'0' * 64}").mkdir()
    pid = local.pid("worker1")
    local.kill("worker1", signal.SIGKILL)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}/cwd"), "the worker to end")
    local.run("cluster", "up", "--dir", local.folder).json()
    assert local.ask("GET", f"/v1/jobs/{local.job}", api=local.apis[1])["certified"]


@pytest.mark.parametrize("verbs", [["GET"], ["GET", "HEAD"]])
def test_a_gateways_404_is_not_an_absent_chunk(tmp_path, verbs):
    with ObjectStore(tmp_path) as store:
        model = plain(16).assign(barrier_x=lambda it: 1e-6 + 0 * it.x * it.y)
        write(model, tmp_path / "models/model.zarr", encoding={"barrier_x": {"chunks": (8, 8)}})
        solve = ["solve", "s3://models/model.zarr", "--json", "--out", tmp_path / "heads.npy"]
        moved = (chunk := tmp_path / "models/model.zarr/barrier_x/c/1/1").rename(tmp_path / "chunk")
        assert "barrier_x lacks its chunk c/1/1" in freewheel(*solve, **store.environment).stderr
        moved.rename(chunk)
        store.fault = lambda it: it.verb in verbs and it.key.endswith("barrier_x/c/0/1") and (404, b"page not found")
        outcome = freewheel(*solve, **store.environment)
        assert outcome.status == BAD_INPUT and "barrier_x/c/0/1" in outcome.stderr and "404" in outcome.stderr


@pytest.mark.parametrize("verbs", [["GET"], ["GET", "HEAD"]])
def test_nor_is_it_in_a_sealed_store_which_is_solved_without_the_chunk_that_was_left_out(tmp_path, verbs):
    def heads(store, **environment):
        freewheel("solve", store, "--rtol", 1e-10, "--json", "--out", tmp_path / "heads.npy", **environment).json()
        return np.load(tmp_path / "heads.npy")

    walled = plain(16).assign(barrier_x=lambda it: 1e-6 + 0 * it.y * it.x)
    model = walled.assign(barrier_x=walled.barrier_x.where((walled.y > walled.y[8]) | (walled.x < walled.x[8])))
    expected = pytest.approx(heads(write(model, tmp_path / "whole.zarr")), abs=1e-6, nan_ok=True)
    assert heads(write(walled, tmp_path / "walled.zarr")) != expected
    with ObjectStore(tmp_path) as store:
        options = {"encoding": {"barrier_x": {"chunks": (8, 8)}}, "write_empty_chunks": False}
        path = write(model, tmp_path / "models/model.zarr", **options)
        assert not (path / "barrier_x/c/1/1").exists()
        freewheel("seal", path, "--json").json()
        assert heads("s3://models/model.zarr", **store.environment) == expected
        store.fault = lambda it: it.verb in verbs and it.key.endswith("barrier_x/c/0/1") and (404, b"page not found")
        outcome = freewheel("solve", "s3://models/model.zarr", **store.environment)
        assert outcome.status == BAD_INPUT and "barrier_x/c/0/1" in outcome.stderr and "404" in outcome.stderr


@pytest.mark.parametrize(("command", "spared"), [("solve", 0), ("solve", 1), ("seal", 0)])
def test_a_chunk_that_is_listed_is_not_absent_whatever_the_server_says_of_it(tmp_path, command, spared):
    with ObjectStore(tmp_path) as store:
        write(plain(16).assign(barrier_x=lambda it: 1e-6 + 0 * it.x * it.y), tmp_path / "models/model.zarr")
        looks = itertools.count()

        def deny(request):
            is_denied = request.verb == "GET" and request.key.endswith("barrier_x/c/0/0") and next(looks) >= spared
            return is_denied and (404, b"<Error><Code>NoSuchKey</Code></Error>")

        store.fault = deny
        outcome = freewheel(command, "s3://models/model.zarr", **store.environment)
    assert outcome.status == BAD_INPUT and "barrier_x" in outcome.stderr


@pytest.mark.parametrize("name", ["k", "drain_elevation"], ids=["over chunks", "over none"])
def test_the_marks_of_folders_at_an_object_store_are_no_lost_chunks(tmp_path, name):
    with ObjectStore(tmp_path) as store:
        nowhere = (model := plain(16)).k * float("nan")
        model.assign(drain_elevation=nowhere, drain_conductance=nowhere).pipe(write, tmp_path / "models/model.zarr")
        if name != "k":
            shutil.rmtree(tmp_path / "models/model.zarr" / name / "c")
        about = "<LastModified>2020-01-01T00:00:00Z</LastModified><Size>0</Size>"
        marks = ["c/", "c/0/", "c/0/0/"]
        listed = "".join(f"<Contents><Key>model.zarr/{name}/{it}</Key>{about}</Contents>" for it in marks).encode()

        def with_marks(request):
            if request.verb == "LIST" and request.key.endswith(f"/{name}/"):
                return 200, store.forward(request, b"")[1].replace(b"<Contents>", listed + b"<Contents>", 1)
            return any(f"{request.key}/".endswith(f"/{name}/{it}") for it in marks) and (404, b"<Code>NoSuchKey</Code>")

        store.fault = with_marks
        for command in ("solve", "seal") if name == "k" else ("seal", "solve"):
            freewheel(command, "s3://models/model.zarr", "--json", **store.environment).json()


@pytest.mark.parametrize(
    "refusal",
    ['{"token": "%s"}', "%s <Error><Code>ExpiredToken</Code></Error>", "<Error><Code>%s</Code></Error>"],
    ids=["json", "before the xml", "as the code"],
)
def test_of_a_refusal_only_the_status_and_the_code_are_passed_on(tmp_path, refusal):
    with ObjectStore(tmp_path) as store:
        store.fault = lambda request: (403, (refusal % request.headers["x-amz-security-token"]).encode())
        said = freewheel("solve", "s3://models/model.zarr", AWS_SESSION_TOKEN=SECRET, **store.environment).stderr
    assert "403" in said and SECRET not in said and ("ExpiredToken" in said) == ("ExpiredToken" in refusal)


def test_a_buckets_name_cannot_have_the_credentials_sent_to_another_host():
    """With such requests, the name begins the host's."""
    keys = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true"}
    with socket.create_server(("127.0.0.1", 0)) as thief:
        outcome = freewheel("solve", f"s3://127.0.0.1:{thief.getsockname()[1]}#/model.zarr", **keys)
        assert not select.select([thief], [], [], 0)[0]
    assert outcome.status == BAD_INPUT and "s3://BUCKET/PREFIX" in outcome.stderr
