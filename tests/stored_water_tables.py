"""What c3f1440b stored of water tables, when no face was capped and a dry top layer kept a millionth of its thickness.

With that build's programs:

    PYTHONPATH=bench:python .venv/bin/python tests/stored_water_tables.py tests/data/format-4-water-tables.zip
"""

import json
import os
import shutil
import sys
import zipfile
from pathlib import Path

import numpy as np
import xarray as xr

from stored_cluster import record

STORES = Path("/proc/self/cwd")
"""A model records the path of its store. This one leads to the folder in which the cluster was started, wherever that is."""
MORE_PUMPING = [{"row": 1, "column": 2, "add": -20}]


def strip(columns, layers=1, rows=2):
    return xr.Dataset(coords={"layer": range(layers), "y": 50.0 * np.arange(rows), "x": 50.0 * np.arange(columns)})


def cliff():
    """A plateau drains over its edge into a lake that is 10 cm deep."""
    model = strip(10)
    is_lake = model.x == 0
    model = model.assign(top=80.0, bottom=xr.where(is_lake, 0.0, 20.0), k=1.0, convertible=True, recharge=1e-3)
    return model.assign(fixed_head=xr.where(is_lake, 0.1, np.nan))


def gravel():
    """A patch of dry gravel lies on tight, confined rock."""
    model = strip(21, layers=2)
    model = model.assign(top=150.0, bottom=("layer", [100.0, 0]), recharge=2e-6, convertible=model.layer == 0)
    model["k"] = xr.where((model.x <= 400) & (model.layer == 0), 1000, 1e-4)
    return model.assign(fixed_head=xr.where((model.x % 1000 == 0) & (model.layer == 1), 40.0, np.nan))


def well():
    """It asks for far more than can reach it."""
    model = strip(9, rows=5).assign(top=30.0, bottom=0.0, k=2.0, convertible=True, recharge=1e-4)
    model = model.assign(well_layer=0, well_y=("well", [100.0]), well_x=("well", [300.0]), well_rate=("well", [-900.0]))
    return model.assign(fixed_head=xr.where(model.x == 0, 10.0, np.nan))


def island():
    """The cliff, and beyond inactive cells a piece of the plateau with no rain and no boundary."""
    model = cliff()
    return model.assign(active=model.x != 350, recharge=xr.where(model.x < 350, 1e-3, 0), initial_head=33.0)


def months():
    """The last two steps are of other lengths, and so need rows of their own."""
    model = cliff().assign_coords(time=[300, 600, 900, 1300, 1800])
    model = model.assign(initial_head=xr.where(model.x == 0, 0.1, 35.0), specific_storage=1e-5, specific_yield=0.05)
    return model.assign(recharge=1e-6 * model.time * xr.ones_like(model.y * model.x))


STEADY = {"cliff": cliff, "gravel": gravel, "well": well, "island": island}


def fill(cluster, scratch):
    for name, model in STEADY.items():
        model().to_zarr(f"{name}.zarr", consolidated=False)
        cluster.run("load", STORES / f"{name}.zarr", "--name", name, "--blocks", 2).json()
        cluster.run("submit", name, "--key", name, "--wait").json()
    (edits := scratch / "edits.json").write_text(json.dumps(MORE_PUMPING))
    cluster.run("submit", "well", "--edits", edits, "--key", "edited", "--wait").json()
    cluster.run("submit", "well", "--stresses", STORES / "well.zarr", "--key", "night", "--wait").json()

    # The simulation stops at its third step, for want of a chunk that is then put back.
    months().to_zarr("months.zarr", consolidated=False, encoding={"recharge": {"chunks": (1, 2, 10)}})
    cluster.run("seal", "months.zarr").json()
    shutil.move(chunk := "months.zarr/recharge/c/2/0/0", scratch / "chunk")
    cluster.run("simulate", STORES / "months.zarr")
    shutil.move(scratch / "chunk", chunk)


if __name__ == "__main__":
    import tempfile

    path = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as stores:
        os.chdir(stores)
        record(path, fill)
        with zipfile.ZipFile(path, "a", zipfile.ZIP_LZMA) as archive:
            for file in filter(Path.is_file, Path().rglob("*")):
                archive.write(file, f"stores/{file}")
