"""No client can kill or starve a worker: not by waiting, by reading slowly, by stalling, or by asking for much."""

import http.client
import json
import resource
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

from local_cluster import LocalCluster
from test_zarr import write

SIDE = 1200


def plain(side):
    centres = 100.0 * np.arange(side)
    model = xr.Dataset({"top": 50.0, "bottom": 0.0, "k": 5.0}, {"layer": [1], "y": centres, "x": centres})
    return model.assign(general_head=30.0, general_head_conductance=1.0, recharge=1e-9 * model.x)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its workers are told that they have 1,000 MB."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FREEWHEEL_MEMORY_MB", "1000")
        with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=3") as cluster:
            cluster.pids = [cluster.pid(f"worker{at}") for at in range(3)]
            cluster.run("load", write(plain(SIDE), cluster.home / "plain.zarr")).json()
            cluster.job = cluster.run("submit", "plain", "--wait").json()["id"]
            cluster.run("fetch", cluster.job, "--out", cluster.home / "x.npy").json()
            cluster.heads = np.load(cluster.home / "x.npy").ravel()
            cluster.run("load", "basin:side=8").json()
            yield cluster


@pytest.fixture(autouse=True)
def every_worker_keeps_within_its_memory(cluster):
    yield
    for pid in cluster.pids:
        with open(f"/proc/{pid}/status") as status:
            (peak_kb,) = (int(line.split()[1]) for line in status if line.startswith("VmHWM"))
        assert peak_kb * 1024 < 1e9


@pytest.fixture
def begin(cluster):
    """Sends a request, or the start of one, to the first worker, and leaves the connection open."""
    tls, connections = ssl.create_default_context(cafile=cluster.authority), []

    def begin(method, path, body=None, **headers):
        connection = http.client.HTTPSConnection(cluster.apis[0].removeprefix("https://"), context=tls, timeout=100)
        connections.append(connection)
        connection.connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        connection.request(method, path, body, {"Authorization": f"Bearer {cluster.token}"} | headers)
        return connection

    yield begin
    for connection in connections:
        connection.close()


def test_work_goes_on_beside_waiting_clients_slow_readers_and_stalled_uploads(cluster, begin, tmp_path):
    cluster.run("load", "basin:side=40", "--name", "slow").json()
    endless = {"model": "slow", "method": "gauss-seidel", "rtol": 1e-30, "status_share": 0, "priority": "low"}
    endless = cluster.ask("POST", "/v1/jobs", endless)["id"]
    watchers = [begin("GET", f"/v1/jobs/{endless}/events?live=true").getresponse() for _ in range(2000)]
    assert {watcher.status for watcher in watchers} == {200}
    readers = [begin("GET", f"/v1/jobs/{cluster.job}/values") for _ in range(500)]
    upload = f"/v1/datasets/1/blocks/0/rows?layout={'0' * 64}"
    for _ in range(10):
        begin("PUT", upload, bytes(1 << 20), **{"Content-Length": str(100 << 20)})
    answers = [reader.getresponse() for reader in readers]

    here = "--api", cluster.apis[0]
    np.save(tmp_path / "x0.npy", np.ones(512))
    assert cluster.run("submit", "basin", "--x0", tmp_path / "x0.npy", "--wait", *here).json()["certified"]
    scenarios = [{"name": str(at), "edits": [{"unknown": at, "add": -1}]} for at in range(3)]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": scenarios}))
    assert [line["certified"] for line in cluster.run("series", "basin", plan, *here).lines] == [True] * 3

    # A crowded worker may say "try again", but an answer that has begun is whole.
    begun = [answer for answer in answers if answer.status != 503]
    for answer in begun[0], begun[len(begun) // 2], begun[-1]:
        assert np.array_equal(np.frombuffer(answer.read()), cluster.heads)
    cluster.run("cancel", endless).json()


def test_slow_readers_of_whole_answers_are_dropped_before_the_worker_is(cluster, begin):
    every_row = json.dumps([{"unknown": [0, SIDE**2]}])
    ask = "POST", f"/v1/jobs/{cluster.job}/values", every_row
    answers = [begin(*ask, **{"Content-Type": "application/json"}).getresponse() for _ in range(20)]
    for answer in answers[0], answers[-1]:
        assert np.array_equal(np.frombuffer(answer.read()), cluster.heads)
    with pytest.raises((http.client.IncompleteRead, OSError)):
        answers[10].read()


def test_several_requests_for_the_most_values_are_answered(cluster):
    def ask(_):
        return cluster.call("POST", f"/v1/jobs/{cluster.job}/values", [{"unknown": [0, 1 << 20]}] * 8)

    with ThreadPoolExecutor() as pool:
        for status, answer in pool.map(ask, range(3)):
            assert status == 200 and np.array_equal(np.frombuffer(answer), np.tile(cluster.heads[: 1 << 20], 8))


@pytest.mark.parametrize("count", [200_000, 2_000_000])
def test_bodies_that_swell_when_they_are_parsed_are_refused_in_turn(cluster, begin, count):
    members = "/v1/batches", json.dumps({"each": {"model": "basin"}, "members": [{}] * count})
    zones = f"/v1/jobs/{cluster.job}/values", json.dumps([{}] * count)

    def ask(request):
        return begin("POST", *request, **{"Content-Type": "application/json"}).getresponse().status

    with ThreadPoolExecutor(12) as pool:
        assert set(pool.map(ask, [members, zones] * 6)) == {400}


def test_a_block_that_no_worker_could_make_is_refused(cluster, tmp_path):
    store = write(plain(2000), tmp_path / "wide.zarr")
    assert "blocks" in cluster.run("load", store, "--blocks", 1).lines[-1]["error"]["message"]
