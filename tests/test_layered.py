"""Layered models in xarray, judged by the same model in MODFLOW's files and by sums worked out by hand."""

from decimal import Decimal

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from flopy import mf6

import modflow_cases
import province_store
from freewheel import BadInput, layered, modflow
from province import Province
from support import freewheel

CELL = ("layer", "y", "x")
SHAPE = (2, 6, 8)


def where(place, value):
    values = np.full(SHAPE, np.nan)
    values[place] = value
    return CELL, values


@pytest.fixture
def valley():
    """Has one of everything, and a y that falls, as in most rasters."""
    active = np.ones(SHAPE, bool)
    active[0, 0, 5:] = False
    k = np.where(active, np.random.default_rng(1).lognormal(1, size=SHAPE), np.nan)
    variables = {
        "top": 30.0,
        "bottom": ("layer", [5.0, -20.0]),
        "k": (CELL, k),
        "k_vertical": 0.1,
        "active": (CELL, active),
        "convertible": ("layer", [True, False]),
        "fixed_head": where(np.s_[0, :, 0], 20.0),
        "recharge": 2e-3,
        "river_stage": where(np.s_[0, 1:, 7], 22.0),
        "river_conductance": 30.0,
        "river_bottom": 21.5,
        "drain_elevation": where(np.s_[0, 5, 3], 19.0),
        "drain_conductance": 10.0,
        "general_head": where(np.s_[1, 0, 2], 25.0),
        "general_head_conductance": 4.0,
        "barrier_x": where(np.s_[:, 2, 3], 1e-3),
        "barrier_y": where(np.s_[1, 3, 4], 0.0),
        "well_layer": ("well", [2]),
        "well_y": ("well", [120.0]),
        "well_x": ("well", [401.0]),
        "well_rate": ("well", [-300.0]),
    }
    return xr.Dataset(variables, {"layer": [1, 2], "y": 275.0 - 50 * np.arange(6), "x": 50.0 + 100 * np.arange(8)})


def test_a_dataset_gives_the_heads_and_budget_of_the_same_model_in_modflows_terms(valley, tmp_path):
    simulation = mf6.MFSimulation(sim_ws=tmp_path)
    mf6.ModflowTdis(simulation)
    flow, active = mf6.ModflowGwf(simulation), valley.active.values.astype(int)
    mf6.ModflowGwfdis(flow, nlay=2, nrow=6, ncol=8, delr=100.0, delc=50.0, top=30.0, botm=[5.0, -20.0], idomain=active)
    mf6.ModflowGwfnpf(flow, k=valley.k.fillna(1).values, k33=0.1, icelltype=[1, 0])
    mf6.ModflowGwfic(flow, strt=30.0)
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, row, 0), 20.0) for row in range(6)])
    mf6.ModflowGwfrcha(flow, recharge=2e-3, irch={0: 1 - active[0]})
    mf6.ModflowGwfriv(flow, stress_period_data=[((0, row, 7), 22.0, 30.0, 21.5) for row in range(1, 6)])
    mf6.ModflowGwfdrn(flow, stress_period_data=[((0, 5, 3), 19.0, 10.0)])
    mf6.ModflowGwfghb(flow, stress_period_data=[((1, 0, 2), 25.0, 4.0)])
    mf6.ModflowGwfwel(flow, stress_period_data=[((1, 3, 4), -300.0)])
    walls = [((0, 2, 3), (0, 2, 4), 1e-3), ((1, 2, 3), (1, 2, 4), 1e-3), ((1, 3, 4), (1, 4, 4), 0.0)]
    mf6.ModflowGwfhfb(flow, stress_period_data=walls)

    result, expected = layered.solve(valley), modflow.solve(simulation)
    assert result["head"].values == pytest.approx(expected.heads, abs=1e-6, nan_ok=True)
    assert result.inflow.sel(boundary="recharge") == pytest.approx(2e-3 * 5000 * 42)
    assert set(result.boundary.values) == set(expected.budget)
    for kind, budget in expected.budget.items():
        assert (result.inflow.sel(boundary=kind), result.outflow.sel(boundary=kind)) == pytest.approx(budget, rel=1e-6)

    found = layered.at_wells(result, x=[401, 0], y=[120, 299], layer=[2, 1], names=["pump", "lake"])
    assert found.sel(well=["pump", "lake"]).values == pytest.approx([expected.heads[1, 3, 4], 20])
    assert result["head"].sel(layer=2, x=slice(200, 500), y=slice(150, 0)).shape == (3, 3)


def test_water_passes_through_cells_whose_active_is_minus_one_but_not_through_inactive_ones():
    """Where the middle layer is passed through, half of each outer one gives a conductance of 10."""
    columns = xr.Dataset(
        {"top": 20.0, "bottom": ("layer", [10.0, 2.0, 0.0]), "k": 2.0, "barrier_x": 0.0, "recharge": 0.1},
        {"layer": [1, 2, 3], "y": [0.0], "dy": ("y", [3.0]), "x": [0.0, 10.0]},
    )
    columns["general_head"], columns["general_head_conductance"] = xr.where(columns.layer == 3, 30.0, np.nan), 3.0
    found = layered.solve(columns.assign(active=(("x", "layer"), [[1, -1, 1], [1, 1, 1]])))["head"].isel(y=0)
    assert found.values.T == pytest.approx(np.array([[31.3, np.nan, 31], [31.7, 31.25, 31]]), nan_ok=True)
    with pytest.raises(BadInput, match="joined to nothing"):
        layered.solve(columns.assign(active=(("x", "layer"), [[1, 0, 1], [1, 1, 1]])))


@pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:numpy.ndarray size changed")
@pytest.mark.parametrize(("name", "write"), [("m.zarr", xr.Dataset.to_zarr), ("m.nc", xr.Dataset.to_netcdf)])
def test_a_file_on_a_cluster_gives_the_same_heads_and_they_can_be_saved(valley, connected, tmp_path, name, write):
    write(valley, tmp_path / name)
    result = layered.solve(tmp_path / name, cluster=connected)
    xr.testing.assert_allclose(result["head"], layered.solve(valley)["head"], rtol=1e-7)
    write(result, tmp_path / f"heads-{name}")


def test_upstream_weighting_and_evapotranspiration_give_modflows_heads():
    land, plan = modflow_cases.LAND, ("y", "x")
    hillside = xr.Dataset(
        {"top": (plan, land), "k": (plan, modflow_cases.K), "convertible": True},
        {"layer": [1], "y": 50.0 * np.arange(6), "x": 80.0 * np.arange(12)},
    )
    hillside["fixed_head"] = (hillside.top - 1).where(hillside.x == 0)
    evaporation = {
        f"evapotranspiration_{name}": it for name, it in (("surface", hillside.top), ("rate", 4e-3), ("depth", 5.0))
    }
    with np.load(modflow_cases.RECORDED) as recorded:
        for name, model in {
            "thin sheet": hillside.assign(bottom=hillside.top - 6, recharge=2e-5, upstream_weighting=True),
            "evaporation": hillside.assign(bottom=hillside.top - 150, recharge=2e-3, **evaporation),
        }.items():
            result = layered.solve(model, rtol=1e-10)
            assert result["head"].values == pytest.approx(recorded[name][0], abs=2e-5)
    assert 0 < result.outflow.sel(boundary="evapotranspiration") < result.inflow.sel(boundary="recharge")


def test_a_closed_basin_rises_by_its_recharge_over_its_yield(valley):
    basin = valley[["top", "bottom", "k", "convertible"]].fillna(1.0).assign_coords(time=[10, 30])
    basin = basin.assign(initial_head=20, specific_storage=0, specific_yield=0.1, recharge=("time", [0.01, 0.02]))
    result = layered.solve(basin)
    assert result["head"].mean(CELL).values == pytest.approx([21, 25])
    assert result.outflow.sel(boundary="storage").values == pytest.approx([2400, 4800])


def test_a_well_that_asks_too_much_of_a_water_table_takes_only_what_reaches_it(valley):
    result = layered.solve(valley.assign(well_layer=1, well_rate=-1e5))
    assert 0 < result.outflow.sel(boundary="wells") < 1e4
    assert result.inflow.values.sum() == pytest.approx(result.outflow.values.sum(), rel=1e-6)
    assert layered.at_wells(result, x=401, y=120, layer=1).item() == pytest.approx(5, abs=0.03)


@pytest.mark.parametrize("convertible", [False, True])
def test_a_drain_alone_holds_the_heads_and_takes_all_the_recharge(valley, convertible):
    drained = valley[["top", "bottom", "k", "active", "recharge", "drain_elevation", "drain_conductance"]]
    result = layered.solve(drained.assign(convertible=convertible))
    assert result["head"][0, 5, 3].item() == pytest.approx(19 + 2e-3 * 5000 * 48 / 10)


def test_a_rectangular_model_is_numbered_so_that_the_solver_takes_it_for_a_grid(valley, tmp_path):
    valley.to_zarr(tmp_path / "valley.zarr", write_empty_chunks=True)
    assert freewheel("solve", tmp_path / "valley.zarr", "--method=grid-tiers", "--json").json()["certified"]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"evaporation": 1.0}, "not supported: the variables evaporation"),
        ({"active": True}, "layer 1, y 275.0, x 550.0 must have a positive conductivity"),
        ({"bottom": ("layer", [5.0, 6.0])}, "layer 2.* top above its bottom"),
        ({"top": ("layer", [30.0, 5.0])}, "top may vary along y, x, but not along layer"),
        ({"river_bottom": 23.0}, "wrong values for its rivers"),
        ({"well_x": ("well", [801.0])}, "x 801.0 is outside the grid"),
        ({"x": np.arange(8.0) ** 2}, "coordinate dx"),
        ({"dx": 50.0}, "x 50.0 and 150.0 are 100.0 apart, but by dx they would be 50.0"),
        ({"dy": ("y", [50.0, 50, 50, 60, 50, 50])}, "y 175.0 and 125.0 are 50.0 apart, but by dy they would be 55.0"),
        ({"time": [1.0]}, "needs a specific_storage"),
    ],
)
def test_a_wrong_model_is_refused_by_name_and_place(valley, changes, message):
    with pytest.raises(BadInput, match=message):
        layered.solve(valley.assign(changes))


def test_widths_fit_centres_that_were_rounded_or_are_held_in_single_precision(valley):
    even = valley.drop_vars([name for name in valley.variables if str(name).startswith("well")]).assign(dx=25.1)
    centres = 5.8e6 + 25.1 * np.arange(8)
    expected = layered.solve(even.assign_coords(x=centres))["head"].values
    for rough in (centres.round(), centres.astype("float32")):
        np.testing.assert_allclose(layered.solve(even.assign_coords(x=rough))["head"].values, expected, atol=1e-5)


def test_widths_fit_centres_that_were_rounded_to_a_decimal(valley):
    even = valley.drop_vars([name for name in valley.variables if str(name).startswith("well")]).assign(dx=10 / 3)
    layered.solve(even.assign_coords(x=(10 / 3 * np.arange(8)).round(1)))


def test_widths_that_miss_whole_centres_by_one_in_every_cell_are_not_taken_for_rounding(valley):
    even = valley.drop_vars([name for name in valley.variables if str(name).startswith("well")])
    with pytest.raises(BadInput, match="are 28.0 apart, but by dx they would be 35.0"):
        layered.solve(even.assign_coords(x=4 * np.arange(8)).assign(dx=5.0))


def test_a_well_is_found_along_a_falling_axis_of_unsigned_numbers(valley):
    result = layered.solve(valley.assign_coords(y=valley.y.astype("uint32")))
    assert list(layered.at_wells(result, x=150.0, y=[10.0, 140, 260], layer=2).y) == [25, 125, 275]


def test_a_well_is_found_in_an_uneven_grid_whose_widths_are_a_variable(valley):
    dx = np.array([300.0, 200, 50, 50, 50, 50, 50, 50])
    result = layered.solve(valley.assign_coords(x=dx.cumsum() - dx / 2).assign(dx=("x", dx)))
    found = layered.at_wells(result, x=[290.0, 490, 510, 590], y=125.0, layer=2)
    assert list(found.x) == [150, 400, 525, 575]
    with pytest.raises(BadInput, match="the cells' widths as a coordinate dx"):
        layered.at_wells(result.drop_vars("dx"), x=290.0, y=125.0, layer=2)


@pytest.fixture
def masked(valley):
    """Its mask is a coordinate, and nothing else shows which cells are inactive."""
    return valley.assign(k=5.0).set_coords("active")


@pytest.mark.parametrize("oddity", ["nan in the mask", "nan in a variable", "objects"])
def test_a_mask_that_is_a_coordinate_is_obeyed_whatever_its_attributes_and_type(masked, oddity):
    expected = layered.solve(masked.reset_coords("active"))["head"].values
    if oddity == "objects":
        masked = masked.assign_coords(active=masked.active.astype(object))
    else:
        masked["active" if "mask" in oddity else "k"].attrs |= {"nodata": np.nan, "range": [-np.inf, np.inf]}
    np.testing.assert_allclose(layered.solve(masked)["head"].values, expected, atol=1e-5)


def test_a_mask_that_is_a_coordinate_is_refused_if_it_cannot_be_read_or_has_another_name(masked, tmp_path):
    packed = {"active": {"filters": [numcodecs.Base64()]}}
    masked.to_zarr(tmp_path / "packed.zarr", zarr_format=2, encoding=packed, write_empty_chunks=True)
    with pytest.raises(BadInput, match="as Zarr: active: "):
        layered.solve(tmp_path / "packed.zarr")
    with pytest.raises(BadInput, match="the coordinate idomain would be ignored"):
        layered.solve(masked.rename(active="idomain"))
    layered.solve(masked.assign_coords(idomain=masked.active.variable))


@pytest.mark.parametrize("name", ["active", "recharge"])
@pytest.mark.parametrize("kind", [str, Decimal])
def test_a_coordinate_that_is_part_of_the_model_is_refused_if_it_holds_no_plain_numbers(masked, name, kind):
    odd = masked[name].variable.copy(data=np.frompyfunc(kind, 1, 1)(masked[name].values.astype(float)))
    with pytest.raises(BadInput, match=name):
        layered.solve(masked.drop_vars(name).assign_coords({name: odd}))
    layered.solve(masked.assign_coords(zone=odd))


def test_a_lost_chunk_of_a_mask_that_is_a_coordinate_is_refused(masked, tmp_path):
    masked.to_zarr(
        store := tmp_path / "model.zarr", encoding={"active": {"chunks": (1, 3, 4)}}, write_empty_chunks=True
    )
    (store / "active/c/1/1/0").unlink()
    with pytest.raises(BadInput, match="active lacks its chunk c/1/1/0"):
        layered.solve(store)


def test_a_variable_that_has_both_a_formula_and_chunks_is_refused(tmp_path):
    province_store.write(Province(side=60), store := str(tmp_path / "model.zarr"), as_formula=True)
    layered.seal(store)
    freewheel("solve", store, "--json").json()
    zarr.open_array(store, path="k", mode="r+")[...] = 1e-3
    layered.seal(store)
    assert "k has both chunks and the attribute freewheel_formula" in freewheel("solve", store).stderr
