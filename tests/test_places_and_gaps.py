"""A coordinate means one cell at every door, and a gap in a table is never a value."""

import json

import numpy as np
import pandas as pd
import pytest
import rasterio
import xarray as xr

import freewheel
from freewheel import layered, sensitivity
from support import freewheel as command

TENTHS = 40 - (np.arange(6) + 0.5) * 0.1, -100 + (np.arange(12) + 0.5) * 0.1


def model(y=None, x=None):
    y, x = np.arange(550.0, 0, -100) if y is None else y, np.arange(50.0, 800, 100) if x is None else x
    lake = np.where(np.arange(len(x)) == 0, 20.0, np.nan)
    variables = {"top": 30.0, "bottom": ("layer", [0.0, -50]), "k": 5.0, "fixed_head": ("x", lake)}
    return xr.Dataset(variables, {"layer": [1, 2], "y": y, "x": x})


def in_degrees(kind="f8"):
    made = model(*(axis.astype(kind) for axis in TENTHS))
    made.x.attrs["units"], made.y.attrs["units"] = "degrees_east", "degrees_north"
    return made


@pytest.fixture
def store(tmp_path):
    made = model().assign_coords(well=["P1", "P2"], river_system=["main", "brooks"])
    made = made.assign(well_x=("well", [350.0, 450]), well_y=250.0, well_layer=2, well_rate=("well", [-5.0, -7]))
    made = made.assign(river_stage=("river_system", [22.0, 21]), river_conductance=1.0, river_bottom=10.0)
    made.to_zarr(tmp_path / "model.zarr", write_empty_chunks=True)
    return tmp_path / "model.zarr"


def refusal(*arguments):
    return command(*arguments, "--json").json(2)["error"]["message"]


@pytest.mark.parametrize("kind", ["f8", "f4"])
def test_a_well_on_an_edge_is_pumped_observed_and_read_in_one_cell(kind):
    for column in range(2, 13):
        place = {"x": round(-100 + 0.1 * column, 1), "y": 39.75, "layer": 2}
        table = {f"{kind}_{key}": value for kind in ("well", "observation") for key, value in place.items()}
        result = layered.solve(in_degrees(kind).assign(**table, well_rate=-2000.0), rtol=1e-6)
        lowest = result["head"].min().item()
        assert lowest == result["head"].isel(layer=1, y=2, x=min(column, 11)) == result["observation_head"]
        assert layered.at_wells(result, **place).item() == lowest


def test_rounded_centres_leave_no_gap_between_cells():
    made = model(x=np.round(500_000 + (np.arange(20) + 0.5) * 30.48)).assign_coords(dx=30.48)
    places = 500_000 + np.arange(400, 6000) / 10
    result = layered.solve(made.assign(well_x=("well", places), well_y=250.0, well_layer=2, well_rate=-0.1))
    assert result.outflow.sel(boundary="wells") == pytest.approx(560)
    assert abs(layered.at_wells(result, x=places, y=250, layer=2).x - places).max() < 30.48 / 2 + 1
    with pytest.raises(freewheel.BadInput, match="outside the grid"):
        layered.at_wells(result, x=499_999, y=250, layer=2)


@pytest.mark.parametrize("kind", ["f8", "f4"])
def test_a_window_keeps_the_cells_whose_centres_are_its_ends(tmp_path, kind):
    for first in range(5):
        ends, file = np.round(TENTHS[1][[first, first + 2]], 2), tmp_path / f"{first}.nc"
        result = layered.solve(in_degrees(kind).assign(recharge=1e-7), x=tuple(ends), flows=True, files=file)
        assert result.sizes["x"] == xr.load_dataset(file).sizes["x"] == 3


@pytest.mark.parametrize(("ends", "flows"), [((0, 400), [-5, np.nan]), ((400, 800), [np.nan, -7])])
def test_a_window_has_the_flows_of_its_own_wells(store, ends, flows):
    result = layered.solve(store, flows=True, x=ends)
    assert result.flow_by_well.sel(well=["P1", "P2"]).values == pytest.approx(flows, nan_ok=True)


def test_a_netcdf_file_with_no_projection_is_in_its_place(tmp_path):
    made = model().assign(recharge=("y", np.arange(6) * 1e-3))
    heads = layered.solve(made, files=tmp_path / "map.nc")["head"].values
    with rasterio.open(f"netcdf:{tmp_path}/map.nc:head") as file:
        assert tuple(file.bounds) == (0, 0, 800, 600) and np.allclose(file.read(), heads)


def test_a_table_for_pest_takes_lat_and_lon():
    def table(made):
        rows = sensitivity.jacobian(made, heads=[{"x": -99.45, "y": 39.75, "layer": 1}])
        return sensitivity.for_pest(rows, made, {"k": xr.ones_like(made.k, dtype=int) * made.layer})

    made = in_degrees().assign(recharge=1e-7, k=(("layer", "y", "x"), np.full((2, 6, 12), 5.0)))
    pd.testing.assert_frame_equal(table(made.rename(y="lat", x="lon")), table(made), rtol=1e-4)


@pytest.mark.parametrize(
    "objective",
    [{"heads": [{"x": 450, "y": 250, "layer": 1, name: None}]} for name in ("observed", "weight")]
    + [{"flows": [{"boundary": "rivers", name: None}]} for name in ("observed", "weight", "system", "x", "y", "layer")],
    ids=json.dumps,
)
def test_a_gap_in_an_objective_is_refused(store, tmp_path, objective):
    (tmp_path / "of.json").write_text(json.dumps(objective))
    assert "null" in refusal("gradient", store, "--of", tmp_path / "of.json", "--out", tmp_path / "out.nc")


def test_a_gap_in_a_frame_of_flows_does_not_mean_all(store):
    with pytest.raises(freewheel.BadInput, match="system is missing in row 1"):
        sensitivity.gradient(store, flows=pd.DataFrame({"boundary": "rivers", "system": ["main", None]}))


@pytest.mark.parametrize(
    ("change", "observed"),
    [
        ({"variable": "well_rate", "set": -100, "well": None}, {}),
        ({"variable": "river_conductance", "set": 2, "system": None}, {}),
        ({"variable": "river_conductance", "set": 2}, {"system": None}),
    ],
)
def test_a_null_in_a_plan_does_not_mean_all(store, tmp_path, change, observed):
    plan = {"scenarios": [{"changes": [change]}], "observe": [{"flow": "rivers"} | observed]}
    (tmp_path / "plan.json").write_text(json.dumps(plan))
    assert "cannot be null" in refusal("series", store, tmp_path / "plan.json", "--here")


def test_a_cell_id_is_no_zone(store, tmp_path):
    (tmp_path / "plan.json").write_text(json.dumps({"scenarios": [{}], "observe": [[1, 3, 0]]}))
    assert "a zone by name" in refusal("series", store, tmp_path / "plan.json", "--here")


def test_a_vector_by_layer_row_and_column_is_not_flattened(store, tmp_path):
    np.save(guess := tmp_path / "x0.npy", np.full((2, 6, 8), 20.0))
    assert "transpose(1, 2, 0)" in refusal("solve", store, "--x0", guess)
    np.save(guess, np.full((6, 8, 2), 20.0))
    assert command("solve", store, "--x0", guess, "--json").json()["certified"]


@pytest.mark.parametrize("options", [{}, {"sep": ";"}, {"sep": "\t"}, {"encoding": "utf-8-sig"}], ids=str)
def test_a_first_line_that_may_be_pandas_heading_is_not_taken_for_a_link(tmp_path, options):
    links, file = pd.DataFrame([(0, 2), (2, 3), (3, 0), (1, 0)]), tmp_path / "links.csv"
    links.to_csv(file, index=False, **options)
    assert "from,to" in refusal("solve", file, "--pagerank")
    links.to_csv(file, index=False, header=["from", "to"], **options)
    assert freewheel.solve(freewheel.PageRank(file)).x[1] == pytest.approx(1)


@pytest.mark.parametrize(
    "options", [{"sep": " "}, {"encoding": "utf-8-sig"}, {"encoding": "utf-16", "quoting": 1}], ids=str
)
@pytest.mark.parametrize(
    "links", [[(0, 2), (1, 0), (2, 0)], [(1, 2), (2, 3)], [(1, 0), (2, 1)], [(2, 0), (1, 2)]], ids=str
)
def test_nor_is_it_with_spaces_or_a_mark(tmp_path, options, links):
    pd.DataFrame(links).to_csv(file := tmp_path / "links.txt", index=False, **options)
    assert "from,to" in refusal("solve", file, "--pagerank")


@pytest.mark.parametrize(
    "options", [{"encoding": "utf-16", "quoting": 1}, {"sep": " "}, {"encoding": "utf-8-sig"}], ids=str
)
def test_nor_is_it_where_it_would_close_a_ring(tmp_path, options):
    pd.DataFrame([(1, 2), (2, 0)]).to_csv(file := tmp_path / "links.txt", index=False, **options)
    assert "from,to" in refusal("solve", file, "--pagerank")
