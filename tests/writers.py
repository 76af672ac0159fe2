"""Every command, option and Python call that writes a user's file, and how to tell whose output a place holds."""

import json
import ssl
import sys
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import xarray as xr
from flopy import mf6
from scipy import sparse

import test_import
from lab.build import program
from support import freewheel
from valley import WELL, through, valley, write

PYTHON = "import sys, pathlib, numpy as np, freewheel as fw; out, n = pathlib.Path(sys.argv[1]), int(sys.argv[2]); "
ONE_CELL = (
    "import freewheel.groundwater as g; one, none = np.ones(1), np.zeros(0, int); "
    "aquifer = g.Aquifer(one > 0, one, -one, one, (one, one, one), one < 0, g.Faces(*[none] * 6))"
)


@dataclass(frozen=True)
class Writer:
    words: Callable
    """The command, from the inputs, the place, and 0 or 1 for which of two different outputs it is to write."""
    read: Callable
    """The numbers in each part of the place that passes for an output. It raises if there is a broken one."""
    name: str = "out"
    replaces: bool = True
    """If not, it refuses a place that has anything in it."""

    @property
    def is_store(self):
        return self.name.endswith(".zarr")


class Inputs:
    """Two of everything."""

    def __init__(self, folder, cluster):
        self.steady = [write(valley(k), folder / f"steady{k:.0f}.zarr") for k in (5.0, 20.0)]
        self.place = ",".join(str(valley()[axis].values[at]) for axis, at in (("x", 4), ("y", 4), ("layer", 0)))
        self.days = [write(through([1, 3], valley(k)), folder / f"days{k:.0f}.zarr", True) for k in (5.0, 20.0)]
        self.modflow = [test_import.valley(folder / f"modflow{k}", npf=dict(k=k)) for k in (5, 20)]
        self.plain = [plain_modflow(folder / f"plain{k}", k) for k in (5, 20)]
        self.plan, self.jobs, self.batches = folder / "plan.json", [], []
        members = [{"name": name, "edits": [WELL | {"add": add}]} for name, add in (("a", 100), ("b", 200))]
        self.plan.write_text(json.dumps(plan := {"scenarios": members, "observe": [WELL]}))
        (kept := folder / "kept.json").write_text(json.dumps(plan | {"keep_only_observed": True}))
        for n, store in enumerate(self.steady):
            cluster.run("load", store, "--name", f"m{n}", "--blocks", 2).json()
            self.jobs.append(cluster.run("submit", f"m{n}", "--wait").json()["id"])
            cluster.run("series", f"m{n}", kept).json()
            self.batches.append(cluster.ask("GET", "/v1/batches")[-1]["id"])


def plain_modflow(folder, k):
    made = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(made), mf6.ModflowIms(made)
    flow = mf6.ModflowGwf(made)
    mf6.ModflowGwfdis(flow, nlay=2, nrow=3, ncol=3, top=1.0, botm=[0.0, -1.0])
    mf6.ModflowGwfnpf(flow, k=k), mf6.ModflowGwfic(flow), mf6.ModflowGwfrcha(flow, recharge=1.0)
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0, 0), 1.0)])
    made.write_simulation(silent=True)
    return folder


def file(read):
    return lambda place: {"": read(place)} if place.exists() else {}


def each_vector(place):
    return {path.name: np.load(path) for path in place.glob("*.npy")}


def table(path):
    return np.array([float(row.rpartition(",")[2]) for row in path.read_text().splitlines()[1:]])


def numbers(path):
    if path.suffix == ".npy":
        return np.load(path).ravel()
    with np.load(path) as arrays:
        return sparse.load_npz(path).data if "indptr" in arrays else arrays["numbers"]


def together(*names):
    """Files that make one problem. With one of them missing it is refused, and so passes for nothing."""

    def read(place):
        is_there = all((place / name).exists() for name in names)
        return {"": np.concatenate([numbers(place / name) for name in names])} if is_there else {}

    return read


def store(variable):
    def read(place):
        if not (place / "zarr.json").exists():
            return {}
        freewheel("seal", place, "--check", "--json").json()
        return {"": xr.open_zarr(place, chunks=None, consolidated=False)[variable].fillna(0).values.ravel()}

    return read


def credentials(place):
    """The authority's certificate is the sign of a whole set. Only the second of the two has an address in 10.0.0.0/8."""
    if not (place / "authority.pem").exists():
        return {}
    context = ssl.create_default_context(cafile=place / "authority.pem")
    context.load_cert_chain(place / "etcd.pem", place / "etcd.key")
    has_address = bytes([0x87, 4, 10, 1, 2, 3]) in ssl.PEM_cert_to_DER_cert((place / "etcd.pem").read_text())
    return {"": np.array([has_address, sum(path.stat().st_size > 0 for path in place.glob("[!.]*"))], float)}


def command(words, read, name="out", **traits):
    return Writer(lambda it, out, n: [program("freewheel"), *words(it, n), out], read, name, **traits)


def export(words):
    return command(lambda it, n: [*words(it, n), "--chunk=6", "--out"], store("head"), "x.zarr", replaces=False)


def python(code, read):
    return Writer(lambda it, out, n: [sys.executable, "-c", PYTHON + code(it, n), out, n], read)


vector = file(np.load)
WRITERS = {
    "solve --out": command(lambda it, n: ["solve", it.steady[n], "--out"], vector),
    "fetch --out": command(lambda it, n: ["fetch", it.jobs[n], "--out"], vector),
    "fetch --zone --out": command(lambda it, n: ["fetch", it.jobs[n], "--zone=row=6", "--out"], vector),
    "series --out": command(lambda it, n: ["series", f"m{n}", it.plan, "--out"], each_vector),
    "series --table": command(lambda it, n: ["series", f"m{n}", it.plan, "--table"], file(table)),
    "batches --table": command(lambda it, n: ["batches", it.batches[n], "--table"], file(table)),
    "simulate --out": command(lambda it, n: ["simulate", it.days[n], "--out"], each_vector),
    "gallery --out": command(
        lambda it, n: ["gallery", f"basin:side=8,seed={n + 1}", "--out"], together("A.npz", "b.npy")
    ),
    "gallery web --out": command(lambda it, n: ["gallery", f"web:pages={200 + n}", "--out"], each_vector),
    "authority": command(
        lambda it, n: ["authority", f"--host={'10.1.2.3' if n else '192.0.2.1'}"], credentials, replaces=False
    ),
    "import": command(lambda it, n: ["import", it.modflow[n]], store("k"), "imported", replaces=False),
    "simulate --here --out .zarr": export(lambda it, n: ["simulate", "--here", it.days[n]]),
    "simulate --out .zarr": export(lambda it, n: ["simulate", it.days[n]]),
    "fetch --out .zarr": export(lambda it, n: ["fetch", it.jobs[n]]),
    "gradient --out .zarr": command(
        lambda it, n: ["gradient", it.steady[n], f"--head={it.place}", "--by=k", "--out"],
        store("k"),
        "x.zarr",
        replaces=False,
    ),
    "modflow.solve(hds=)": python(
        lambda it, n: f"import freewheel.modflow as m; m.solve('{it.plain[n]}', hds=out)",
        file(lambda path: np.fromfile(path, [("header", "V52"), ("heads", "f8", 9)])["heads"].ravel()),
    ),
    "Nonlinear.save": python(
        lambda it, n: "out.mkdir(exist_ok=True); fw.Nonlinear('groundwater', [[n + 1.0]], [0, 1], [n]).save(out)",
        together("A.npz", "terms.npz"),
    ),
    "DecisionProcess.save": python(
        lambda it, n: "out.mkdir(exist_ok=True); fw.DecisionProcess([[[1 - n / 2]]], [[n]], n / 2).save(out)",
        together("transitions.npz", "rewards.npy", "discount.npy"),
    ),
    "groundwater.save": python(
        lambda it, n: f"out.mkdir(exist_ok=True); {ONE_CELL}; g.save(out, aquifer, g.Stresses(one * n), one)",
        lambda place: file(lambda path: np.load(path)["cells"].ravel())(place / "aquifer.npz"),
    ),
}
