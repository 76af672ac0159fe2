"""Layered models that the workers read from Zarr, judged by a water balance worked out here on the whole arrays."""

import json
import shutil

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, NotCertified, layered
from lab import Cluster, CommandFailed, Fleet, Lab

CELL = ("layer", "y", "x")
CHUNK = 12


def plain(side, seed=1):
    """Confined, with uneven cells, an inactive corner, a lake along one edge and two wells."""
    random, dx = np.random.default_rng(seed), np.linspace(50, 150, side)
    coordinates = {"layer": [1, 2, 3], "y": 80.0 * np.arange(side)[::-1], "x": dx.cumsum() - dx / 2, "dx": ("x", dx)}
    model = xr.Dataset({"top": 10.0, "bottom": ("layer", [0.0, -5.0, -40.0])}, coordinates)
    model["k"] = CELL, random.lognormal(1, size=(3, side, side))
    model["active"] = (model.x > 300) | (model.y > 300) | (model.layer > 1)
    model["recharge"] = ("x", "y"), random.uniform(0, 1e-3, (side, side))
    model["general_head"] = xr.where((model.y == model.y.max()) & (model.layer == 1), 25.0, np.nan)
    wells = {"well_x": ("well", [400, 900]), "well_y": ("well", [160, 800]), "well_rate": ("well", [-300, 50])}
    return model.assign(general_head_conductance=40.0, well_layer=3, **wells)


def imbalance(model, heads):
    """The water that the active cells fail to balance, as a part of their outer flows."""
    k, active, h, lake = (
        it.broadcast_like(heads).transpose(*CELL).values for it in (model.k, model.active, heads, model.general_head)
    )
    h, thickness, dx = np.where(active, h, 0), np.array([10.0, 5, 35])[:, None, None], model.dx.values
    gain, recharge = np.zeros(h.shape), model.recharge.transpose("y", "x").values * 80 * dx
    gain[0], gain[1] = recharge * active[0], recharge * ~active[0]
    for x, y, rate in zip(model.well_x.values, model.well_y.values, model.well_rate.values):
        gain[2, model.indexes["y"].get_loc(y), np.searchsorted(dx.cumsum(), x)] += rate
    gain += np.nan_to_num(40 * (lake - h))
    scale = np.linalg.norm(gain)
    halves = [thickness / (2 * k * 80 * dx), 80 / (2 * k * thickness * dx), dx / (2 * k * thickness * 80)]
    for axis, half in enumerate(halves):
        near, far = ((slice(None),) * axis + (part,) for part in (slice(None, -1), slice(1, None)))
        flow = (h[far] - h[near]) / (half[near] + half[far]) * (active[near] & active[far])
        gain[near] += flow
        gain[far] -= flow
    return np.linalg.norm(gain) / scale


def write(model, path, **options):
    encoding = {"k": {"chunks": (3, CHUNK, CHUNK)}} | options.pop("encoding", {})
    model.to_zarr(path, encoding=encoding, **{"write_empty_chunks": True} | options)
    return path


def with_a_folder_for_each_site(lab, folder):
    """A cluster whose workers find their own site's files under /proc/self/cwd."""
    cluster = Cluster(lab)
    for worker in cluster.workers:
        worker.kill()
        worker.start(["env", "-C", folder / f"site{worker.site}", *worker.command])
    cluster.wait_for_workers()
    return cluster


def test_each_site_reads_only_its_own_windows_and_the_client_reads_nothing(tmp_path, monkeypatch):
    """Every process is told of a store in its own working folder, and the client's folder is empty."""
    model, store = plain(120), "/proc/self/cwd/plain.zarr"
    for site in range(3):
        write(model, tmp_path / f"site{site}/plain.zarr")
    (tmp_path / "client").mkdir()
    monkeypatch.chdir(tmp_path / "client")
    with Lab(Fleet.ideal(6)) as lab:
        cluster = with_a_folder_for_each_site(lab, tmp_path)
        loaded = cluster.client("load", store, "--blocks", 12, "--overlap", 4)

        # Now each site loses the chunks that lie away from its blocks, and the same model is made again.
        layout = json.loads(cluster.client.request("GET", f"/v1/models/{loaded['id']}/layout")[1])
        for number, site in enumerate(layout["sites"]):
            is_needed = np.zeros((120 // CHUNK,) * 2, bool)
            for tile in (block["tile"] for block in layout["blocks"] if block["site"] == number):
                ends = [(max(tile[axis]["start"] - 5, 0), tile[axis]["end"] + 4) for axis in ("rows", "columns")]
                is_needed[tuple(slice(first // CHUNK, last // CHUNK + 1) for first, last in ends)] = True
            assert (~is_needed).sum() >= 30
            for row, column in np.argwhere(~is_needed):
                (tmp_path / site / f"plain.zarr/k/c/0/{row}/{column}").unlink()
            layered.seal(tmp_path / site / "plain.zarr", partial=True)
        assert cluster.client("load", store)["matrix_hash"] == loaded["matrix_hash"]

        job = cluster.client("submit", "plain", "--wait")["id"]
        found = cluster.client("heads", job)
        heads = xr.DataArray(
            np.array(found["head"], float).reshape(120, 120, 3), {it: found[it] for it in layered.AXES}
        )
        assert imbalance(model, heads) <= 1.001e-8
        budget = cluster.client("budget", job)
        assert budget["recharge"]["inflow"] == pytest.approx(float((model.recharge * model.dx * 80).sum()))
        assert budget["wells"] == {"inflow": 50, "outflow": 300}
        assert budget["general heads"]["outflow"] == pytest.approx(float(40 * (heads - model.general_head).sum()))

        with pytest.raises(CommandFailed, match="No such file"):
            cluster.client("simulate", store, "--send")
        shutil.rmtree(tmp_path / "site1/plain.zarr/k/c")
        with pytest.raises(CommandFailed, match="at site1 differs in k "):
            cluster.client("load", store)


def archipelago(side):
    """The plain, with a strait across it and open sea in the south-east. The lake holds the level of both parts."""
    model = plain(side)
    is_land = (abs(model.x - model.x[side // 2]) > 700) & ((model.x < model.x[side // 2]) | (model.y > 40 * side))
    return model.assign(
        active=model.active & is_land,
        recharge=model.recharge * is_land,
        general_head=model.general_head.where(is_land),
    )


def test_inactive_cells_are_not_stored_and_whole_vectors_still_have_a_place_for_them(connected, tmp_path):
    model = archipelago(96)
    active = model.active.transpose(*layered.AXES).values
    stored = connected._run("load", write(model, tmp_path / "isles.zarr"), blocks=9)
    job = connected.watch(connected.submit("isles"))
    assert connected._run("verify", job.id)["verified"]
    assert (stored["unknowns"], stored["active"]) == (active.size, active.sum())

    x = connected.fetch(job).reshape(active.shape)
    assert (x[~active] == 0).all()
    assert imbalance(model, xr.DataArray(x, {axis: model[axis] for axis in layered.AXES})) <= 1.001e-8
    connected._run("fetch", job.id, range="20000:26000", out=tmp_path / "part.npy")
    assert (np.load(tmp_path / "part.npy") == x.ravel()[20000:26000]).all()
    window = connected.fetch_zones(job, [{"row": [40, 90], "column": [30, 70], "layer": 0}])
    np.testing.assert_array_equal(window, np.where(active, x, np.nan)[40:90, 30:70, 0].ravel())

    # What is given for an inactive cell is ignored.
    guessed = connected.watch(connected.submit("isles", x0=np.where(active, x, 1e30).ravel()))
    assert connected.fetch(guessed) == pytest.approx(x.ravel(), rel=1e-5)
    rhs = [np.where(active, 1.0, junk).ravel() for junk in (0.0, 1e30)]
    hashes = {
        connected._run("verify", connected.watch(connected.submit("isles", b=b)).id)["residual"]["rhs_hash"]
        for b in rhs
    }
    assert len(hashes) == 1


def test_a_negative_convertible_is_not_taken_for_confined_unless_its_cell_is_inactive():
    model = plain(24).assign(top=30.0)
    with pytest.raises(BadInput, match="layer 1, .* has a negative convertible"):
        layered.solve(model.assign(convertible=("layer", [-1, 0, 0])))
    heads = layered.solve(model.assign(convertible=xr.where(model.active, 0, -1)))["head"]
    assert np.allclose(heads, layered.solve(model)["head"], rtol=0, atol=1e-4, equal_nan=True)


def test_a_well_in_the_open_sea_is_refused(tmp_path):
    model = archipelago(96)
    far = {"well_x": ("well", [400, float(model.x[-1])]), "well_y": ("well", [160, 0])}
    with pytest.raises(BadInput, match="has a well, but is inactive"):
        layered.solve(model.assign(far))


def test_heads_come_back_by_window_and_by_well_and_a_scenarios_budget_has_its_edits(connected, tmp_path):
    model = plain(60)
    (state,) = layered.simulate(write(model, tmp_path / "windows.zarr"), connected)
    whole = state.window()
    assert imbalance(model, whole) <= 1.001e-8 and (whole.isnull() == ~model.active).all()
    xr.testing.assert_equal(
        state.window(x=(900, 0), y=(100, 400), layer=1), whole.sel(x=slice(0, 900), y=slice(400, 100), layer=[1])
    )
    wells = {"x": [400, 30], "y": [170, 0], "layer": [3, 1], "names": ["pump", "inactive"]}
    xr.testing.assert_equal(
        state.at_wells(**wells), layered.at_wells(whole.to_dataset().assign(dx=model.dx.variable), **wells)
    )
    assert state.budget.inflow.values.sum() == pytest.approx(state.budget.outflow.values.sum(), rel=1e-6)

    edited = connected.watch(connected.submit("windows", edits=[{"row": 9, "column": 9, "layer": 1, "add": -70}]))
    assert connected._run("budget", edited.id)["edits"] == pytest.approx({"inflow": 0, "outflow": 70})
    write(model.assign(k=2 * model.k), tmp_path / "windows.zarr", mode="w")
    assert [it["outflow"] for it in connected._run("budget", state.job.id).values()] == list(state.budget.outflow)
    stiffer = connected.watch(connected.submit("windows", edits=[{"row": 9, "column": 9, "scale_couplings": 2}]))
    with pytest.raises(BadInput, match="coefficients were not edited"):
        connected._run("budget", stiffer.id)
    write(model.isel(y=slice(None, None, -1)), tmp_path / "windows.zarr", mode="w")
    with pytest.raises(BadInput, match="grid has changed"):
        state.at_wells(**wells)


@pytest.mark.parametrize("datum", [-25.0, 0.0, 3000.0])
def test_rtol_is_the_imbalance_over_the_outer_flows_whatever_the_datum(datum):
    model = plain(40)
    model = model.assign({name: model[name] + datum for name in ("top", "bottom", "general_head")})
    result = layered.solve(model, rtol=1e-4)
    # So small a job may run on to where heads of 3,000 m leave only rounding.
    assert imbalance(model, result["head"]) == pytest.approx(float(result.relative_residual), rel=1e-3, abs=1e-10)
    assert result.relative_residual <= 1e-4


def test_an_aquifer_at_rest_is_certified_to_its_floor_unless_an_rtol_was_named(connected, tmp_path):
    model = plain(20)
    store = write(model.drop_dims("well").drop_vars(["well_layer", "recharge"]), tmp_path / "rest.zarr")
    (state,) = layered.simulate(store, connected)
    assert abs(state.window() - 25).max() < 1e-8
    assert state.certificate.absolute_residual <= state.certificate.atol <= 2 * state.certificate.rounding_bound
    assert connected._run("verify", state.job.id)["verified"]
    with pytest.raises(NotCertified, match="an absolute tolerance of"):
        layered.solve(store, rtol=1e-8)


def test_time_steps_on_a_cluster_store_what_the_boundaries_bring_and_are_taken_up_again(connected, tmp_path):
    model = plain(60).assign_coords(time=[5, 15]).assign(initial_head=25.0, specific_storage=1e-4)
    model["well_rate"] = model.well_rate * model.time / 5
    states = layered.simulate(write(model, tmp_path / "steps.zarr"), connected)
    capacity, before = 1e-4 * xr.DataArray([10, 5, 35], dims="layer") * model.dx * 80, 25.0
    for state, duration, pumped in zip(states, (5, 10), (300, 900), strict=True):
        heads, net = state.window(), state.budget.inflow - state.budget.outflow
        stored, before = float((capacity * (heads - before)).sum()) / duration, heads
        assert stored == pytest.approx(float(net.drop_sel(boundary="storage").sum()), rel=1e-4)
        assert state.budget.outflow.sel(boundary="wells") == pumped
    assert [it.job.id for it in layered.simulate(tmp_path / "steps.zarr", connected)] == [it.job.id for it in states]


@pytest.mark.filterwarnings("ignore:The data type")
@pytest.mark.parametrize(
    "options",
    [
        {"zarr_format": 2},
        {"encoding": {"k": {"chunks": (1, 6, 6), "shards": (3, 12, 12)}}},
        {"encoding": {"general_head": {"dtype": "int16", "scale_factor": 0.5, "add_offset": 5, "_FillValue": -99}}},
        {"encoding": {"general_head": {"dtype": "float32", "_FillValue": 1e30}}},
        {"zarr_format": 2, "encoding": {"general_head": {"_FillValue": -9999.0}}},
    ],
    ids=["version 2", "sharded", "packed", "a marker for NaN", "a marker in version 2"],
)
def test_every_way_that_xarray_writes_a_model_gives_the_same_heads(tmp_path, options):
    model = plain(24).assign_coords(well=["south", "north"], spatial_ref=0)
    assert imbalance(model, layered.solve(write(model, tmp_path / "m.zarr", **options))["head"]) <= 1.001e-8


def test_a_variable_counts_even_if_it_is_held_as_a_coordinate():
    model = plain(24).assign_coords(well=["south", "north"], spatial_ref=0)
    assert imbalance(model, layered.solve(model.set_coords(["active", "recharge"]))["head"]) <= 1.001e-8


def test_attributes_that_xarray_would_decode_are_honoured(tmp_path):
    model, path = plain(24), tmp_path / "m.zarr"
    lake = (2 * model.general_head).fillna(-9999).assign_attrs(missing_value=[-8888, -9999], scale_factor=[0.5])
    assert imbalance(model, layered.solve(model.assign(general_head=lake))["head"]) <= 1.001e-8
    write(model.assign(top=xr.DataArray(np.int8(-96), attrs={"_Unsigned": "true", "scale_factor": 1 / 16})), path)
    assert imbalance(model, layered.solve(path)["head"]) <= 1.001e-8


@pytest.mark.parametrize("conductance", [1e12, 1e15])
def test_the_rounding_of_a_lake_that_is_held_fast_excuses_no_other_cell(connected, tmp_path, conductance):
    model = plain(200)
    model = model.assign({name: model[name] + 1000 for name in ("top", "bottom", "general_head")})
    model, name = model.assign(general_head_conductance=conductance), f"lake-{conductance:.0f}"
    (first,) = layered.simulate(write(model, tmp_path / f"{name}.zarr"), connected)
    wetter = model.assign(recharge=1.5 * model.recharge)
    night = layered.night(name, write(wetter, tmp_path / "night.zarr"), connected, start=first)
    fixed = wetter.drop_vars(["general_head", "general_head_conductance"]).assign(fixed_head=model.general_head)
    assert np.nanmax(abs(night.window().values - layered.solve(fixed)["head"].values)) < 1e-5


def test_a_method_can_be_named_for_a_model_and_for_a_night(connected, tmp_path):
    model = plain(24)
    (first,) = layered.simulate(store := write(model, tmp_path / "named.zarr"), connected, method="tiers")
    night = layered.night("named", store, connected, method="krylov")
    assert (first.job.method, night.job.method) == ("tiers", "krylov")
    assert imbalance(model, layered.solve(model, method="tiers")["head"]) <= 1.001e-8
    with pytest.raises(BadInput, match="guesswork"):
        layered.solve(model, method="guesswork")
