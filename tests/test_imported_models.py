"""An imported model has MODFLOW's levels, and gives MODFLOW's heads for what it is later given, or refuses that."""

import json

import numpy as np
import pytest
import xarray as xr
from flopy import mf6

from freewheel import BadInput, Error, layered, modflow, solve
from pumped_models import by_import, by_modflow
from test_modflow_drying import overshoot, section

pytestmark = [pytest.mark.filterwarnings("ignore::Warning"), pytest.mark.usefixtures("libmf6")]


def strip(folder, strt, *, on_disv=False, periods=1, idomain=1, convertible=0, **packages):
    """One row of cells, each of which passes 250 for a metre while it is full."""
    made, count = mf6.MFSimulation(sim_ws=folder, verbosity_level=0), len(strt)
    mf6.ModflowTdis(made, nper=periods, perioddata=[(1.0, 1, 1.0)] * periods)
    mf6.ModflowIms(made, outer_dvclose=1e-8, inner_dvclose=1e-10, outer_maximum=200)
    flow, ground = mf6.ModflowGwf(made, modelname="m"), dict(top=50.0, botm=0.0, idomain=idomain)
    if on_disv:
        vertices = [[at, 100.0 * (at // 2), 100.0 * (at % 2)] for at in range(2 * count + 2)]
        cells = [[at, 100 * at + 50.0, 50.0, 4, *(2 * at + it for it in (0, 1, 3, 2))] for at in range(count)]
        mf6.ModflowGwfdisv(flow, nlay=1, ncpl=count, vertices=vertices, cell2d=cells, **ground)
    else:
        mf6.ModflowGwfdis(flow, nrow=1, ncol=count, delr=100.0, delc=100.0, **ground)
    mf6.ModflowGwfnpf(flow, k=5.0, icelltype=convertible), mf6.ModflowGwfic(flow, strt=np.array([strt], float))
    mf6.ModflowGwfoc(flow, head_filerecord="m.hds", saverecord=[("head", "all")])

    def placed(rows):
        return [((0, at) if on_disv else (0, 0, at), *values) for at, *values in rows]

    for kind, by_period in packages.items():
        getattr(mf6, f"ModflowGwf{kind}")(flow, stress_period_data=dict(enumerate(map(placed, by_period))))
    made.write_simulation(silent=True)
    return folder


POND = np.array([[[1, 1, 0, 1, 1, 1]]])


def test_a_wide_model_with_a_dry_cell_is_imported_though_a_boundary_leaves_a_chunk_empty(tmp_path):
    strt = [30.0] * 299 + [-5.0]
    strip(tmp_path, strt, convertible=1, chd=[[(0, 30.0)]])
    heads = by_import(tmp_path).ravel()
    assert heads[:-1] == pytest.approx(30) and np.isnan(heads[-1])


def test_nothing_feeds_a_later_well_on_an_imported_island(connected, tmp_path):
    strip(tmp_path, [30] * 6, idomain=POND, chd=[[(0, 30.0)]], wel=[[(3, 100.0), (5, -100.0)]])
    modflow.to_zarr(tmp_path, tmp_path / "island.zarr")
    connected._run("load", tmp_path / "island.zarr", name="island")
    assert connected.watch(connected.submit("island")).certified
    with pytest.raises(Error, match="not certified|no solution"):
        edits = [{"row": 0, "column": 3, "layer": 0, "add": -500}]
        connected.watch(connected.submit("island", edits=edits, time_limit_s=20))


@pytest.mark.parametrize("convertible", [0, 1])
def test_a_pond_stays_where_the_period_before_left_it(tmp_path, convertible):
    shore = [(0, 45.0)]
    stresses = dict(chd=[shore, [*shore, (5, 30.0)], shore], wel=[[(1, -100.0)]])
    strip(tmp_path, [45] * 6, periods=3, idomain=POND, convertible=convertible, **stresses)
    heads = by_import(tmp_path)
    assert heads[:, 0, 0, 4] == pytest.approx([45, 30, 30], abs=1e-3)
    assert np.nan_to_num(heads, nan=1e30) == pytest.approx(by_modflow(tmp_path), abs=1e-3)


@pytest.mark.parametrize("on_disv", [False, True])
@pytest.mark.parametrize("rate", [0.0, 500.0])
def test_an_island_stands_at_the_mean_of_its_initial_heads(tmp_path, on_disv, rate):
    stresses = dict(chd=[[(0, 30.0)]], wel=[[(1, -10.0), (3, rate), (5, -rate)]])
    strip(tmp_path, [30, 30, 30, 49, 37, 49], on_disv=on_disv, idomain=POND[0] if on_disv else POND, **stresses)
    with pytest.warns(RuntimeWarning, match="nothing holds the level"):
        modflow.to_zarr(tmp_path, store := tmp_path / ("mesh" if on_disv else "store.zarr"))
    heads = solve(store).x if on_disv else layered.solve(store)["head"].values.ravel()
    assert heads[3:] == pytest.approx(45 + rate / 250 * np.array([1, 0, -1]), abs=1e-3)


@pytest.mark.parametrize("convertible", [0, 1])
@pytest.mark.parametrize("rate", [0.0, 500.0])
def test_solve_too_leaves_an_island_at_the_mean_of_its_initial_heads(tmp_path, convertible, rate):
    stresses = dict(chd=[[(0, 30.0)]], wel=[[(1, -10.0), (3, rate), (5, -rate)]])
    strip(tmp_path, [30, 30, 30, 49, 37, 49], periods=2, idomain=POND, convertible=convertible, **stresses)
    with pytest.warns(RuntimeWarning, match="nothing holds the level"):
        steps = modflow.solve(tmp_path, own_equations=True).steps
    for step in steps + modflow.solve(tmp_path).steps:
        heads = step.heads.ravel()[3:]
        assert [heads.mean(), heads[0] - heads[2]] == pytest.approx([45, rate / (125, 112.5)[convertible]], abs=0.1)


def thin(folder):
    return section(folder, [[0] * 3], 40.0, drn=[((0, 0, 2), 1.0, 50.0)])


@pytest.mark.parametrize("build", [overshoot, thin])
def test_a_store_that_is_fitted_to_modflows_heads_takes_no_other_values(connected, tmp_path, build):
    modflow.to_zarr(build(tmp_path), store := tmp_path / "store.zarr")
    model, name = xr.open_zarr(store, consolidated=False).load().drop_encoding(), build.__name__
    connected._run("load", store, name=name)
    assert connected._run("submit", name, stresses=store, wait=True)["certified"]
    heads = layered.solve(model.transpose("x", "y", ...))["head"].values
    assert np.nan_to_num(heads, nan=-1e30).ravel() == pytest.approx(by_modflow(tmp_path).ravel(), abs=1e-4)

    (model[["fixed_head"]] + 1).to_zarr(night := tmp_path / "night.zarr", write_empty_chunks=True)
    (changes := tmp_path / "changes.json").write_text(json.dumps([{"variable": "k", "scale": 2}]))
    for attempt in (
        lambda: layered.solve(model.assign(recharge=1e-3)),
        lambda: layered.solve(model.assign_coords(x=2 * model.x.values, dx=("x", 2 * model.dx.values))),
        lambda: layered.solve(model.assign(fixed_head=model.fixed_head + 1)),
        lambda: connected.submit(name, edits=[{"row": 0, "column": 1, "layer": 0, "add": 5}]),
        lambda: connected.submit(name, np.ones(heads.size)),
        lambda: connected._run("submit", name, stresses=night),
        lambda: connected._run("submit", name, changes=changes),
    ):
        with pytest.raises(BadInput, match="fitted.*--own-equations"):
            attempt()
    assert layered.solve(model.assign(recharge=1e-3).drop_vars("fitted_to_modflow"))["head"].sum() > np.nansum(heads)


def test_nor_does_it_take_other_times_or_another_start(connected, tmp_path):
    simulation = mf6.MFSimulation(sim_ws=tmp_path, verbosity_level=0)
    mf6.ModflowTdis(simulation, perioddata=[(30.0, 1, 1.0)])
    mf6.ModflowIms(simulation)
    flow = mf6.ModflowGwf(simulation)
    mf6.ModflowGwfdis(flow, nlay=2, nrow=1, ncol=6, delr=100.0, delc=100.0, top=50.0, botm=[20.0, 0.0])
    mf6.ModflowGwfnpf(flow, k=5.0, icelltype=1)
    mf6.ModflowGwfic(flow, strt=15.0)
    mf6.ModflowGwfsto(flow, iconvert=1, ss=0.0, sy=0.2, transient={0: True})
    mf6.ModflowGwfchd(flow, stress_period_data=[((1, 0, 0), 16.0)])
    simulation.write_simulation(silent=True)
    modflow.to_zarr(tmp_path, store := tmp_path / "store.zarr")
    model = xr.open_zarr(store, consolidated=False).load().drop_encoding()
    assert layered.solve(model)["head"].max() == pytest.approx(16)
    xr.full_like(model.initial_head, 40.0).to_dataset(name="head").to_zarr(
        start := tmp_path / "start.zarr", write_empty_chunks=True
    )
    for attempt in (
        lambda: layered.solve(model.assign_coords(time=[3000.0])),
        lambda: connected._run("simulate", store, name=tmp_path.name, from_heads=start),
    ):
        with pytest.raises(BadInput, match="fitted.*--own-equations"):
            attempt()


def test_nor_does_such_a_mesh(connected, tmp_path):
    strip(tmp_path, [1.5] * 3, on_disv=True, convertible=1, chd=[[(0, 10.0)]], wel=[[(1, -1.0), (2, -60.0)]])
    modflow.to_zarr(tmp_path, mesh := tmp_path / "mesh")
    connected._run("load", mesh, name="mesh")
    with pytest.raises(BadInput, match="fitted.*--own-equations"):
        connected.submit("mesh", edits=[{"unknown": 1, "add": 50}])
    for door in lambda b: connected.submit("mesh", b), lambda b: solve(mesh, b), lambda b: connected.load("b", mesh, b):
        with pytest.raises(BadInput, match="fitted.*--own-equations"):
            door(np.ones(3))
    tables = dict(np.load(mesh / "aquifer.npz"))
    np.savez(mesh / "aquifer.npz", **tables)
    assert solve(mesh).x == pytest.approx(by_modflow(tmp_path).ravel().clip(0), abs=1e-5)
    np.savez(mesh / "aquifer.npz", **tables | {"wells": [[1, 50.0]]})
    with pytest.raises(BadInput, match="fitted.*--own-equations"):
        solve(mesh)
