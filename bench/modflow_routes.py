#!/usr/bin/env python3
"""Times `mf6` and our routes on one large MODFLOW model, which is written first if the folder has none.

    modflow_routes.py FOLDER voronoi --cells 3e5 [--confined]     three layers of Voronoi cells, as DISV
    modflow_routes.py FOLDER globe --cells 3e6                    two confined layers of the family `globe`, as DIS

Run it under `taskset` to choose the cores. FREEWHEEL_LIBMF6 and PATH choose the MODFLOW.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
from scipy.spatial import Voronoi

from lab.build import program
from regions.families import Globe


def array(name: str, values: Any) -> str:
    return f"{name}\nINTERNAL\n" + "\n".join(f"{it:.9g}" for it in np.ravel(values).tolist()) + "\n"


def table(*columns: Any) -> str:
    return "".join(" ".join(f"{it:.12g}" for it in row) + "\n" for row in np.column_stack(columns).tolist())


def blocks(**texts: str) -> str:
    return "".join(f"BEGIN {name}{' 1' * (name == 'period')}\n{text}\nEND {name}\n" for name, text in texts.items())


def listed(*values: Any) -> str:
    """A package with an entry for each cell whose first value is not NaN."""
    values = np.broadcast_arrays(*values)
    cells = np.nonzero(~np.isnan(values[0]))
    rows = table(*(it + 1 for it in cells), *(it[cells] for it in values))
    return blocks(options="", dimensions=f"MAXBOUND {len(cells[0]) + 1}", period=rows)


def voronoi(cells: float, seed: int, is_confined: bool) -> dict[str, str]:
    side, dice = round((cells / 3) ** 0.5), np.random.default_rng(seed)
    lattice = np.indices((side + 4, side + 4)).reshape(2, -1).T
    mesh = Voronoi(100 * (lattice + dice.uniform(-0.35, 0.35, lattice.shape)))
    inner = np.flatnonzero(((lattice >= 2) & (lattice < side + 2)).all(axis=1))
    rings = []
    for point in inner:
        ring = np.array(mesh.regions[mesh.point_region[point]])
        rings.append(ring[np.argsort(np.arctan2(*(mesh.vertices[ring] - mesh.points[point]).T))] + 1)
    x, y = mesh.points[inner].T
    plan = "\n".join(f"{at + 1} {x[at]} {y[at]} {len(it)} {' '.join(map(str, it))}" for at, it in enumerate(rings))
    top, layer = 40 + 6 * np.sin(x / 1100) * np.cos(y / 1700), np.arange(3)[:, None]
    k = np.array([[8], [0.05], [20]]) * np.exp(np.sin(x / 700 + layer) + dice.normal(0, 0.7, (3, len(x))))
    surface = np.where(layer == 0, top, np.nan)
    return {
        "disv": blocks(
            options="NOGRB",
            dimensions=f"NLAY 3\nNCPL {len(x)}\nNVERT {len(mesh.vertices)}",
            griddata=array("top", top) + array("botm", top - [[40], [50], [120]]),
            vertices=table(1 + np.arange(len(mesh.vertices)), *mesh.vertices.T),
            cell2d=plan,
        ),
        "npf": blocks(
            griddata=array("icelltype", ~np.isnan(surface) * (not is_confined)) + array("k", k) + array("k33", k / 10)
        ),
        "ic": blocks(griddata=array("strt", [top] * 3)),
        "rch": blocks(options="READASARRAYS", period=array("recharge", dice.uniform(2e-4, 8e-4, len(x)))),
        "drn": listed(surface - 1, 100),
        "riv": listed(np.where(abs(np.sin(x / 2300 + np.sin(y / 3000))) < 0.03, surface - 3, np.nan), 300, top - 5),
        "wel": listed(np.where((layer == 2) & (dice.random(len(x)) < 1e-3), -800, np.nan)),
    }


def globe(cells: float, seed: int) -> dict[str, str]:
    region = Globe.of_size(cells, seed)
    whole = region.aquifer(region.box.whole)
    recharge, pumping = region.stresses(region.box.whole, whole)
    it = {name: np.moveaxis(np.atleast_3d(values), -1, 0) for name, values in (whole | {"wells": -pumping}).items()}
    plan = array("delr", region.widths) + array("delc", region.widths) + array("top", it["top"])
    return {
        "dis": blocks(
            options="NOGRB",
            dimensions=f"NLAY 2\nNROW {region.side}\nNCOL {region.side}",
            griddata=plan + array("botm", it["bottom"]) + array("idomain", it["active"]),
        ),
        "npf": blocks(griddata="icelltype\nCONSTANT 0\n" + array("k", it["k"]) + array("k33", it["k_vertical"])),
        "ic": blocks(griddata=array("strt", [it["top"]] * 2)),
        "rch": blocks(options="READASARRAYS", period=array("recharge", recharge)),
        "drn": listed(it["drain_elevation"], it["drain_conductance"]),
        "riv": listed(it["river_stage"], it["river_conductance"], it["river_bottom"]),
        "ghb": listed(it["general_head"], it["general_head_conductance"]),
        "wel": listed(np.where(it["wells"] < 0, it["wells"], np.nan)),
    }


def write(folder: Path, packages: dict[str, str]) -> None:
    packages["oc"] = blocks(options="HEAD FILEOUT heads", period="SAVE HEAD ALL")
    linear = "INNER_MAXIMUM 300\nINNER_DVCLOSE 1e-5\nINNER_RCLOSE 0.1\nLINEAR_ACCELERATION CG\nRELAXATION_FACTOR 0.97"
    files = packages | {
        "tdis": blocks(dimensions="NPER 1", perioddata="1 1 1"),
        "ims": blocks(nonlinear="OUTER_DVCLOSE 1e-4\nOUTER_MAXIMUM 200", linear=linear),
        "flow.nam": blocks(packages="\n".join(f"{kind}6 {kind}" for kind in packages)),
        "mfsim.nam": blocks(options="", timing="TDIS6 tdis", models="GWF6 flow.nam flow", exchanges="")
        + "BEGIN solutiongroup 1\nIMS6 ims flow\nEND solutiongroup\n",
    }
    folder.mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        (folder / name).write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("model", choices=["voronoi", "globe"])
    parser.add_argument("--cells", type=float, default=3e5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--confined", action="store_true")
    parser.add_argument("--routes", nargs="*", default=["mf6", "modflow", "solve"])
    options = parser.parse_args()
    if not (options.folder / "mfsim.nam").exists():
        size = options.cells, options.seed
        write(options.folder, globe(*size) if options.model == "globe" else voronoi(*size, options.confined))
    commands = {
        "mf6": ["mf6"],
        "modflow": [str(program("freewheel")), "modflow", "."],
        "solve": [sys.executable, "-c", "from freewheel import modflow; modflow.solve('.', hds='heads')"],
    }
    first = None
    for route in options.routes:
        started, process = (
            time.monotonic(),
            subprocess.Popen(commands[route], cwd=options.folder, stdout=subprocess.DEVNULL),
        )
        _, status, usage = os.wait4(process.pid, 0)
        wall_s, saved = time.monotonic() - started, (options.folder / "heads").read_bytes()
        heads = np.frombuffer(saved, "<f8", int(np.frombuffer(saved, "<i4", 2, 40).prod()), 52)
        first = heads if first is None else first
        print(
            f"{route:8} status {status}, {wall_s:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s of processor,",
            f"{usage.ru_maxrss / 1e6:.2f} GB, first layer within {abs(heads - first).max():.0e} of the first route's",
            flush=True,
        )


if __name__ == "__main__":
    main()
