"""What an earlier build stored at two sites with its default settings: its labels, its roster and its spares too.

With that build's programs in $FREEWHEEL_PROGRAMS:

    PYTHONPATH=bench:python .venv/bin/python tests/stored_sites.py tests/data/format-8-two-sites.zip
"""

import json
import re
import sys
import zipfile

import numpy as np
from blake3 import blake3

from lab import wait_until
from stored_cluster import put_back, record
from support import aquifer, save_system

SIZE = "--sites=2", "--workers=4"
FIRST_WITH_SPARES = 7


def fill(cluster, scratch):
    """The model lies at one site, so the other has only spares of it."""
    cluster.run("load", save_system(scratch / "matrix", *aquifer(8)), "--name", "matrix", "--blocks", 1).json()
    job = cluster.run("submit", "matrix", "--wait").json()["id"]
    if json.loads((cluster.data("worker0") / "cluster.json").read_text())["format"] >= FIRST_WITH_SPARES:
        await_spares(cluster, job)


def await_spares(cluster, job):
    def has_crossed():
        return cluster.run("status", job, "--live").json().get("survives", {}).get("site_with_equations")

    wait_until(has_crossed, "the spares", 90)


def put_back_whole(cluster, path):
    """The labels are given this cluster's authority, and the roster and the seats its ports."""
    label = json.loads((cluster.data("worker0") / "cluster.json").read_text())
    said = put_back(cluster, path)
    with zipfile.ZipFile(path) as archive:
        for name in cluster.workers:
            its = json.loads(archive.read(f"{name}/cluster.json")) | {"authority": label["authority"]}
            sealed = blake3(its["format"].to_bytes(4, "little")).hexdigest() + its["authority"] + its["store"]
            its["seal"] = blake3(bytes.fromhex(sealed)).hexdigest()
            (cluster.data(name) / "cluster.json").write_text(json.dumps(its))
        keys = [it.removeprefix("etcd/") for it in archive.namelist() if it.startswith(("etcd/seat/", "etcd/worker/"))]
        entries, ports = {key: archive.read(f"etcd/{key}").decode() for key in keys}, {}
        for then in (json.loads(it) for key, it in entries.items() if key.startswith("worker/")):
            now = cluster.plan["workers"][cluster.workers.index(then["machine"])]
            ports |= {then["id"]: now["listen"], then["api"].removeprefix("https://"): now["api"]}
    for entry in entries.items():
        cluster.put(*(re.sub(r"127[\d.]+:\d+", lambda it: ports[it[0]], text) for text in entry))
    return said


def result(cluster, job):
    cluster.run("fetch", job, "--out", cluster.home / "x.npy").json()
    return np.load(cluster.home / "x.npy")


if __name__ == "__main__":
    record(sys.argv[1], fill, SIZE)
