"""A small confined valley whose heads NumPy finds by itself, and ways to ask a cluster for the same."""

import json

import numpy as np
import xarray as xr

from freewheel import layered

SIDE, WIDTH, THICKNESS = 12, 100.0, 50.0
WELL = {"row": 6, "column": 8, "layer": 0}
STRESSES = ["recharge", "well_y", "well_x", "well_layer", "well_rate"]


def valley(k=5.0, rain=1e-3, rate=-800.0):
    """One layer, held at 20 m along the west, with a well in the cell `WELL`."""
    centres = WIDTH * (np.arange(SIDE) + 0.5)
    model = xr.Dataset({"top": THICKNESS, "bottom": 0.0, "k": k}, {"layer": [1], "y": centres, "x": centres})
    model["recharge"] = rain + 0 * model.y * model.x
    model["fixed_head"] = xr.where(model.x == centres[0], 20.0, np.nan)
    return model.assign(well_layer=1, well_y=centres[6], well_x=centres[8], well_rate=("well", [rate]))


def through(days, model):
    """The same model through these times, with rain that varies."""
    model = model.assign(initial_head=25.0, specific_storage=1e-4).assign_coords(time=np.array(days, float))
    return model.assign(recharge=model.recharge * (1 + 0.5 * np.sin(model.time)))


def field(factor):
    return xr.Dataset({"multiplier": factor + 0 * valley().y * valley().x})


def write(dataset, path, seal=False, mode="w", **options):
    dataset.to_zarr(path, mode=mode, **{"write_empty_chunks": not seal} | options)
    if seal:
        layered.seal(path)
    return str(path)


def true_heads(model, factor=1.0, added=0.0):
    """The head at `WELL` at each time, or the steady one, with the conductivity times a factor and more water added there."""
    step = np.diff(np.eye(SIDE), axis=0)
    line, one = step.T @ step, np.eye(SIDE)
    flow = factor * float(model.k) * THICKNESS * (np.kron(line, one) + np.kron(one, line))
    fixed, well = model.fixed_head.broadcast_like(model.y).transpose("y", "x").values.ravel(), 6 * SIDE + 8
    is_fixed, heads, found = ~np.isnan(fixed), np.full(SIDE**2, float(model.get("initial_head", 0))), []
    durations = np.diff(model.time, prepend=0) if "time" in model.dims else [np.inf]
    for day, duration in enumerate(durations):
        held = float(model.get("specific_storage", 0)) * THICKNESS * WIDTH**2 / duration
        rain = model.recharge.isel(time=day, missing_dims="ignore").transpose("y", "x").values.ravel()
        a, b = flow + held * np.eye(SIDE**2), rain * WIDTH**2 + held * heads
        b[well] += model.well_rate.item() + added
        a[is_fixed], b[is_fixed] = np.eye(SIDE**2)[is_fixed], fixed[is_fixed]
        heads = np.linalg.solve(a, b)
        found.append(heads[well])
    return found


def true_head(model, factor=1.0, added=0.0):
    return true_heads(model, factor, added)[-1]


def head_of(cluster, job):
    return np.frombuffer(cluster.persist("POST", f"/v1/jobs/{job['id']}/values", [WELL])[1]).item()


def scenarios(cluster, model, members, *options):
    """The line that `freewheel series` gives for each member."""
    (file := cluster.home / "scenarios.json").write_text(json.dumps({"scenarios": members, "observe": [WELL]}))
    return cluster.run("series", model, file, *options).lines


def refusal(line):
    return (line.get("refusal") or line.get("error") or {}).get("message", "")
