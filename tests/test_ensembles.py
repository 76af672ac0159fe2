"""Members with other properties and boundaries, and what they observe. Each is held to a store that was changed in the same way."""

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, layered
from polder import polder
from test_replaced_stresses import assert_alike, stored
from valley import write


def solved(connected, name, **options):
    job = connected.watch(connected.submit(name, **options))
    return layered.State(None, job.certified(), job, connected)


def test_changes_give_the_heads_of_a_store_that_has_them(connected, tmp_path):
    model = polder(5, rows=40, columns=44).drop_vars("k_vertical")
    (first,) = stored(connected, tmp_path, model)
    draw = np.exp(np.sin(model.x / 900) * np.cos(model.y / 700))
    lakes = model.general_head.shift(x=1)
    changes = [
        {"variable": "k_vertical", "layer": (1, 3), "scale": 0.01},
        {"variable": "k", "scale": write(draw.to_dataset(name="multiplier"), tmp_path / "draw.zarr")},
        {"variable": "k_y", "row": (5, 30), "set": 3},
        {"variable": "river_conductance", "system": "IJssel é", "layer": 0, "scale": 4},
        {"variable": "drain_elevation", "column": (20, 44), "set": 3.5},
        {"variable": "general_head", "set": write(lakes.to_dataset(), tmp_path / "lakes.zarr")},
        {"variable": "bottom", "layer": 2, "add": -15},
        {"variable": "recharge", "row": 7, "scale": 3},
        {"variable": "well_rate", "well": "north", "set": -2500},
    ]
    rows, columns = (xr.DataArray(np.arange(model.sizes[it]), dims=it) for it in "yx")
    changed = model.assign(
        k=model.k * draw,
        k_vertical=model.k * draw * xr.where(model.layer > 1, 0.01, 1),
        k_y=model.k_y.where((rows < 5) | (rows >= 30), 3),
        river_conductance=model.river_conductance
        * xr.where((model.river_system == "IJssel é") & (model.layer == 1), 4, 1),
        drain_elevation=model.drain_elevation.where((columns < 20) | model.drain_elevation.isnull(), 3.5),
        general_head=lakes,
        bottom=model.bottom - 15 * (model.layer == 3),
        recharge=model.recharge * xr.where(rows == 7, 3, 1),
        well_rate=model.well_rate.where(model.well != "north", -2500),
    )
    (loaded,) = stored(connected, tmp_path, changed, "changed")
    member = solved(connected, f"{tmp_path.name}-first", changes=changes, x0=first.job)
    assert_alike(connected, member, loaded)
    assert member.job.json["model"] == first.job.json["model"]
    assert [it["variable"] for it in member.job.json["changes"]["changes"]] == [it["variable"] for it in changes]


def test_changes_that_do_not_fit_are_refused_by_name(connected, tmp_path):
    stored(connected, tmp_path, model := polder(6))
    holed = write(xr.Dataset({"multiplier": xr.ones_like(model.top).where(model.top > 10)}), tmp_path / "holed.zarr")
    for change, why in [
        ({"variable": "kk", "scale": 2}, '"kk" cannot be changed; choose one of top, bottom, k,'),
        ({"variable": "barrier_x", "set": 2}, "the model has no barrier_x"),
        ({"variable": "k", "scale": 2, "add": 1}, "exactly one of"),
        ({"variable": "k", "scale": 0}, "must have a positive conductivity"),
        ({"variable": "k", "scale": [2]}, "take a number, or the path"),
        ({"variable": "k", "step": 0, "scale": 2}, "takes no `step`"),
        ({"variable": "k", "system": "main", "scale": 2}, "takes no `system`"),
        ({"variable": "k", "set": holed}, "needs a variable k"),
        ({"variable": "recharge", "layer": 0, "scale": 2}, "takes no `layer`"),
        ({"variable": "recharge", "row": 14, "scale": 2}, "there is no row 14"),
        ({"variable": "recharge", "scale": holed}, "recharge"),
        ({"variable": "river_stage", "scale": holed}, "wrong values for its rivers"),
        ({"variable": "river_stage", "system": "Rhine", "add": 1}, 'no river_system "Rhine"'),
        ({"variable": "well_rate", "well": "east", "scale": 2}, 'no well "east"'),
    ]:
        with pytest.raises(BadInput, match=why):
            connected.submit(f"{tmp_path.name}-first", changes=[change])
