"""A layered model's budgets and flows as xarray datasets, and its zones as the command takes them."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from . import datasets
from .errors import BadInput
from .extras import needing

with needing("xarray"):
    import xarray as xr

Zones: TypeAlias = xr.DataArray | ArrayLike | str | os.PathLike[str]
"""Whole numbers along `y` and `x`, or along `layer` too; or the path of a `.npy` file or a Zarr store of them."""
Paths: TypeAlias = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]

WAYS = ("inflow", "outflow")
SYSTEMS = {"rivers": "river", "drains": "drain", "general heads": "general_head"}
NOTHING = dict.fromkeys(WAYS, 0.0)


def budget(lines: dict[str, Any]) -> xr.Dataset:
    return budgets([lines], "zone").squeeze("zone")


def zone_budget(zones: list[dict[str, Any]]) -> xr.Dataset:
    def lines(zone: dict[str, Any]) -> dict[str, Any]:
        others = {way: sum(flow[way] for flow in zone["zones"].values()) for way in WAYS}
        return {**zone["boundaries"], "other zones": others}

    borders = [(it["zone"], int(other), flow["outflow"]) for it in zones for other, flow in it["zones"].items()]
    ends = {
        name: ("border", np.array([it[at] for it in borders], int)) for at, name in enumerate(("from_zone", "to_zone"))
    }
    found = budgets(list(map(lines, zones)), "zone").assign(
        border_flow=("border", np.array([it[2] for it in borders], float))
    )
    return found.assign_coords({"zone": [it["zone"] for it in zones], **ends})


def zone_budgets(steps: list[list[dict[str, Any]]]) -> list[xr.Dataset]:
    """Those of each step, all with the same borders, under names that differ from the whole model's."""
    borders: dict[int, set[str]] = {}
    for zone in (zone for step in steps for zone in step):
        borders.setdefault(zone["zone"], set()).update(zone["zones"])

    def padded(zone: dict[str, Any]) -> dict[str, Any]:
        return zone | {"zones": {it: zone["zones"].get(it, NOTHING) for it in sorted(borders[zone["zone"]], key=int)}}

    found = [zone_budget(list(map(padded, step))) for step in steps]
    return [it.rename({name: f"zone_{name}" for name in it if name != "border_flow"}) for it in found]


def budgets(each: list[dict[str, Any]], along: str) -> xr.Dataset:
    kinds = sorted(dict.fromkeys(kind for lines in each for kind in lines), key=lambda kind: kind == "other zones")
    found = xr.Dataset(coords={"boundary": np.array(kinds, dtype=object)})
    for way in WAYS:
        found[way] = (
            (along, "boundary"),
            np.array([[it.get(kind, NOTHING)[way] for kind in kinds] for it in each], float),
        )
    for kind, name in SYSTEMS.items():
        of_each = [lines.get(kind, {}).get("systems") for lines in each]
        if named := next(filter(None, of_each), None):
            found.coords[f"{name}_system"] = _labels([system["name"] for system in named])
            for way in WAYS:
                flows = [[system[way] for system in systems or [NOTHING] * len(named)] for systems in of_each]
                found[f"{name}_{way}"] = (along, f"{name}_system"), flows
    return found


def _labels(names: list[str]) -> Any:
    """Systems may have had numbers for names."""
    are_numbers = all(name.removeprefix("-").isdecimal() and str(int(name)) == name for name in names)
    return np.array(list(map(int, names))) if are_numbers else np.array(names, dtype=object)


def zones_file(zones: Zones | None, scratch: Path) -> str | None:
    if zones is None or isinstance(zones, str | os.PathLike):
        return None if zones is None else os.fspath(zones)
    if isinstance(zones, xr.DataArray):
        (folder := scratch / "zones").mkdir()
        # A single value with attributes may hold the map projection, which must be the model's.
        labels = [name for name, it in zones.coords.items() if name not in zones.dims and (it.dims or not it.attrs)]
        cut = [name for name in datasets.GRID if name in zones.coords and name not in zones.dims]
        return datasets._saved(zones.drop_vars({*labels, *cut}).to_dataset(name="zone"), folder)
    try:
        np.save(path := scratch / "zones.npy", np.ma.filled(np.ma.asarray(zones, dtype=float), np.nan))
    except (TypeError, ValueError):
        raise BadInput("zones must be an array of whole numbers") from None
    return str(path)


def paths(given: Paths | None) -> list[str]:
    return [os.fspath(it) for it in ([given] if isinstance(given, str | os.PathLike) else given or ())]


def chosen(flows: bool, variables: str | Sequence[str] | None) -> dict[str, Any]:
    """The command's flags for what is to be written."""
    return {"flows": flows, "variables": [variables] if isinstance(variables, str) else list(variables or ())}
