#!/usr/bin/env python3
"""What a kept member costs early and late in one long series, on a model so small that the machinery is all. Prints JSON.

`ratio` is the workers' processor time for each of the last members, over that for each of those around the 100th. Sampled
members are checked by `verify`. The cluster is three workers from `cluster up`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from lab.build import program

FIRST, SAMPLE, WORKERS = 25, 150, 3
MEMBERS = {
    "wells": lambda at: {"edits": [{"unknown": 7, "add": -1 - at}]},
    "conductivities": lambda at: {"conductivity": [{"factor": 1 + at / 1000}]},
    "walls": lambda at: {"edits": [{"column": [2, 5], "scale_couplings": 1 / (2 + at)}]},
}


def freewheel(*words: object) -> Iterator[Any]:
    with subprocess.Popen([program("freewheel"), *map(str, words), "--json"], stdout=subprocess.PIPE) as command:
        yield from map(json.loads, command.stdout or ())
    if command.returncode:
        sys.exit(f"kept: {words} ended with status {command.returncode}")


def aquifer() -> xr.Dataset:
    centres = 100.0 * (np.arange(8) + 0.5)
    model = xr.Dataset({"top": 50.0, "bottom": 0.0, "k": 5.0}, {"layer": [1], "y": centres, "x": centres})
    return model.assign(general_head=30.0, general_head_conductance=1.0, recharge=1e-4 + 1e-7 * model.x + 0 * model.y)


def command(kind: str, count: int, home: Path) -> list[object]:
    model, store = aquifer(), home / "aquifer.zarr"
    if kind == "steps":
        model = model.assign(initial_head=30.0, specific_storage=1e-4).assign_coords(time=np.arange(1.0, count + 1))
        model.assign(general_head=30 + np.sin(model.time)).to_zarr(store, write_empty_chunks=True)
        return ["simulate", store, "--no-budget"]
    model.to_zarr(store, write_empty_chunks=True)
    list(freewheel("load", store))
    (plan := home / "plan.json").write_text(json.dumps({"scenarios": list(map(MEMBERS[kind], range(count)))}))
    return ["series", "aquifer", plan]


def clocks(home: Path) -> Any:
    """Milliseconds: of the wall, and of the workers' processors."""
    pids = (int((home / f"cluster/worker{at}/pid").read_text()) for at in range(WORKERS))
    ticks = sum(int(it) for pid in pids for it in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    return 1000 * np.array([time.monotonic(), ticks / os.sysconf("SC_CLK_TCK")])


def measure(kind: str, count: int, home: Path) -> dict[str, Any]:
    starts = sorted({FIRST, *range(count // 5 - SAMPLE - FIRST, count - SAMPLE, count // 5)})
    marks, sampled = {}, []
    for at, member in enumerate(freewheel(*command(kind, count, home))):
        if at in starts or at - SAMPLE in starts:
            marks[at] = clocks(home)
            sampled.append(member["id"])
    if not all(line["verified"] for job in sampled for line in freewheel("verify", job)):
        sys.exit("kept: WRONG ANSWER")
    wall, processor = np.transpose([(marks[at + SAMPLE] - marks[at]) / SAMPLE for at in starts]).round(1).tolist()
    members = [at + SAMPLE // 2 for at in starts]
    return {"ratio": round(processor[-1] / processor[0], 2), "at": members, "processor_ms": processor, "wall_ms": wall}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=[*MEMBERS, "steps"], help="a step has its own general head")
    parser.add_argument("--count", type=int, default=10_000, help="at least 1,000")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.environ["FREEWHEEL_HOME"] = folder
        try:
            list(freewheel("cluster", "up", "--sites", 1, "--workers", WORKERS))
            print(json.dumps(measure(options.kind, options.count, Path(folder)) | vars(options)))
        finally:
            list(freewheel("cluster", "down"))


if __name__ == "__main__":
    main()
