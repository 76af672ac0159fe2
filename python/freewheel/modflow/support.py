"""Which packages and options are supported. Whatever is not listed here is refused by name."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ..errors import BadInput
from . import text

_GRID = "length_units xorigin yorigin angrot crs idomain top"
_LIST = "maxbound stress_period_data boundnames auxiliary"
UNDERSTOOD = {
    "nam": "tdis6 models mxiter solutiongroup packages newtonoptions",
    "tdis": "time_units start_date_time nper perioddata",
    "dis": f"{_GRID} nlay nrow ncol delr delc botm",
    "disv": f"{_GRID} nlay ncpl nvert botm vertices cell2d",
    "disu": f"{_GRID} nodes nja nvert bot area iac ja ihc cl12 hwva angldegx vertices cell2d vertical_offset_tolerance",
    "ic": "strt",
    "npf": "icelltype k k22 k33 k22overk k33overk perched",
    "sto": "iconvert ss sy storagecoefficient steady-state transient",
    "hfb": "maxhfb stress_period_data",
    "rch": f"{_LIST} fixed_cell",
    "rcha": "readasarrays fixed_cell irch recharge auxiliary aux",
    "evt": f"{_LIST} fixed_cell nseg",
    "evta": "readasarrays fixed_cell ievt surface rate depth auxiliary aux",
    **dict.fromkeys(["chd", "wel", "riv", "drn", "ghb"], _LIST),
}
REPLACED = ("ims", "oc")
"""MODFLOW's own solver and its choice of output. The arguments of `solve` take their place."""
LISTING_ONLY = set(
    "list print_input print_flows save_flows save_specific_discharge save_saturation nogrb "
    "nocheck memory_print_option maxerrors".split()
)
"""These change only MODFLOW's listing, budget and grid files, of which we write none."""
_ARRAY_FORMS = {"constant", "internal", "open/close"}


def check(simulation: Any) -> list[str]:
    """Refuses all that is not supported at once, and returns the names of what is set aside."""
    kinds = [str(kind).upper() for kind, *_ in simulation.name_file.models.get_data()]
    if kinds != ["GWF6"]:
        raise BadInput(f"only a simulation of one GWF6 model is supported, and this has {', '.join(kinds) or 'none'}")
    model = simulation.get_model()
    listed = (str(kind).lower().removesuffix("6") for kind, *_ in model.name_file.packages.get_data())
    refused = [f"the package {kind.upper()}" for kind in listed if kind not in (*UNDERSTOOD, *REPLACED)]
    set_aside = []
    for package in simulation.name_file, *simulation.sim_package_list, model.name_file, *model.packagelist:
        kind = package.package_type
        if kind in REPLACED:
            set_aside.append(kind.upper())
        elif kind not in UNDERSTOOD:
            refused.append(f"the package {kind.upper()}")
        else:
            refused.extend(text.misread(package))
            for option in _given(package):
                if option in LISTING_ONLY:
                    set_aside.append(option.upper())
                elif option not in UNDERSTOOD[kind].split():
                    refused.append(f"{_keyword(package, option)} in {kind.upper()} ({package.filename})")
    if refused:
        raise BadInput(f"not supported: {'; '.join(dict.fromkeys(refused))}")
    if missing := [kind.upper() for kind in ("dis", "npf", "ic") if model.get_package(kind) is None]:
        raise BadInput(f"the model has no {' and no '.join(missing)} package")
    return sorted(set(set_aside))


def _given(package: Any) -> Iterator[str]:
    for block in package.blocks.values():
        yield from (name for name, data in block.datasets.items() if data.has_data() and _is_on(data))
    # FloPy drops what it does not know without a word, so we look at the file ourselves.
    for _, block, (word, *_) in text.lines(Path(package.get_file_path())):
        if block in ("options", "griddata") and block in package.blocks:
            if word not in {words[0] for words in package.blocks[block].datasets_keyword} | _ARRAY_FORMS:
                yield word


def _is_on(data: Any) -> bool:
    return data.structure.type.name != "keyword" or data.structure.repeating or data.get_data() is not False


def _keyword(package: Any, option: str) -> str:
    """The word in the file, such as XT3D, where FloPy has a name of its own for it."""
    for block in package.blocks.values():
        for words, structure in block.datasets_keyword.items():
            if structure.name == option:
                return str(words[0]).upper()
    return option.upper()
