"""Each read of a load or a solve fails in turn. The outcome is the right model or an error, and never another model."""

import errno
import json
import subprocess
import threading
from collections import Counter

import numpy as np
import pytest
import xarray as xr
from scipy import io, sparse

from lab.build import program
from local_cluster import LocalCluster
from object_store import ObjectStore
from seeds import some
from support import Outcome, aquifer, freewheel, save_system
from system_calls import READS, Interposer
from valley import STRESSES, field, through, valley, write

OF_BYTES = ("read", "pread64", "readv")


def rich_valley():
    """It is a sound model still without any one of its boundaries, or any chunk of the lake or the mask."""
    model = valley()
    lake = xr.where((model.x == 1150) & (model.y > 300), 15.0, np.nan)
    return model.assign(general_head=lake, general_head_conductance=50.0, active=(model.x != 550) | (model.y > 900))


def store(path, model, seal=False, shards=False, **options):
    cut = {"chunks": (6, 6), "shards": (6, 12)} if shards else {"chunks": (12, 6)}
    return write(model, path, seal, encoding={name: dict(cut) for name in ("general_head", "active")}, **options)


def system(folder):
    np.save(folder / "other.npy", np.arange(36.0))
    return save_system(folder / "system", *aquifer(6))


def matrix_market(folder):
    a, b = aquifer(6)
    io.mmwrite(folder / "A.mtx", a)
    io.mmwrite(folder / "b.mtx", b[:, None])
    return ["solve", folder]


def graph(folder):
    np.savetxt(folder / "links.txt", np.random.default_rng(1).integers(0, 30, (4000, 2)), "%d")
    return ["solve", folder / "links.txt", "--pagerank"]


def gallery(name):
    def words(folder):
        freewheel("gallery", name, "--out", folder / "system", "--json").json()
        return ["solve", folder / "system"]

    return words


def decisions(folder):
    moves = np.random.default_rng(1).dirichlet(np.ones(8), 16)
    sparse.save_npz(folder / "transitions.npz", sparse.csr_matrix(moves))
    np.save(folder / "rewards.npy", np.arange(16.0).reshape(8, 2))
    np.save(folder / "discount.npy", 0.9)
    return ["solve", folder]


def scenario(folder):
    night, draw = write(valley(rain=3e-3)[STRESSES], folder / "night.zarr"), write(field(2.0), folder / "draw.zarr")
    (folder / "plan.json").write_text(
        json.dumps({"scenarios": [{"stresses": night, "conductivity": [{"field": draw}]}]})
    )
    return ["series", "--here", store(folder / "m.zarr", rich_valley()), folder / "plan.json"]


INPUTS = {
    "SciPy": lambda it: ["solve", system(it), "--rhs", it / "other.npy"],
    "Matrix Market": matrix_market,
    "links": graph,
    "terms": gallery("wetland:side=8"),
    "decisions": decisions,
    "Zarr": lambda it: ["solve", store(it / "m.zarr", rich_valley())],
    "Zarr 2": lambda it: ["solve", store(it / "m.zarr", rich_valley(), zarr_format=2)],
    "shards": lambda it: ["solve", store(it / "m.zarr", rich_valley(), shards=True)],
    "sealed": lambda it: ["solve", store(it / "m.zarr", rich_valley(), seal=True)],
    "time steps": lambda it: ["simulate", "--here", store(it / "m.zarr", through([1, 3], rich_valley()))],
    "a night and a field": scenario,
}


def identity(line):
    return line["matrix_hash"], line["rhs_hash"]


def answer(outcome):
    """Each step's equations have the heads before it, whose last digits vary. So those are known by their budgets."""
    assert "panicked" not in outcome.stderr and outcome.status in (0, 1, 2, 3), outcome
    if outcome.status:
        return None
    flows = [
        round(it["inflow"] + it["outflow"], 1) for line in outcome.lines for it in (line.get("budget") or {}).values()
    ]
    return flows or [identity(line) for line in outcome.lines]


class InTurn:
    """Numbers the reads by their kind and their file, so that one can be found again whatever the order of threads."""

    def __init__(self, key, chosen=None, failure=None):
        self.key, self.chosen, self.failure = key, chosen, failure
        self.seen, self.was_reached, self._turn = Counter(), False, threading.Lock()

    def __call__(self, read):
        with self._turn:
            self.seen[key := self.key(read)] += 1
            if (*key, self.seen[key]) == self.chosen:
                self.was_reached = True
                return self.failure(read) if callable(self.failure) else self.failure

    def reads(self):
        return [(*key, turn + 1) for key, count in sorted(self.seen.items()) for turn in range(count)]


def fail_in_turn(gate, key, failures, attempt, count):
    gate.fault = calm = InTurn(key)
    right, wrong, tally = attempt(), [], Counter()
    assert right
    cases = [(read, *failure) for read in calm.reads() for failure in failures(read).items()]
    for read, name, failure in some(cases, count):
        gate.fault = fault = InTurn(key, read, failure)
        found = attempt()
        tally["not reached" if not fault.was_reached else "right" if found else "refused"] += 1
        wrong += [(read, name)] * (found not in (None, right))
    print(len(cases), dict(tally))
    gate.fault = InTurn(key)
    assert not wrong and attempt() == right and tally["right"] + tally["refused"]


@pytest.fixture(scope="module")
def disk(tmp_path_factory):
    with Interposer(tmp_path_factory.mktemp("disk"), READS) as disk:
        yield disk


@pytest.mark.parametrize("kind", INPUTS)
def test_no_failure_of_a_file_operation_gives_another_model(disk, kind):
    (folder := disk.folder / kind).mkdir()
    command = [*disk.prefix, program("freewheel"), *INPUTS[kind](folder), "--json"]

    def attempt():
        done = subprocess.run(command, capture_output=True, text=True, timeout=240)
        return answer(Outcome(done.returncode, done.stdout, done.stderr))

    def failures(read):
        return {"denied": -errno.EACCES, "an I/O error": -errno.EIO} | ({"short": 0} if read[0] in OF_BYTES else {})

    fail_in_turn(disk, lambda call: (call.name, str(call.path)), failures, attempt, 6)


@pytest.mark.parametrize("kind", INPUTS)
def test_no_dangling_link_and_no_file_that_is_cut_short_gives_another_model(tmp_path, kind):
    (folder := tmp_path / "input").mkdir()
    words, aside, wrong = [*INPUTS[kind](folder), "--json"], tmp_path / "aside", []
    right = answer(freewheel(*words))
    cases = [(path, None) for path in sorted(folder.rglob("*"))]
    # A list of links does not say how long it is.
    cases += [(path, part) for path, _ in cases if path.is_file() and kind != "links" for part in (0, 0.5, 0.99)]
    for path, part in some(cases, 8):
        path.rename(aside)
        if part is None:
            path.symlink_to("nowhere")
        else:
            path.write_bytes(aside.read_bytes()[: int(part * aside.stat().st_size)])
        wrong += [(path, part)] * (answer(freewheel(*words)) not in (None, right))
        path.unlink()
        aside.rename(path)
    assert right and not wrong


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    with ObjectStore(tmp_path_factory.mktemp("server")) as server, pytest.MonkeyPatch.context() as patch:
        for name, value in server.environment.items():
            patch.setenv(name, value)
        with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=1", "--workers=2") as cluster:
            yield server, cluster


@pytest.mark.parametrize("kind", ["a load", "a load of shards", "a sealed load", "a night and a field"])
def test_no_failure_of_a_request_gives_a_cluster_another_model(served, kind):
    (server, cluster), name = served, kind.replace(" ", "-")
    server.fault, folder, url = lambda request: None, server.folder / name, f"s3://{name}"
    store(folder / "m.zarr", rich_valley(), seal="sealed" in kind, shards="shards" in kind)
    write(valley(rain=3e-3)[STRESSES], folder / "night.zarr")
    write(field(2.0), folder / "draw.zarr")
    load = ["load", f"{url}/m.zarr", "--name", name, "--blocks", 2]

    def loaded():
        if (outcome := cluster.run(*load)).status:
            return answer(outcome)
        cluster.ask("DELETE", f"/v1/models/{outcome.json()['id']}")
        return identity(outcome.json())

    def submitted():
        asked = {"model": name, "stresses": f"{url}/night.zarr", "conductivity": [{"field": f"{url}/draw.zarr"}]}
        status, job = cluster.call("POST", "/v1/jobs", asked)
        if status != 200:
            return None
        job = cluster.run("watch", json.loads(job)["id"]).json()
        cluster.ask("DELETE", f"/v1/jobs/{job['id']}")
        return identity(job)

    def cut_short(request):
        """It says that the body is whole."""
        status, body, _ = server.forward(request, b"")
        return status, body[: len(body) // 2]

    def break_off(request):
        """It ends the connection before the body that it has announced."""
        request.send_body, request.close_connection = lambda body: request.wfile.write(body[: len(body) // 2]), True

    failures = {
        "denied": (403, b"<Error><Code>AccessDenied</Code></Error>"),
        "an error": (500, b""),
        "a gateway's 404": (404, b"404 page not found"),
        "a gateway's page": (200, b"<html><body>Back soon</body></html>"),
        "short": cut_short,
        "broken off": break_off,
    }
    if kind == "a night and a field":
        cluster.run(*load).json()
    attempt = submitted if kind == "a night and a field" else loaded
    fail_in_turn(server, lambda request: (request.verb, request.key), lambda _: failures, attempt, 6)
