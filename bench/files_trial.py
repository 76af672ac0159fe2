"""From a user's files to a user's files: the part that is the same in the lab and on separate machines.

Each site has an object store with the province in Zarr. The workers load it, take its months, sum their budgets, and write
their heads back to their own sites. The check reads those heads with xarray, and shares no code with the solver.
"""

import itertools
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.build import program

RTOL = 1e-8
MODEL = "models/province.zarr"


def fill(province, months, folder):
    """Writes and seals the model in the folder of an object store. Returns its size in bytes."""
    from province_store import write

    write(province, folder / MODEL, months, only_land=True)
    subprocess.run([program("freewheel"), "seal", folder / MODEL], check=True, capture_output=True)
    return sum(file.stat().st_size for file in (folder / MODEL).rglob("*") if file.is_file())


def run(client, crossed, name, together=False):
    """Each part's figures. Each month's heads go to `results/NAME-MONTH.zarr`.

    `client` runs a command and returns its lines of JSON, and `crossed` counts the bytes between sites so far. With
    `together` it is all one command, as a user would give it, in which budgets and writing overlap the later steps,
    and all months go to `results/NAME.zarr`.
    """
    simulate, figures = ["simulate", f"s3://{MODEL}", "--name", name, "--rtol", RTOL], {}

    def out(store):
        return ["--out", f"s3://results/{store}.zarr", "--by-site"]

    def measure(part, work):
        before, start = crossed(), time.monotonic()
        outcome = work()
        figures[part] = {
            "seconds": round(time.monotonic() - start, 2),
            "megabytes": round((crossed() - before) / 1e6, 1),
        }
        return outcome

    def follow():
        while (found := next(it for it in client("simulations")[-1] if it["name"] == name))["state"] == "running":
            time.sleep(0.2)
        if found["state"] != "finished":
            raise RuntimeError(f"the simulation has stopped: {found}")
        return found["certified"]

    if together:
        budgets = [line["budget"] for line in measure("whole", lambda: client(*simulate, *out(name)))]
    else:
        measure("load", lambda: client(*simulate, "--detach"))
        jobs = measure("steps", follow)
        budgets = measure("budgets", lambda: [client("budget", job)[-1] for job in jobs])
        measure("export", lambda: [client("fetch", job, *out(f"{name}-{month}")) for month, job in enumerate(jobs)])
        figures["whole"] = {key: round(sum(it[key] for it in figures.values()), 2) for key in figures["load"]}
    totals = [[sum(flow[way] for flow in budget.values()) for way in ("inflow", "outflow")] for budget in budgets]
    return figures | {"worst_budget_error": max(abs(inflow - outflow) / inflow for inflow, outflow in totals)}


def squared_norms(province, month, strip, name, get):
    """Of the imbalances and the outer flows in a strip of rows, from the exported heads of a month and of the one before.

    `get` returns the object at a path, from whichever site has it.
    """
    held = province.basin.around(strip)
    before, heads = (_written(name, max(it, 0), held.rows, get) for it in (month - 1, month))
    return province.squared_norms(heads, strip, held, month, before)


def _written(name, month, rows, get):
    """A month's heads in some rows, as xarray reads them from a copy of just the files that hold those."""
    import numpy as np
    import xarray as xr

    has_time = get(f"results/{name}.zarr/zarr.json") is not None
    store, first = (name, f"head/c/{month}/0") if has_time else (f"{name}-{month}", "head/c/0")
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(8) as threads:

        def copy(file):
            if (found := get(f"results/{store}.zarr/{file}")) is not None:
                Path(folder, file).parent.mkdir(parents=True, exist_ok=True)
                Path(folder, file).write_bytes(found)

        copy("zarr.json")
        variables = json.loads(Path(folder, "zarr.json").read_text())["consolidated_metadata"]["metadata"]
        head = variables.pop("head")
        side, columns = head["chunk_grid"]["configuration"]["chunk_shape"][-1], head["shape"][-1]
        places = itertools.product(range(rows.start // side, -(-rows.stop // side)), range(-(-columns // side)))
        chunks = [f"{first}/{row}/{column}" for row, column in places]
        list(threads.map(copy, chunks + [f"{coordinate}/c/0" for coordinate in variables]))
        heads = xr.open_zarr(folder, chunks=None)["head"].isel(y=slice(rows.start, rows.stop))
        return np.ascontiguousarray((heads.isel(time=month) if has_time else heads).transpose("y", "x", "layer").values)
