"""Flows, zone budgets and maps, as other programs read them. `bench/flows` is the long form of the first test."""

import os
import signal
import subprocess

import numpy as np
import pytest
import rasterio
import xarray as xr
from flopy.mf6.utils import MfGrdFile
from flopy.utils import CellBudgetFile, HeadFile

from flow_models import CELL, national, north_up
from flow_trials import FILES, MARKS, PACKAGES, imbalance, trial
from freewheel import BadInput, connect, layered
from lab.build import program
from lab.waiting import wait_until
from local_cluster import LocalCluster
from support import BAD_INPUT, freewheel
from test_exports import opened
from valley import through, valley

pytestmark = pytest.mark.filterwarnings("ignore::Warning:zarr")


def sealed(model, path):
    model.to_zarr(path, write_empty_chunks=True)
    layered.seal(path)
    return path


def solved(cluster, model, store, blocks=5, **options):
    cluster._run("load", sealed(model, store), blocks=blocks)
    return layered.simulate(store, cluster, **options)[0]


def assert_balanced(flows, state):
    """Its cells' flows sum to the certified residual, and its boundaries' to the budget."""
    total = float(state.budget.inflow.sum())
    assert np.linalg.norm(imbalance(flows)) == pytest.approx(state.certificate.absolute_residual, abs=1e-13 * total)
    for boundary in state.budget.boundary.values:
        line, (kind, _) = state.budget.sel(boundary=boundary), PACKAGES.get(boundary, ("edit", None))
        assert flows[f"{kind}_flow"].sum() == pytest.approx(float(line.inflow - line.outflow), abs=1e-10 * total)


@pytest.mark.parametrize("seed", [1, 2, 4, 11, 13, 14])
def test_heads_flows_and_zone_budgets_are_modflows(libmf6, connected, tmp_path, seed):
    worst = trial(seed, tmp_path, None if seed & 8 else connected)
    assert all(worst[mark] <= most for mark, most in MARKS.items()), worst


@pytest.mark.parametrize("seed", [17, 19])
def test_loosely_solved_steps_in_several_blocks_sum_to_their_residuals_and_keep_their_dates(connected, tmp_path, seed):
    model, out, file = national(seed, side=160)[0], tmp_path / "flows.zarr", tmp_path / "flows.nc"
    store = sealed(model, tmp_path / f"steps{seed}.zarr")
    states = layered.simulate(store, connected, rtol=1e-3, out=out, files=file, flows=True, chunk=50)
    flows = opened(out)
    # Any one step may have swept on to rounding before its snapshot was called.
    assert max(state.certificate.absolute_residual for state in states) > 1e-6
    assert np.array_equal(flows.time, model.time)
    for at, state in enumerate(states):
        assert_balanced(flows.isel(time=at), state)
    for engine in ("netcdf4", "scipy"):
        found = xr.load_dataset(file, engine=engine)
        assert list(found.job) == flows.job and found.spatial_ref.attrs == model.spatial_ref.attrs
        xr.testing.assert_equal(found.drop_vars(["job", "absolute_residual", "relative_residual"]), flows)
    states[1].to_zarr(tmp_path / "one.zarr", variables=["river_flow"])
    states[1].to_files(tmp_path / "one.nc", variables=["river_flow"])
    for one in (opened(tmp_path / "one.zarr"), xr.load_dataset(tmp_path / "one.nc")):
        xr.testing.assert_equal(one, flows[["river_flow"]].isel(time=1))
    model.assign_coords(time=model.time + np.timedelta64(1461, "D")).to_zarr(store, mode="w", write_empty_chunks=True)
    states[1].to_files(tmp_path / "dated.nc")
    assert xr.load_dataset(tmp_path / "dated.nc").time == model.time[1]
    states[0].to_files(tmp_path / "undated.nc")
    assert "time" not in xr.load_dataset(tmp_path / "undated.nc").coords


@pytest.mark.filterwarnings("ignore:.*ran dry")
def test_a_nights_wells_and_a_scenarios_edits_have_their_own_flows_when_the_nights_store_has_gone(connected, tmp_path):
    model = national(2, side=30)[0].drop_vars("fixed_head")
    first = solved(connected, model, tmp_path / "nights.zarr")
    wells = {"well_rate": ("well", [-1e6, -3e6, 50.0]), "well_layer": 1, "well_y": model.y[2].item()}
    night = (2 * model[["recharge"]]).assign(**wells, well_x=model.x[4].item(), well=["weak", "strong", "return"])
    state = layered.night("nights", store := sealed(night, tmp_path / "night.zarr"), connected, start=first)
    store.rename(tmp_path / "gone")
    state.to_zarr(tmp_path / "tonight.zarr", flows=True)
    flows = opened(tmp_path / "tonight.zarr")
    assert_balanced(flows, state)
    weak, strong, back = flows.flow_by_well.sel(well=night.well).values
    assert -1e5 < weak < 0 and strong == pytest.approx(3 * weak) and back == 50
    given = night.recharge.where((model.active > 0).any("layer"), 0) * model.dx * model.dy
    np.testing.assert_allclose(flows.recharge_flow.sum("layer"), given, rtol=1e-9)

    edits = [{"add": 7.0, "row": [0, 9]}]
    job = connected.watch(connected.submit("nights", edits=edits))
    state = layered.State(None, job.certified(), job, connected)
    state.to_files(tmp_path / "edited.nc", flows=True)
    assert "edits" in state.budget.boundary
    assert_balanced(xr.load_dataset(tmp_path / "edited.nc"), state)


def test_a_simulation_that_grows_has_the_flows_of_all_its_steps(connected, tmp_path):
    model, out = (
        national(1, side=16)[0].assign_coords(start_time=np.datetime64("2019-12-31", "ns")),
        tmp_path / "out.zarr",
    )
    model.isel(time=[0, 1]).to_zarr(store := tmp_path / "growing.zarr", write_empty_chunks=True)
    layered.seal(store)
    layered.simulate(store, connected, out=out, flows=True)
    model.drop_vars([name for name, it in model.variables.items() if "time" not in it.dims]).isel(time=[2]).to_zarr(
        store, append_dim="time", write_empty_chunks=True
    )
    layered.seal(store)
    states = layered.simulate(store, connected, out=out, flows=True)
    for at, state in enumerate(states):
        state.to_files(tmp_path / "one.nc", flows=True)
        xr.testing.assert_equal(xr.load_dataset(tmp_path / "one.nc"), opened(out).isel(time=at))
    assert np.array_equal(opened(out).time, model.time)


def test_a_job_with_other_boundaries_and_other_ground_has_flows_of_its_own(connected, tmp_path):
    model = national(0, side=30)[0]
    first = solved(connected, model, tmp_path / "varied.zarr")
    moved = model.assign(river_stage=model.river_stage + 1, fixed_head=model.fixed_head.roll(x=2))
    changes = [{"variable": name, "scale": 1.5} for name in ("k", "well_rate", "drain_conductance", "top")]
    job = connected.watch(connected.submit("varied", changes=changes))
    night = layered.night("varied", sealed(moved, tmp_path / "moved.zarr"), connected)
    for state in (night, layered.State(None, job.certified(), job, connected)):
        state.to_files(tmp_path / "flows.nc", flows=True)
        assert_balanced(xr.load_dataset(tmp_path / "flows.nc"), state)
        assert abs(state.budget.inflow - first.budget.inflow).max() > 10
    with pytest.raises(BadInput, match="which this job may have changed"):
        state.to_files(tmp_path / "model.grb")


def test_a_closed_face_to_a_fixed_head_passes_nothing_though_its_like_is_open():
    model = xr.Dataset(coords={"layer": [1, 2, 3, 4], "y": [15.0, 5.0], "x": [5.0, 15.0, 25.0]})
    model = model.assign(top=0.0, bottom=-10.0 * model.layer, k=1.0, active=(model.layer != 2) & (model.y == 15))
    model["fixed_head"] = xr.where((model.layer == 3) & (model.x == 15), np.nan, 1.0)
    model["barrier_x"] = xr.where(model.x == 5, 0.0, np.nan)
    flows = layered.solve(model.assign(well_layer=3, well_y=15, well_x=15, well_rate=8.0), flows=True).sel(y=15)
    assert flows.flow_x.sel(layer=3).values == pytest.approx([0, 4, 0])
    assert flows.flow_down.sel(x=15).values == pytest.approx([0, 0, 4, 0])


@pytest.mark.parametrize("crs", ["EPSG:28992", "+proj=laea +lat_0=51.5 +lon_0=4.25 +ellps=GRS80", None])
def test_a_gis_finds_the_water_table_in_its_place_with_dry_cells_marked(tmp_path, crs):
    model = national(2 if crs else 6, side=30)[0].sortby("y", ascending=bool(crs)).sortby("x", ascending=bool(crs))
    model = model.isel(river_system=[0]).assign_coords(river_system=['Mosel <&"é>'])
    if crs:
        model.spatial_ref.attrs["crs_wkt"] = rasterio.CRS.from_user_input(crs).to_wkt(version="WKT2_2019")
    store, tiff, netcdf = sealed(model, tmp_path / "model.zarr"), tmp_path / "map.tif", tmp_path / "map.nc"
    chosen = "--variables=water_table,dry,head,river_flow"
    freewheel("solve", store, "--blocks=4", chosen, "--out", tiff, "--also", netcdf, "--json").json()
    found, model = north_up(xr.load_dataset(netcdf)), north_up(model)
    dry = model.convertible & (found["head"] < model.bottom)
    assert dry.any() and (dry == found.dry).all() and found.dry.dtype == bool
    wet = found["head"].where(~dry)
    assert np.array_equal(found.water_table, wet.isel(layer=wet.notnull().argmax("layer")), equal_nan=True)
    with rasterio.open(tiff) as one, rasterio.open(f"netcdf:{netcdf}:water_table") as other:
        for image in (one, other):
            assert image.crs.to_dict() == rasterio.CRS.from_user_input(crs or "EPSG:4326").to_dict()
            samples = image.sample([(x, y) for y in model.y.values for x in model.x.values], 1, masked=True)
            levels = np.ma.concatenate(list(samples)).filled(np.nan)
            assert np.array_equal(levels, found.water_table.values.ravel(), equal_nan=True)
        assert one.xy(3, 7) == pytest.approx((model.x.values[7], model.y.values[3]), rel=1e-9)
        assert np.array_equal(one.read(2), found.dry[0]) and one.descriptions[:2] == ("water_table", "dry, layer 1")
        assert one.descriptions[-1].startswith('river_flow, Mosel <&"é>, layer')


def test_a_windows_budget_file_balances_with_what_crosses_its_edge(connected, tmp_path):
    model = national(18, side=30)[0]
    state = solved(connected, model, tmp_path / "windowed.zarr")
    window = {"x": (601_000, 605_000), "y": (5_701_000, 5_704_000)}
    state.to_files(files := [tmp_path / name for name in FILES], **window)
    grid = MfGrdFile(files[2])
    assert grid.modelgrid.extent == (*window["x"], *window["y"])
    assert grid._datadict["CRS"] == model.spatial_ref.crs_wkt == state.window(**window).spatial_ref.crs_wkt
    with HeadFile(files[0]) as heads, CellBudgetFile(files[1]) as budget:
        assert np.array_equal(heads.get_data(), north_up(state.window(**window)).fillna(1e30))
        faces, *lists = (budget.get_record(at) for at in range(len(budget)))
        assert abs(budget.get_data(text="WINDOW-EDGE")[0]["q"]).sum() > 100
    gains = np.bincount(np.repeat(np.arange(grid.nodes), np.diff(grid.ia)), faces.ravel(), grid.nodes)
    assert abs(gains + sum(np.bincount(it["node"] - 1, it["q"], grid.nodes) for it in lists)).max() < 1e-4

    (model[["bottom"]] - 1).to_zarr(tmp_path / "windowed.zarr", mode="a", write_empty_chunks=True)
    layered.seal(tmp_path / "windowed.zarr")
    with pytest.raises(BadInput, match="need all of the bottom that was loaded"):
        state.to_files(files[2])
    assert MfGrdFile(files[2]).nodes == grid.nodes


def test_a_model_that_is_sent_gives_a_window_of_its_flows_as_one_that_is_solved_here(connected, tmp_path):
    (model, zones), window = national(3, side=24), {"x": (603_000, 601_000), "y": (5_701_000, 5_704_000)}
    whole = layered.solve(model, flows=True, zones=zones, rtol=1e-10)
    part = layered.solve(
        model, flows=True, zones=zones, rtol=1e-10, cluster=connected, files=tmp_path / "w.grb", **window
    )
    cells = layered.at_wells(whole, x=model.well_x, y=model.well_y, layer=model.layer[0])
    is_inside = np.isin(cells.x, part.x) & np.isin(cells.y, part.y)
    whole["flow_by_well"] = whole.flow_by_well.where(is_inside)
    assert 0 < is_inside.sum() < is_inside.size and set(part) == set(whole)
    xr.testing.assert_allclose(part, whole[list(part)].sel(x=part.x, y=part.y), atol=1e-4)
    assert MfGrdFile(tmp_path / "w.grb").shape == part.flow_x.shape[1:] == (model.sizes["layer"], 15, 8)


def test_zones_give_the_same_budgets_however_they_are_saved_and_wrong_ones_are_refused(connected, tmp_path):
    model, zones = national(34, side=30)
    state = solved(connected, model, tmp_path / "zoned.zarr")
    zones = zones.broadcast_like(model.k).transpose(*CELL)
    expected = state.zone_budget(zones)
    assert abs((expected.inflow - expected.outflow).sum("boundary")).max() < 1e-3 and len(expected.zone) > 3
    np.save(tmp_path / "zones.npy", np.asfortranarray(zones.values.astype(">i2")))
    zones.where(zones > 0).T.to_dataset(name="province").to_zarr(tmp_path / "zones.zarr", write_empty_chunks=True)
    for form in (zones.values.tolist(), np.ma.masked_equal(zones.values, 0), *tmp_path.glob("zones.*")):
        xr.testing.assert_identical(state.zone_budget(form), expected)
    for wrong, message in [
        (zones.values[:, 1:], "has the shape"),
        (zones.isel(y=slice(None, None, -1)), "another coordinate y"),
        (zones + 0.5, r"the cell at layer 1, y \S+ x \S+ has the zone \d.5"),
        (zones.expand_dims(time=2), "not along time"),
        ([["north"]], "whole numbers"),
    ]:
        with pytest.raises(BadInput, match=message):
            state.zone_budget(wrong)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--out=x.tif"], "all of one size"),
        (["--out=x.npy", "--flows"], "are for an output that ends in"),
        (["--out=x.zarr", "--x=0:1"], "are for a file that ends in"),
        (["--out=x.nc", "--x=0:1"], "no cell has its centre"),
        (["--out=x.nc", "--also=x.csv"], "a file for --also ends in"),
        (["--out=x.nc", "--also=absent/x.hds"], "absent/x.hds"),
    ],
)
def test_what_cannot_be_written_is_refused_and_leaves_nothing(tmp_path, monkeypatch, arguments, message):
    model = xr.Dataset(coords={"layer": [1], "y": [5.0, 15.0], "x": [5.0, 20.0], "dx": ("x", [10, 20])})
    sealed(model.assign(top=0.0, bottom=-9.0, k=1.0, fixed_head=("x", [1, np.nan])), tmp_path / "model.zarr")
    monkeypatch.chdir(tmp_path)
    assert message in freewheel("solve", "model.zarr", *arguments, "--json").json(BAD_INPUT)["error"]["message"]
    assert os.listdir() == ["model.zarr"]


def test_flows_are_the_same_to_the_bit_when_a_worker_dies_as_they_are_written(tmp_path):
    with LocalCluster(tmp_path, "--sites=1", "--workers=3") as cluster:
        client, out = connect(cluster.apis, cluster.authority.parent), tmp_path / "upset.zarr"
        state = solved(client, national(2, side=60)[0], tmp_path / "model.zarr", blocks=9)
        state.to_zarr(tmp_path / "calm.zarr", flows=True)
        command = [program("freewheel"), "fetch", str(state.job.id), "--flows", "--chunk=4", "--out", out]
        with subprocess.Popen(command, env=os.environ | {"FREEWHEEL_HOME": str(tmp_path)}) as fetch:
            wait_until((out / "flow_x").exists, "the first chunk", pause=0.002)
            cluster.kill(max(it.parent.name for it in cluster.folder.glob("*/pid")), signal.SIGKILL)
            assert not (out / "zarr.json").exists()
        assert fetch.returncode == 0
    xr.testing.assert_equal(opened(out), opened(tmp_path / "calm.zarr"))


def test_a_numbered_system_does_not_take_anothers_name_in_a_budget_file(tmp_path):
    rivers = dict(river_stage=("river_system", [31.0, 32, 33]), river_conductance=1.0, river_bottom=20.0)
    names = ["riv-2", "main channel of the north", "main channel of the south"]
    places = dict(y=[0.0, 100], x=[0.0, 100], layer=[1], river_system=names)
    model = xr.Dataset(dict(top=50.0, bottom=("layer", [0.0]), k=5.0) | rivers, places)
    layered.solve(model, files=tmp_path / "flows.cbc")
    with CellBudgetFile(tmp_path / "flows.cbc", precision="double") as budget:
        found = [it["paknam2"].strip() for it in budget.recordarray if it["text"].strip() == b"RIV"]
    assert found == [b"RIV-2", b"RIV-5", b"RIV-3"]


@pytest.mark.parametrize("staying", [950.0, 150.0])
def test_a_well_that_moves_into_a_window_is_among_its_wells(tmp_path, staying):
    places = ("time", "well"), [[250.0, staying], [1050.0, staying], [250.0, staying]]
    model = through([1, 2, 3], valley().drop_dims("well")).assign(well_x=places, well_rate=("well", [-20.0, -7.0]))
    model = model.assign(convertible=True, specific_yield=0.1).assign_coords(well=["mobile", "fixed"])
    found = layered.solve(model, flows=True, x=(900, 1100), files=tmp_path / "window.nc")
    rates = [[it, -7 if staying > 900 else np.nan] for it in (0, -20, 0)]
    np.testing.assert_allclose(found.flow_by_well, rates)
    assert xr.load_dataset(tmp_path / "window.nc").flow_by_well.sel(well="mobile").values == pytest.approx([0, -20, 0])
    whole = layered.solve(model, flows=True).sel(x=found.x)
    for name in ("head", "well_flow", "dry"):
        np.testing.assert_allclose(xr.load_dataset(tmp_path / "window.nc")[name], whole[name], atol=1e-5)
    empty = layered.solve(model, flows=True, x=(500, 700)).flow_by_well
    assert empty.shape == (3, 2) and empty.isnull().all()
