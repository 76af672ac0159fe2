"""What an earlier build really stored: etcd's records and two workers' folders, with one of each kind of thing in them.

Before the format is raised, record the build that is about to be left behind:

    PYTHONPATH=bench:python .venv/bin/python tests/stored_cluster.py tests/data/format-6.zip
"""

import json
import shutil
import sys
import tempfile
import zipfile
from pathlib import Path

from lab import wait_until
from operated_cluster import PREFIX, OperatedCluster, contents, encoded
from support import aquifer, save_system

SIZE = "--sites=1", "--workers=2"
SCENARIOS = {
    "scenarios": [{"name": "well", "edits": [{"row": 3, "column": 3, "add": -5}]}, {"name": "none", "edits": []}],
    "observe": [{"row": 4, "column": 3}],
}
STEPS = {"storage": [{"capacity": 2}], "steps": [{"duration": 30}, {"duration": 30}]}
OVER_THE_WELL = [{"row": [9, 12], "column": [11, 14], "add": 5}]


def fill(cluster, scratch):
    from test_simulations import transient
    from test_zarr import write

    models = {"matrix": save_system(scratch / "matrix", *aquifer(8)), "basin": "basin:side=8", "wet": "wetland:side=8"}
    for name, source in models.items():
        cluster.run("load", source, "--name", name, "--blocks", 2).json()
        cluster.run("submit", name, "--wait").json()
    for plan in (SCENARIOS, SCENARIOS | {"keep_only_observed": True}, STEPS):
        (scratch / "plan.json").write_text(json.dumps(plan))
        cluster.run("series", "basin", scratch / "plan.json").json()
    months = transient([5, 10]).isel(x=slice(9), y=slice(-8, None), well=[0])
    store = write(months, scratch / "months.zarr")
    cluster.run("simulate", store).json()
    wait_until(lambda: any("archive/job" in key for key in cluster.records()), "a job to be archived", 120)


def fill_with_a_watered_well(cluster, scratch):
    from test_edits import valley, write

    cluster.run("load", store := write(valley(), scratch / "valley.zarr"), "--name", "valley", "--blocks", 2).json()
    (edits := scratch / "edits.json").write_text(json.dumps(OVER_THE_WELL))
    cluster.run("submit", "valley", "--edits", edits, "--key", "own", "--wait").json()
    cluster.run("submit", "valley", "--edits", edits, "--stresses", store, "--key", "night", "--wait").json()


def fill_with_a_swamped_result(cluster, scratch):
    """Its last two rows have no solution, which format 4 overlooked beside the first."""
    system = save_system(scratch / "penalty", [[1e20, 0, 0], [0, 1, -1], [0, -1, 1]], [1e20, 1, 1])
    cluster.run("load", system, "--name", "penalty").json()
    cluster.run("submit", "penalty", "--wait").json()


def fill_with_open_islands(cluster, scratch):
    """Format 8 did not ask an island to close its budget."""
    from small_aquifers import Frame, island, wells, with_a_brook
    from test_zarr import write

    for name, model in dict(brook=wells(with_a_brook(island()), (5, 18, 2, -1e-4)), drain=island(1e-10, 8.0)).items():
        cluster.run("load", write(Frame(1500.0).of(model), scratch / f"{name}.zarr"), "--blocks", 4).json()
        cluster.run("submit", name, "--reduction", 1e-4, "--wait").json()


def fill_with_an_observed_hole(cluster, scratch):
    from test_requests import HOLE, WELL, holed, write

    cluster.run("load", write(holed(), scratch / "holed.zarr"), "--blocks", 2).json()
    plan = {"scenarios": [{}], "observe": [HOLE, WELL, WELL | {"column": 0}], "keep_only_observed": True}
    (scratch / "plan.json").write_text(json.dumps(plan))
    assert cluster.run("series", "holed", scratch / "plan.json").json()["observed"][0] == 0


def fill_with_a_step_on_tables(cluster, scratch):
    """The first cell is fixed at 0, and the last is inactive."""
    import numpy as np

    (folder := scratch / "tables").mkdir()
    cells = [[it < 3, 10, -10, 1, 1, 1, 1, 0, np.nan if it else 0, 0] for it in range(4)]
    faces = [[it, it + 1, 0, 1, 0.5, 0.5, 0] for it in range(2)]
    np.savez(folder / "aquifer.npz", cells=cells, faces=faces, wells=[[2, 20.0]])
    cluster.run("load", folder).json()
    cluster.run("submit", "tables", "--wait").json()
    (scratch / "plan.json").write_text(json.dumps(STEPS))
    cluster.run("series", "tables", scratch / "plan.json").json()


def record(path, fill=fill, size=SIZE):
    with tempfile.TemporaryDirectory() as scratch, OperatedCluster(Path(scratch), *size) as cluster:
        fill(cluster, Path(scratch))
        said = {command: cluster.run(command).json() for command in ("models", "jobs", "batches", "simulations")}
        cluster.stop(*cluster.workers)
        with zipfile.ZipFile(path, "w", zipfile.ZIP_LZMA) as archive:
            archive.writestr("said.json", json.dumps(said | {"revision": cluster.revision()}))
            for key, value in cluster.records().items():
                archive.writestr(f"etcd/{key}", value)
            for name in cluster.workers:
                for file, content in contents(cluster.data(name)).items():
                    archive.writestr(f"{name}/{file}", content)


def put_back(cluster, path):
    """Stops the workers, and gives them and etcd what was recorded. Returns what that build said of it.

    The seats and the roster are left out, since they name other ports, and the labels, which name other credentials.
    """
    cluster.stop(*cluster.workers)
    cluster.etcd("kv/deleterange", key=encoded(PREFIX), range_end=encoded(PREFIX + "~"))
    for name in cluster.workers:
        shutil.rmtree(cluster.data(name))
    with zipfile.ZipFile(path) as archive:
        said = json.loads(archive.read("said.json"))
        cluster.raise_revision(said.pop("revision"))
        for entry in archive.namelist():
            owner, _, name = entry.partition("/")
            if owner == "etcd" and not name.startswith(("seat/", "worker/")):
                cluster.put(name, archive.read(entry))
            elif owner in cluster.workers and name != "cluster.json":
                (file := cluster.data(owner) / name).parent.mkdir(parents=True, exist_ok=True)
                file.write_bytes(archive.read(entry))
    return said


if __name__ == "__main__":
    record(sys.argv[1])
