"""Holds all that comes out of one random model against MODFLOW 6's own files, which FloPy reads as it does ours."""

import subprocess
import warnings
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from flopy.mf6.utils import MfGrdFile
from flopy.utils import CellBudgetFile, HeadFile

from flow_models import CELL, SYSTEMS, national, north_up, write
from freewheel import layered
from freewheel.cluster import Cluster

MARKS = {"heads": 1e-3, "flows": 1e-5, "zones": 1e-5, "residual": 1e-12}
"""Heads are in metres, and the rest are parts of all that flows into the model."""
PACKAGES = {
    "fixed heads": ("fixed_head", ["CHD"]),
    "recharge": ("recharge", ["RCH"]),
    "wells": ("well", ["WEL"]),
    "evapotranspiration": ("evapotranspiration", ["EVT"]),
    "storage": ("storage", ["STO-SS", "STO-SY"]),
    **{f"{kind.replace('_', ' ')}s": (kind, [text]) for kind, (text, *_) in SYSTEMS.items()},
}
FILES = ("model.hds", "model.cbc", "model.dis.grb")


def imbalance(flows: xr.Dataset) -> xr.DataArray:
    """The sum of each cell's flows."""
    gains = [it.sum([dim for dim in it.dims if "system" in str(dim)]) for it in flows.values() if "x" in it.dims]
    total = sum(it for it in gains if str(it.name).endswith("_flow")) - flows.flow_down
    for axis in "yx":
        total = total + flows[f"flow_{axis}"].shift({axis: 1}, fill_value=0) - flows[f"flow_{axis}"]
    is_active, falling = flows["head"].notnull(), xr.zeros_like(flows.flow_down)
    for _ in flows.layer:
        falling = flows.flow_down.where(is_active, falling).shift(layer=1, fill_value=0)
    summed: xr.DataArray = (total + falling).where(is_active, 0)
    return summed


def trial(seed: int, folder: Path, cluster: Cluster | None) -> dict[str, float]:
    """The largest differences. On a cluster the model is cut into several blocks, and the workers write Zarr."""
    (model, zones), ours, theirs = national(seed), folder / "ours", folder / "theirs"
    ours.mkdir()
    if "specific_storage" in model and " 6.2.1 " in subprocess.getoutput("mf6 --version"):
        # That version had another law for the elastic storage of a water table.
        model["specific_storage"] = model.specific_storage * ~model.convertible
    write(model, theirs)
    subprocess.run("mf6", cwd=theirs, check=True, capture_output=True)
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", module="zarr")
        steps = list(solved(model, zones, ours, cluster, seed))
    grid, their_grid = (MfGrdFile(it / FILES[2]) for it in (ours, theirs))
    for name, values in their_grid._datadict.items():
        np.testing.assert_allclose(grid._datadict[name], values, rtol=1e-12, err_msg=name)
    worst = dict.fromkeys(MARKS, 0.0)
    with CellBudgetFile(ours / FILES[1]) as our_flows, CellBudgetFile(theirs / FILES[1]) as their_flows:
        assert our_flows.get_times() == their_flows.get_times()
        for time, (flows, budgets) in zip(their_flows.get_times(), steps, strict=True):
            mine, its = read(ours, our_flows, time), read(theirs, their_flows, time)
            total = sum(it.clip(0).sum() for (text, _), it in its.items() if text not in ("HEAD", "FLOW-JA-FACE"))
            numbers = north_up(zones.broadcast_like(model.k)).transpose(*CELL).values.ravel()
            pairs = [*by_cell(north_up(flows), mine, its), *by_zone(budgets, its, numbers, their_grid)]
            pairs.append(("residual", np.linalg.norm(imbalance(flows)), flows.residual.values))
            taken = north_up(model.k).copy(data=its["WEL", ""].reshape(model.k.shape)).sum("layer")
            pairs.append(("flows", flows.flow_by_well.sel(well=model.well), taken.sel(y=model.well_y, x=model.well_x)))
            for mark, found, expected in pairs:
                error = np.abs(np.ravel(found) - np.ravel(expected)).max() / (1 if mark == "heads" else total)
                worst[mark] = float(np.maximum(worst[mark], error))
    return worst


def solved(
    model: xr.Dataset, zones: xr.DataArray, folder: Path, cluster: Cluster | None, seed: int
) -> Iterator[tuple[xr.Dataset, xr.Dataset]]:
    """Each step's flows and zone budgets."""
    files, store, out = [folder / name for name in FILES], folder / f"national-{seed}.zarr", folder / "flows.zarr"
    if not cluster:
        result = layered.solve(model, flows=True, zones=zones, files=files, progress=False)
        for step in (result.isel(time=at, missing_dims="ignore") for at in range(model.sizes.get("time", 1))):
            names = {it: str(it).removeprefix("zone_") for it in step if str(it).startswith(("zone_", "border_"))}
            yield step, step[list(names)].rename(names)
        return
    model.to_zarr(store, write_empty_chunks=True)
    layered.seal(store)
    if "time" not in model.dims:
        cluster._run("load", store, blocks=2 + seed % 7)
    for at, state in enumerate(layered.simulate(store, cluster, out=out, flows=True, files=files, progress=False)):
        step = xr.open_zarr(out, chunks=None).isel(time=at, missing_dims="ignore").load()
        yield step.assign(residual=state.certificate.absolute_residual), state.zone_budget(zones)


def read(folder: Path, budget: Any, time: float) -> dict[tuple[str, str], Any]:
    """Each record by its text and its system, with a value for each node or for each connection."""
    with HeadFile(folder / FILES[0]) as heads:
        found = {("HEAD", ""): heads.get_data(totim=time).ravel()}
    for at, header in enumerate(budget.recordarray):
        if header["totim"] == time:
            text, package, record = *(header[it].decode().strip() for it in ("text", "paknam2")), budget.get_record(at)
            if record.dtype.names:
                record = np.bincount(record["node"] - 1, record["q"], found["HEAD", ""].size)
            found[text.removesuffix("A"), package.lower() if text in ("RIV", "DRN", "GHB") else ""] = record.ravel()
    # MODFLOW 6 also lets water pass from one fixed head to another, which never enters the aquifer.
    grid, is_fixed = MfGrdFile(folder / FILES[2]), np.zeros(found["HEAD", ""].size, bool)
    is_fixed[budget.get_data(text="CHD", totim=time)[0]["node"] - 1] = True
    cells = np.repeat(np.arange(is_fixed.size), np.diff(grid.ia))
    idle = found["FLOW-JA-FACE", ""] * (is_fixed[cells] & is_fixed[grid.ja] & (cells != grid.ja))
    found["FLOW-JA-FACE", ""] = found["FLOW-JA-FACE", ""] - idle
    found["CHD", ""] += np.bincount(cells, idle, is_fixed.size)
    return found


def by_cell(flows: xr.Dataset, ours: dict[Any, Any], theirs: dict[Any, Any]) -> Iterator[tuple[str, Any, Any]]:
    """Our files and our dataset, each beside what it should be. The dataset's faces are vouched for by its residual."""
    assert ours.keys() >= theirs.keys(), (list(ours), list(theirs))
    yield from (("heads" if key[0] == "HEAD" else "flows", it, theirs.get(key, 0)) for key, it in ours.items())
    yield "heads", flows["head"].fillna(1e30), theirs["HEAD", ""]
    for kind, texts in PACKAGES.values():
        expected: dict[str, Any] = defaultdict(float)
        for (text, system), values in theirs.items():
            if text in texts:
                expected[system] += values
        for system, values in expected.items():
            yield "flows", flows[f"{kind}_flow"].sel({f"{kind}_system": system} if system else {}), values


def by_zone(budgets: xr.Dataset, theirs: dict[Any, Any], zones: Any, grid: Any) -> Iterator[tuple[str, Any, Any]]:
    """Our zone budgets, beside the sums that ZONEBUDGET makes of MODFLOW's flows."""
    assert list(budgets.zone) == list(np.unique(zones[grid.idomain > 0]))
    near, far, faces = np.repeat(zones, np.diff(grid.ia)), zones[grid.ja], theirs["FLOW-JA-FACE", ""]
    for zone in budgets.zone.values:
        ours, into = budgets.sel(zone=zone), budgets.border_flow.where(budgets.to_zone == zone)
        for other in set(budgets.zone.values) - {zone}:
            yield "zones", into[budgets.from_zone == other].sum(), faces[(near == zone) & (far == other)].clip(0).sum()
        for way, sign in {"inflow": 1, "outflow": -1}.items():
            crossing = (sign * faces[(near == zone) & (far != zone)]).clip(0).sum()
            yield "zones", ours[way].sel(boundary="other zones"), crossing
            for boundary, (kind, texts) in PACKAGES.items():
                parts = {key: (sign * it[zones == zone]).clip(0).sum() for key, it in theirs.items() if key[0] in texts}
                yield from [("zones", ours[way].sel(boundary=boundary), sum(parts.values()))] if parts else []
                for (_, system), part in parts.items() if kind in SYSTEMS else ():
                    yield "zones", ours[f"{kind}_{way}"].sel({f"{kind}_system": system}), part
