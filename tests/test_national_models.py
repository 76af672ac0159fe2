"""Systems of boundaries, anisotropy, screens, dates and degrees, judged by MODFLOW 6 and by formulas."""

import re

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from freewheel import BadInput, NotCertified, layered
from polder import modflows_heads, polder, shares
from support import freewheel
from valley import through, valley, write

pytestmark = pytest.mark.filterwarnings("ignore:The data type", "ignore:numpy.ndarray size", "ignore:1 cells have")
WELLS = ["well_y", "well_x", "well_rate", "well_screen_top", "well_screen_bottom"]


def heads(model, **options):
    return layered.solve(model, rtol=1e-10, **options)["head"].values


def near(expected):
    return pytest.approx(expected, abs=1e-6, nan_ok=True)


@pytest.mark.parametrize("dated", [False, True])
@pytest.mark.parametrize("degrees", [False, True])
def test_a_model_with_everything_has_modflows_heads(libmf6, connected, tmp_path, dated, degrees):
    model = polder(seed=dated + 2 * degrees, dated=dated, degrees=degrees)
    expected = modflows_heads(model, tmp_path)
    assert heads(model) == near(expected)
    states = layered.simulate(write(model, tmp_path / "m.zarr", seal=True), connected, name=tmp_path.name, rtol=1e-10)
    assert np.squeeze([state.window() for state in states]) == near(expected)


@pytest.mark.parametrize(
    "form", ["zarr 2", "zarr 2, bytes", "bytes", "objects", "NETCDF4", "NETCDF3_64BIT", "lat and lon"]
)
def test_names_dates_and_degrees_are_read_as_each_writer_saves_them(tmp_path, form):
    model, path = polder(dated=True, degrees=True), tmp_path / ("m.nc" if "CDF" in form else "m.zarr")

    def save(it):
        if form == "lat and lon":
            it = it.assign_coords(y=it.y.values, x=it.x.values).rename(y="lat", x="lon")
        it = it.assign_coords(well=it.well.values.astype("S" if "bytes" in form else "O" if form == "objects" else "U"))
        version = 2 if "zarr 2" in form else 3
        it.to_netcdf(path, format=form) if "CDF" in form else write(it, path, seal=True, zarr_format=version)
        return path

    assert heads(save(model)) == near(heads(model))
    with pytest.raises(BadInput, match=r'the well "deep 7" at .* is outside the grid'):
        heads(save(model.assign(well_x=model.well_x.where(model.well != "deep 7", 0))))


def test_water_crosses_the_parallels_of_a_sphere_as_mercator_says():
    model = xr.Dataset({"top": 1.0, "bottom": 0.0, "k": 1.0}, {"layer": [1], "y": np.linspace(0, 80, 161), "x": [0, 5]})
    model["fixed_head"] = model.y.where(model.y % 80 == 0)
    model["crs"] = (), 0, {"grid_mapping_name": "latitude_longitude", "earth_radius": 6e6}
    stretched = np.arcsinh(np.tan(np.radians(model.y.values)))
    assert heads(model)[0, :, 0] == pytest.approx(80 * stretched / stretched[-1], abs=0.01)
    area = 6e6**2 * np.radians(10) * np.diff(np.sin(np.radians([0.25, 79.75]))).item()
    for unit, size in [("m/d", 1.0), ("ft/d", 0.3048)]:
        result = layered.solve(model.assign(recharge=((), 1e-12, {"units": unit})))
        assert result.inflow.sel(boundary="recharge") == pytest.approx(1e-12 * area / size**2, rel=1e-5)


def dated(dates, unit="m/d", **more):
    model = through(np.arange(len(dates)) + 1, valley()).assign(recharge=1e-3, **more).assign_coords(time=dates)
    model.k.attrs["units"] = unit
    return model


def bounded(edges):
    model = dated(edges[:-1] + pd.Timedelta("1h"), time_bounds=(("time", "nv"), np.c_[edges[:-1], edges[1:]]))
    model.time.attrs["bounds"] = "time_bounds"
    return model


UNEVEN = pd.to_datetime(["2020-01-02", "2020-01-03", "2020-01-07"])
CALENDARS = {
    "starts of months": (dated(pd.date_range("2021-07-01", periods=3, freq="MS")), [30, 61, 92]),
    "hours, and k in days": (dated(pd.date_range("2020-01-01", periods=2, freq="6h")), [0.25, 0.5]),
    "days, and k in hours": (dated(pd.date_range("2020-01-01", periods=2), "m h-1"), [24, 48]),
    "no leap years": (dated(xr.date_range("2020-03-01", periods=2, freq="MS", calendar="noleap")), [28, 59]),
    "a start": (dated(UNEVEN, start_time=np.datetime64("2019-12-31T12")), [1.5, 2.5, 6.5]),
    "a zone, and text": (dated(UNEVEN.tz_localize("+06:00"), start_time="2019-12-31"), [1.75, 2.75, 6.75]),
    "bounds": (bounded(UNEVEN), [1, 5]),
}


@pytest.mark.parametrize("case", CALENDARS)
def test_dates_are_the_times_since_the_start_in_the_unit_of_k(case, tmp_path):
    model, times = CALENDARS[case]
    expected = heads(through(times, valley()).assign(recharge=1e-3))
    result = layered.solve(model, rtol=1e-10)
    assert result["head"].values == near(expected)
    assert (result.time == model.time).all()
    if "zone" not in case:
        model.time.encoding["units"] = "hours since 1900-01-01"
        assert heads(write(model, tmp_path / "m.zarr", seal=True)) == near(expected)


@pytest.mark.parametrize("seal", [False, True])
def test_a_nights_screens_are_shared_by_the_aquifer_that_was_loaded(connected, tmp_path, seal):
    model, name = polder(), tmp_path.name
    layered.simulate(write(model, tmp_path / "m.zarr", seal=seal), connected, name=name)
    tonight = model.assign(well_screen_top=-15.0, well_x=model.well_x + 500)
    stresses = write(tonight[["recharge", *WELLS]], tmp_path / "night.zarr")
    assert layered.night(name, stresses, connected, rtol=1e-10).window().values == near(heads(tonight))
    write(model.assign(k=model.k * model.layer), tmp_path / "m.zarr", seal=seal)
    with pytest.raises(BadInput, match=r"the k of .* has changed"):
        layered.night(name, stresses, connected)


@pytest.mark.filterwarnings("ignore:nothing holds the level")
@pytest.mark.parametrize("transient", [[1, 0, 1], [0, 1, 1]])
def test_a_steady_step_treats_islands_as_a_steady_model_does(connected, transient):
    steady = valley().assign(initial_head=25.0, specific_storage=1e-2)
    is_lone = (steady.x == 1150) & (steady.y == 50)
    steady["active"] = (steady.x != 1050) & ((steady.x != 1150) | (steady.y != 150))
    steady["recharge"] = steady.recharge.where(steady.x < 1000, 0)
    model = steady.assign(time=[1.0, 2, 3], transient=("time", transient))
    step, expected = transient.index(0), heads(steady)
    model["well_rate"] = model.well_rate * (1 + model.transient)
    start = steady.assign(time=[1.0], initial_head=(("layer", "y", "x"), expected), well_rate=2 * steady.well_rate)
    for cluster in None, connected:
        assert heads(model, cluster=cluster)[step : step + 2] == near(np.array([expected, heads(start)[0]]))
    with pytest.raises(BadInput, match="joined to nothing"):
        heads(model.assign(recharge=model.recharge.where(~is_lone, 1e-3)))


def test_an_observation_is_the_mean_over_its_screen(connected, tmp_path):
    model = polder(dated=True)
    result = layered.solve(model, cluster=connected)
    means = [result["head"].values[:, :, row, column] @ parts for row, column, parts in shares(model, "observation")]
    assert result.observation_head.sel(observation=["B1", "B2"]).values.T == near(np.array(means))
    last = layered.simulate(write(model, tmp_path / "observed.zarr", seal=True), connected)[-1]
    assert (last.time, last.date) == (91, "2020-03-31T00:00:00")
    assert last.observation_head.sel(observation="B2").item() == near(means[1][-1])
    x, y, nan = model.x.values[[10, 0, 10]], model.y.values[[2, 13, 2]], np.nan
    found = last.at_wells(x=x, y=y, layer=[nan, nan, 3], screen_top=[0, 5, nan], screen_bottom=[-45, 0, nan])
    assert found.values == near([means[0][-1], nan, result["head"].values[-1, 2, 2, 10]])


def test_a_screen_that_is_partly_dry_is_one_well_that_falls_short(connected, tmp_path):
    model = polder()
    model["bottom"][0, 2, 9], model["well_screen_top"][0] = 8.5, 9.0
    model["k_vertical"][0, 2, 9], model["k"][0, 2, 9], model["recharge"][2, 9] = 1.0, 1e4, 0.0
    lack = 900 * next(shares(model, "well"))[2][0]
    with pytest.warns(RuntimeWarning, match='1 well ran dry.*"north" at layer 1, y 399500.0, x 102375.0 got .* of 900'):
        assert layered.solve(model).well_shortfall.sel(well=["north", "south"]).values == pytest.approx([lack, 0])
        (state,) = layered.simulate(write(model, tmp_path / "dry.zarr", seal=True), connected)
    assert [(it.name, it.well) for it in state.shortfall.wells] == [("north", 0)]


def test_a_job_says_where_its_residual_is_largest(tmp_path):
    said = freewheel("solve", write(polder(), tmp_path / "m.zarr", seal=True)).stdout
    assert re.search(r"worst row .*\(layer \d, y 39\d+\.0, x 10\d+\.0\)", said)
    with pytest.raises(NotCertified, match=r"largest in the cell at layer \d, y 39\d+\.0, x 10\d+\.0"):
        layered.solve(polder(), rtol=1e-17)


POLDER = polder()
REFUSALS = {
    'well "north" .* elevations, and not depths': POLDER.assign(well_screen_top=3.0, well_screen_bottom=40.0),
    'well "south" .* meets no active cell': POLDER.assign(well_screen_top=5.0, well_screen_bottom=0.0),
    'well "north" .* both a layer and a screen': POLDER.assign(well_layer=2),
    'has the well "south", but is inactive': POLDER.drop_vars(WELLS[3:]).assign(well_layer=1),
    'rate of the well "deep 7"': POLDER.assign(well_rate=("well", [1, np.nan, 1])),
    "needs a variable well_layer, or well_screen_top": POLDER.drop_vars(WELLS[3:]),
    'observation "B1" .* outside the grid': POLDER.assign(observation_x=0.0),
    'drain_system has "a" twice': POLDER.assign_coords(drain_system=["a", "a"]),
    'its rivers of "ditches"': POLDER.assign(river_bottom=POLDER.river_stage + (POLDER.river_system == "ditches")),
    "not along drain_system": POLDER.assign(river_conductance=POLDER.drain_conductance),
    "layer 1, y 399900.0, x 100125.0 must have a positive conductivity": POLDER.assign(k_y=0.0),
    "give k an attribute units": dated(UNEVEN[:2], ""),
    "as start_time": dated(UNEVEN),
    "rising dates": dated(UNEVEN, start_time=np.datetime64("2020-01-02")),
    "past a pole": POLDER.assign_coords({it: POLDER[it].assign_attrs(units="degrees") for it in "yx"}),
}


@pytest.mark.parametrize("message", REFUSALS)
def test_a_refusal_names_what_is_wrong(message):
    with pytest.raises(BadInput, match=message):
        layered.solve(REFUSALS[message])
