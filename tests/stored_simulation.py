"""What an earlier build stored at two sites, with spares, when its workers were killed in the middle of a simulation.

With that build's programs in $FREEWHEEL_PROGRAMS:

    PYTHONPATH=bench:python .venv/bin/python tests/stored_simulation.py tests/data/format-11-under-way.zip
"""

import contextlib
import sys
import tempfile
import zipfile
from pathlib import Path

import stored_sites
from freewheel import layered
from lab import wait_until
from stored_cluster import record
from test_simulations import transient
from test_zarr import write

STEPS = 60
FOLDER = "days.zarr"
STORE = f"/proc/self/cwd/{FOLDER}"
"""The records name the store by an absolute path. This one holds wherever the cluster is started."""


def fill(cluster, scratch):
    stored_sites.fill(cluster, scratch)
    days = transient(list(range(1, STEPS + 1))).isel(x=slice(9), y=slice(-8, None), well=[0])
    layered.seal(write(days, Path.cwd() / FOLDER))
    cluster.run("simulate", STORE, "--detach", "--keep-every", 2).json()
    wait_until(lambda: any(cluster.run("simulations").json()[0]["certified"][3:]), "the fourth step")


if __name__ == "__main__":
    path = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        record(path, fill, stored_sites.SIZE)
        with zipfile.ZipFile(path, "a", zipfile.ZIP_LZMA) as archive:
            for file in Path(FOLDER).rglob("*"):
                archive.write(file)
