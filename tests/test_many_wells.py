"""A long table of wells is read in slices, and each block takes its own from those."""

import numpy as np
import pytest

from freewheel import BadInput, layered
from valley import SIDE, valley, write

COUNT = 150_000


def well_field():
    """In no order, with thousands in each cell."""
    model, dice = valley().drop_vars(["well_y", "well_x", "well_rate"]), np.random.default_rng(1)
    rows, columns = dice.integers(SIDE, size=(2, COUNT))
    rates = dice.uniform(-0.02, 0.01, COUNT) * (1 + rows)
    sums = np.bincount(rows * SIDE + columns, rates).reshape(SIDE, SIDE)
    places = {"well_y": ("well", model.y.values[rows]), "well_x": ("well", model.x.values[columns])}
    as_rain = model.assign(recharge=model.recharge + sums / float(model.x[1] - model.x[0]) ** 2).drop_vars("well_layer")
    return model.assign(places | {"well_rate": ("well", rates)}), as_rain


def in_chunks(model, path):
    return write(model, path, encoding={name: {"chunks": 20_000} for name in ("well_y", "well_x", "well_rate")})


def test_each_well_acts_once_and_a_change_finds_its_own(connected, tmp_path):
    model, as_rain = well_field()
    (state,) = layered.simulate(in_chunks(model, tmp_path / "wells.zarr"), connected, name=tmp_path.name)
    np.testing.assert_allclose(state.window(), layered.solve(as_rain)["head"], atol=1e-5)
    well = int(np.flatnonzero(model.well_x > model.x[0])[-1])
    changes = [{"variable": "well_rate", "well": well, "add": -500.0}]
    night = layered.night(tmp_path.name, tmp_path / "wells.zarr", connected, changes=changes)
    fall = (state.window() - night.window()).isel(layer=0)
    assert float(fall.sel(y=model.well_y[well], x=model.well_x[well])) == float(fall.max()) > 0.1


def test_the_first_flawed_well_is_named(tmp_path):
    model, _ = well_field()
    model.well_x[[140_000, 100_000]] = [-2e4, -1e4]
    with pytest.raises(BadInput, match="x -10000.0 is outside the grid"):
        layered.solve(in_chunks(model, tmp_path / "wells.zarr"))
