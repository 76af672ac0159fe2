"""A steady model, or a confined one's time steps, as the input of MODFLOW 6. The files are binary, and written here since FloPy takes minutes."""

import struct
from dataclasses import replace
from pathlib import Path

import numpy as np

from . import balance
from .fields import Array
from .model import RealGround
from .recipes import Variables
from .steps import Steps

HEADER = struct.Struct("<2i2d16s3i")
"""Of each layer of a binary array."""
DAMPING = [
    *(f"UNDER_RELAXATION{it}" for it in (" DBD", "_THETA 0.5", "_KAPPA 0.05", "_GAMMA 0.3")),
    *(f"BACKTRACKING_{it}" for it in ("NUMBER 10", "TOLERANCE 1.1", "REDUCTION_FACTOR 0.2", "RESIDUAL_LIMIT 100")),
]
"""For a water table: the best of a dozen settings. With less it diverges."""


def write(
    model: RealGround, folder: Path, closure: float, steps: Steps | None = None, initial_heads: Array | None = None
) -> None:
    """Each step is a stress period, and only a new month has lists. The heads of the last two steps are saved.

    Without initial heads it starts from the land's surface.
    """
    (height, width, layers), days = model.shape, steps.days if steps else [1]
    variables = (replace(model, month=1) if steps else model).variables(model.whole)
    packages: list[str] = []

    def file(kind: str, name: str = "", /, **blocks: list[str]) -> None:
        text = (f"BEGIN {key}\n" + "\n".join(lines) + f"\nEND {key.split()[0]}\n" for key, lines in blocks.items())
        (folder / f"{name or 'm'}.{kind}").write_text("".join(text))

    def package(kind: str, name: str = "", /, **blocks: list[str]) -> None:
        file(kind, name, **blocks)
        packages.append(f"{kind}6 {name or 'm'}.{kind}")

    def array(name: str, values: Array, dtype: str = "f8") -> str:
        lines = [name if name == "top" else f"{name} LAYERED"]
        for n, layer in enumerate([values] if name == "top" else np.broadcast_to(values, (layers, height, width))):
            header = HEADER.pack(1, 1, 1, 1, name.encode().rjust(16), width, height, 1)
            (folder / f"{name}{n}.bin").write_bytes(header + layer.astype(dtype).tobytes())
            lines.append(f"OPEN/CLOSE {name}{n}.bin (BINARY)")
        return "\n".join(lines)

    shape, sides = [f"NLAY {layers}", f"NROW {height}", f"NCOL {width}"], (model.sheet.dx, model.sheet.dy)
    grid = [f"{name}\nCONSTANT {float(side)!r}" for name, side in zip(("delr", "delc"), sides)]
    grid += [array("top", variables["top"]), array("botm", variables["bottom"])]
    package("dis", options=["NOGRB"], dimensions=shape, griddata=[*grid, array("idomain", variables["active"], "i4")])
    flow = [array("k", variables["k"]), array("k33", variables["k_vertical"])]
    package("npf", griddata=[f"icelltype\nCONSTANT {int(not model.confined)}", *flow])
    start = variables["top"] if initial_heads is None else np.moveaxis(initial_heads.reshape(model.shape), -1, 0)
    package("ic", griddata=[array("strt", np.nan_to_num(start))])
    if steps:
        storage = ["iconvert\nCONSTANT 0", array("ss", balance.specific_storage(model, variables))]
        package("sto", griddata=storage, **{"period 1": ["TRANSIENT"]})
    package("oc", options=["HEAD FILEOUT m.hds"], **{f"period {max(len(days) - 1, 1)}": ["SAVE HEAD ALL"]})

    periods: dict[tuple[str, str], dict[str, list[str]]] = {}
    longest: dict[tuple[str, str], int] = {}
    months = steps.months if steps else [1]
    for step in np.flatnonzero(np.diff(months, prepend=0)):
        stresses = replace(model, month=int(months[step])).variables(model.whole) if step else variables
        for key, rows in lists(stresses, model.recipe.pumped_layer).items():
            if len(rows) and (step == 0 or key[0] in ("rch", "wel", "riv", "evt")):
                rows.tofile(folder / (name := f"{key[1]}-{step}.bin"))
                periods.setdefault(key, {})[f"period {step + 1}"] = [f"OPEN/CLOSE {name} (BINARY)"]
                longest[key] = max(longest.get(key, 0), len(rows))
    for (kind, name), blocks in periods.items():
        dimensions = [f"MAXBOUND {longest[kind, name]}", *["NSEG 1"] * (kind == "evt")]
        failing = [f"AUTO_FLOW_REDUCE {balance.FAILING}"] * (kind == "wel" and not model.confined)
        package(kind, name, options=failing, dimensions=dimensions, **blocks)

    file("nam", options=["NEWTON UNDER_RELAXATION"] * (not model.confined), packages=packages)
    file("tdis", dimensions=[f"NPER {len(days)}"], perioddata=[f"{it} 1 1" for it in days])
    # A steady solve has many drains to turn off, and gains little by solving well before it has.
    linear = [f"INNER_MAXIMUM {100 if steps else 20}", f"INNER_DVCLOSE {closure}", f"INNER_RCLOSE {100 * closure}"]
    method, relaxation = ("CG", 0.97) if model.confined else ("BICGSTAB", 0)
    file(
        "ims",
        options=["COMPLEXITY SIMPLE", *["PRINT_OPTION SUMMARY"] * (not steps)],
        nonlinear=[f"OUTER_DVCLOSE {closure}", "OUTER_MAXIMUM 500", *DAMPING * (not model.confined)],
        linear=[*linear, f"LINEAR_ACCELERATION {method}", f"RELAXATION_FACTOR {relaxation}"],
    )
    solution = {"exchanges": [], "solutiongroup 1": ["IMS6 m.ims m"]}
    file("nam", "mfsim", options=["NOCHECK"], timing=["TDIS6 m.tdis"], models=["GWF6 m.nam m"], **solution)


def lists(variables: Variables, pumped_layer: int) -> dict[tuple[str, str], Array]:
    """By the kind and the name of each package."""
    is_active = variables["active"] > 0
    is_highest = is_active & (is_active.cumsum(axis=0) == 1)
    is_pumped = (np.arange(len(is_active)) == pumped_layer)[:, None, None] & (variables["well_rate"] != 0)

    def rows(where: Array, *columns: Array | float) -> Array:
        values = [np.broadcast_to(column, is_active.shape) for column in columns]
        cells = np.nonzero(where & np.isfinite(values[0]))
        found = np.empty(len(cells[0]), [("cell", "i4", (3,)), ("values", "f8", (len(values),))])
        found["cell"], found["values"] = np.transpose(cells) + 1, np.transpose([it[cells] for it in values])
        return found

    def of(where: Array, *names: str) -> Array:
        return rows(where, *(variables.get(name, np.nan) for name in names))

    drains = enumerate(zip(variables["drain_elevation"], variables["drain_conductance"]))
    return {("drn", f"drn{n}"): rows(is_active, *system) for n, system in drains} | {
        (kind, kind): found
        for kind, found in {
            "chd": of(is_active, "fixed_head"),
            "ghb": of(is_active, "general_head", "general_head_conductance"),
            "riv": of(is_active, "river_stage", "river_conductance", "river_bottom"),
            "rch": of(is_highest & (variables["recharge"] != 0), "recharge"),
            "evt": of(is_highest, *(f"evapotranspiration_{it}" for it in ("surface", "rate", "depth"))),
            "wel": of(is_active & is_pumped, "well_rate"),
        }.items()
    }


def saved_heads(model: RealGround, folder: Path) -> Array:
    """By [step, row, column, layer]."""
    height, width, layers = model.shape
    records = np.fromfile(folder / "m.hds", [("header", f"V{HEADER.size}"), ("heads", "f8", (height, width))])
    return np.moveaxis(records["heads"].reshape(-1, layers, height, width), 1, -1)
