"""Which packages, blocks and options are supported. Whatever is not listed here is refused by name."""

from collections.abc import Iterator

from . import arrays
from .text import Block, Folder

_GRID = "length_units xorigin yorigin angrot crs"
_LIST = "boundnames auxiliary aux"
_POLYGONS = {"vertices": None, "cell2d": None}
GRAMMAR: dict[str, dict[str, str | None]] = {
    "sim": {"options": "", "timing": "tdis6", "models": "gwf6", "exchanges": "", "solutiongroup": "mxiter ims6"},
    "nam": {"options": "newton", "packages": None},
    "tdis": {"options": "time_units start_date_time", "dimensions": "nper", "perioddata": None},
    "dis": {"options": _GRID, "dimensions": "nlay nrow ncol", "griddata": "delr delc top botm idomain"},
    "disv": {"options": _GRID, "dimensions": "nlay ncpl nvert", "griddata": "top botm idomain", **_POLYGONS},
    "disu": {
        "options": f"{_GRID} vertical_offset_tolerance",
        "dimensions": "nodes nja nvert",
        "griddata": "top bot area idomain",
        "connectiondata": "iac ja ihc cl12 hwva angldegx",
        **_POLYGONS,
    },
    "ic": {"options": "", "griddata": "strt"},
    "npf": {"options": "k22overk k33overk perched rewet", "griddata": "icelltype k k22 k33 wetdry"},
    "sto": {"options": "storagecoefficient", "griddata": "iconvert ss sy", "period": "steady-state transient"},
    "hfb": {"options": "", "dimensions": "maxhfb", "period": None},
    "rch": {"options": f"{_LIST} fixed_cell", "dimensions": "maxbound", "period": None},
    "evt": {"options": f"{_LIST} fixed_cell", "dimensions": "maxbound nseg", "period": None},
    **dict.fromkeys(["rcha", "evta"], {"options": f"{_LIST} readasarrays fixed_cell", "period": None}),
    **dict.fromkeys(["chd", "wel", "riv", "drn", "ghb"], {"options": _LIST, "dimensions": "maxbound", "period": None}),
}
"""Each kind of file's blocks in their order, with the words that may begin their lines. The rest have readers of their own."""
GRIDS = ("dis", "disv", "disu")
BOUNDARIES = ("chd", "wel", "riv", "drn", "ghb", "rch", "evt")
"""A model may have several of each of these, and only one of any other."""
PACKAGES = (*GRIDS, "ic", "npf", "sto", "hfb", *BOUNDARIES)
CHANGE_NO_HEAD = set(
    "list print_input print_flows save_flows save_specific_discharge save_saturation nogrb grb6 obs6 "
    "export_array_ascii export_array_netcdf ncf6 netcdf_mesh2d netcdf_structured "
    "nocheck continue memory_print_option profile_option maxerrors hpc6 "
    "mover auto_flow_reduce_csv flow_reduction_length".split()
)
"""Options for MODFLOW's own files, of which we write none, and for how it runs. Those of the last line act only with
the package MVR or with AUTO_FLOW_REDUCE, which are refused."""
ARRAY_BLOCKS = ("griddata", "connectiondata")
REPEATED_BLOCKS = ("period", "solutiongroup", "continuous")
SET_ASIDE = {"oc": ("options", "period"), "obs": ("options", "continuous"), "ims": ("options", "nonlinear", "linear")}
"""The blocks of the files that concern only MODFLOW's own output and solver."""


def read_blocks(kind: str, filename: str, folder: Folder) -> list[Block]:
    *_, last = known = SET_ASIDE.get(kind) or tuple(GRAMMAR[kind])
    return folder.blocks(filename, known, None if last in REPEATED_BLOCKS else last)


def check_order(kind: str, blocks: list[Block]) -> None:
    """MODFLOW passes over some blocks that are out of place, and stops at others."""
    order, passed = list(GRAMMAR[kind]), 0
    for block in blocks:
        if block.name not in order[passed:]:
            allowed = ", ".join(order).upper()
            raise block.begin.refusal(f"this file may have the blocks {allowed}, in that order, and not this one here")
        passed = order.index(block.name) + (block.name not in REPEATED_BLOCKS)


def refusals(kind: str, filename: str, blocks: list[Block]) -> Iterator[str]:
    """Names all that a file has and we do not support."""
    place = f"in {kind.upper()} ({filename})"
    for block in blocks:
        if is_elsewhere(kind, block):
            yield f"OPEN/CLOSE for the {block.name.upper()} block {place}"
        elif (known := GRAMMAR[kind][block.name]) is not None:
            allowed = {*known.split(), *(CHANGE_NO_HEAD if block.name == "options" else ())}
            yield from (f"{word.upper()} {place}" for word in keywords(block) if word not in allowed)


def is_elsewhere(kind: str, block: Block) -> bool:
    """Whether a block that is not a list is given by OPEN/CLOSE."""
    has_arrays = block.name in ARRAY_BLOCKS or block.name == "period" and kind in ("rcha", "evta")
    is_list = not has_arrays and block.name != "packages" and GRAMMAR[kind].get(block.name) is None
    return not is_list and any(line.keyword == "open/close" for line in block.stretches[: 1 if has_arrays else None])


def keywords(block: Block) -> list[str]:
    return [it.keyword for it in block.stretches if block.name not in ARRAY_BLOCKS or arrays.names_an_array(it)]
