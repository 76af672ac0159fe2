"""A model that another steps through BMI and XMI has the heads of a store with the same values, here and on a cluster."""

import itertools
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import bmi_tester
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import freewheel
from freewheel import BadInput, NotCertified, Unavailable, layered
from freewheel.coupling import Aquifer
from lab import wait_until
from lab.build import ROOT
from local_cluster import LocalCluster

pytestmark = pytest.mark.filterwarnings("ignore:The data type .* does not have a Zarr V3 specification")

STEPS = 4
IN_BLOCKS = 5
"""A valley that is so many times finer is cut into a block for each thread, up to five."""
CLOSE = {"rtol": 1e-9}


def valley(table=True, fine=1):
    """With falling y, stretched x, inactive cells, systems, wells, observations, dates and steps of three lengths."""
    widths = np.linspace(60, 140, 50 * fine) / fine
    y = np.arange(4000 - 50 / fine, 0, -100 / fine)
    model = xr.Dataset(coords={"layer": [1, 2], "y": y, "x": widths.cumsum() - widths / 2})
    model["dx"], model["time"] = ("x", widths), pd.date_range("2024-01-31", periods=STEPS, freq="ME")
    model["top"], model["bottom"] = 12 + model.x / 1000, ("layer", [0.0, -40.0])
    model["k"], model["convertible"] = ("layer", [8.0, 20.0], {"units": "m/d"}), table & (model.layer == 1)
    model["active"] = ~((model.y > 3000) & (model.x > 4000)) & ~((model.y < 300) & (model.layer == 1))
    column, first = xr.DataArray(np.arange(50 * fine) // fine, dims="x"), model.layer == 1
    stages = [xr.where((column == at) & first, 8.0, np.nan) for at in (3, 30)]
    model["river_stage"] = xr.concat(stages, pd.Index(["main", "canal"], name="river_system"))
    model["drain_elevation"] = xr.where(first & (column > 40), 9.0, np.nan)
    model["general_head"] = xr.where(~first & (column == 49), 8.5, np.nan)
    model["fixed_head"] = xr.where(~first & (column == 0), 8.0, np.nan)
    model["recharge"] = xr.DataArray([2e-3, 1e-3, 0.0, 5e-4], dims="time") * (1 + model.y / 4000)
    model["well_rate"] = ("time", "well"), -np.arange(100.0, 900, 100).reshape(STEPS, 2)
    model = model.assign(well=["west", "east"], well_x=("well", [900, 3500]), well_y=1550, well_layer=2)
    model = model.assign(observation=["B7"], observation_x=1800, observation_y=620, observation_layer=1)
    model = model.assign(river_conductance=200.0, river_bottom=6.0, drain_conductance=20.0)
    model = model.assign(evapotranspiration_rate=1e-3, evapotranspiration_surface=11.0, evapotranspiration_depth=3.0)
    return model.assign(general_head_conductance=30.0, initial_head=9.0, specific_storage=1e-4, specific_yield=0.2)


def flat(model, name, step=None):
    """As BMI has it."""
    base, _, system = name.partition("/")
    values = model[base].isel(time=step, missing_dims="ignore") if step is not None else model[base]
    values = values.sel(river_system=system) if system and "river_system" in values.dims else values
    if "well" in base and base != "well_flow" or base == "observation_head":
        return values.values.astype(float)
    is_flat = (
        base in ("recharge", "water_table", "top") or base.startswith("evapotranspiration_") and "flow" not in base
    )
    axes = ["y", "x"] if is_flat else ["layer", "y", "x"]
    values = values.sum("river_system") if "river_system" in values.dims else values
    return values.broadcast_like(model[axes]).transpose(*axes).values.astype(float).ravel()


def assert_has_heads(aquifer, result, step):
    np.testing.assert_allclose(aquifer.get_value("head"), flat(result, "head", step), atol=1e-6, rtol=0)


@pytest.fixture(params=["here", "cluster"])
def couple(request, tmp_path):
    """Opens a coupling, which must leave nothing behind."""
    cluster, opened = request.getfixturevalue("connected") if request.param == "cluster" else None, []

    def couple(model, **settings):
        layered.save(model, store := tmp_path / f"{len(opened)}.zarr")
        opened.append(Aquifer(cluster=cluster, **CLOSE | settings))
        opened[-1].initialize(store)
        return opened[-1]

    yield couple
    for aquifer in opened:
        aquifer.finalize()
    assert not cluster or (cluster.jobs(), cluster.models()) == ([], [])


@pytest.fixture
def aquifer():
    with Aquifer(**CLOSE) as aquifer:
        aquifer.initialize(valley())
        yield aquifer


@pytest.mark.parametrize("table", [False, True])
def test_a_loop_of_update_gives_all_that_a_simulation_does(couple, table):
    model = valley(table, IN_BLOCKS if table else 1)
    aquifer, result, past = couple(model), layered.solve(model, flows=True, **CLOSE), None
    names = set(aquifer.get_output_var_names()) - {"active", "top", "bottom", "area"}
    assert names >= {"head", "water_table", "river_flow/canal", "storage_flow", "flow_by_well", "observation_head"}
    pointers = {name: aquifer.get_value_ptr(name) for name in names}
    for step in range(STEPS):
        aquifer.update()
        assert_has_heads(aquifer, result, step)
        for name, pointer in pointers.items():
            np.testing.assert_allclose(pointer, flat(result, name, step), atol=1e-4, rtol=0, err_msg=name)
        np.testing.assert_allclose(aquifer.budget.inflow, result.inflow[step].sel(boundary=aquifer.budget.boundary))
        assert aquifer.verify()["verified"] and aquifer.date.startswith(str(model.time.values[step])[:10])
        assert not past or aquifer._job().json["past_hash"] == past
        past = aquifer.certificate.vector_hash
    assert aquifer.get_current_time() == aquifer.get_end_time() == 121


def varied(model, name, amount):
    """The model with a variable that differs from place to place and, if it can, from step to step."""
    base, _, system = name.partition("/")
    random = np.random.default_rng(1)
    axes = ["y", "x"] if base == "recharge" or base.startswith("evapo") else ["layer", "y", "x"]
    axes = (["well"] if base == "well_rate" else axes) + ([] if base.startswith("specific") else ["time"])
    noise = amount * xr.DataArray(random.random([model.sizes[axis] for axis in axes]), dims=axes)
    return model.assign({base: model[base] + (noise * (model.river_system == system) if system else noise)})


AMOUNTS = {
    "recharge": -2e-3,
    "well_rate": -500,
    "river_stage/canal": 1,
    "river_conductance/main": 300,
    "river_bottom/main": 1.9,
    "drain_elevation": -1,
    "general_head": 1,
    "fixed_head": 1,
    "evapotranspiration_rate": 2e-3,
    "specific_storage": 1e-3,
    "specific_yield": -0.1,
}


@pytest.mark.parametrize(
    "names",
    [[it] for it in AMOUNTS if "bottom" not in it] + [list(AMOUNTS)],
    ids=lambda it: it[0] if len(it) == 1 else "all",
)
def test_what_is_set_acts_as_it_would_in_the_store(couple, names):
    model = wanted = valley(fine=IN_BLOCKS if len(names) > 1 else 1)
    for name in names:
        wanted = varied(wanted, name, AMOUNTS[name])
    aquifer, unset, result = couple(model), couple(model), layered.solve(wanted, **CLOSE)
    for step in range(STEPS):
        for name in names:
            if step % 2:
                aquifer.get_value_ptr(name)[:] = flat(wanted, name, step)
            else:
                aquifer.set_value(name, flat(wanted, name, step))
        aquifer.update()
        assert_has_heads(aquifer, result, step)
        np.testing.assert_allclose(aquifer.budget.inflow, result.inflow[step].sel(boundary=aquifer.budget.boundary))
        assert aquifer.verify()["verified"]
    unset.update_until(unset.get_end_time())
    assert np.nanmax(abs(aquifer.get_value("head") - unset.get_value("head"))) > 1e-3


def test_a_linear_model_takes_them_too_and_proves_its_errors(couple):
    switching = [name for name in valley() if name.startswith(("river", "drain", "evapo"))]
    model = wanted = valley(table=False).drop_vars([*switching, "river_system"])
    amounts = {"recharge": 1e-3, "general_head": 1, "general_head_conductance": 50, "specific_storage": 1e-3}
    for name, amount in amounts.items():
        wanted = varied(wanted, name, amount)
    aquifer, result = couple(model, max_error=1e-6), layered.solve(wanted, **CLOSE)
    for step in range(STEPS):
        for name in amounts:
            aquifer.set_value(name, flat(wanted, name, step))
        aquifer.update()
        assert_has_heads(aquifer, result, step)
        assert aquifer.certificate.error_bound <= 1e-6


def test_a_well_that_runs_dry_is_warned_of_and_gives_what_it_can(couple):
    """It is a table of one row, with no dimension."""
    model = valley().isel(well=0, drop=True).assign(well_layer=1, k_vertical=0.01, upstream_weighting=True)
    aquifer = couple(model, rtol=1e-8)
    aquifer.set_value("well_rate", [-1e5])
    with pytest.warns(RuntimeWarning, match="step 0"):
        aquifer.update()
    assert -5e4 < aquifer.get_value("flow_by_well")[0] == pytest.approx(aquifer.get_value("well_flow").sum())


def test_new_storage_counts_for_the_heads_before_the_step_too(couple):
    model = valley().drop_vars("time").assign(time=[10.0, 20, 30, 40])
    aquifer = couple(model)
    aquifer.update()
    before = (("layer", "y", "x"), aquifer.get_value("head").reshape(aquifer.get_var_shape("head")))
    second = model.isel(time=[1]).assign(time=[10.0], initial_head=before, specific_yield=0.05, specific_storage=1e-3)
    for name in ("specific_yield", "specific_storage"):
        aquifer.get_value_ptr(name)[:] = second[name].item()
    aquifer.update()
    assert_has_heads(aquifer, layered.solve(second, **CLOSE), 0)


def test_a_value_holds_until_it_is_reset_and_the_others_follow_the_model(couple):
    model = valley()
    wanted, aquifer = model.copy(deep=True), couple(model)
    wanted["recharge"] = model.recharge.broadcast_like(model.x).transpose("time", "y", "x").copy()
    wanted.well_rate[1:3, 0], wanted.recharge[1:3, 20] = -2000, 0.02
    result, recharge = layered.solve(wanted, **CLOSE), aquifer.get_value_ptr("recharge")
    for step in range(STEPS):
        if step == 1:
            aquifer.set_value_at_indices("well_rate", [0], [-2000])
            recharge.reshape(40, 50)[20] = 0.02
        elif step == 3:
            aquifer.reset_value("well_rate"), aquifer.reset_value("recharge")
        assert (recharge == flat(wanted, "recharge", step)).all()
        assert (aquifer.get_value("well_rate") == wanted.well_rate[step]).all()
        aquifer.update()
        assert_has_heads(aquifer, result, step)


def test_stresses_along_periods_apply_unless_they_are_set(couple):
    model = valley()
    by_period = model.recharge.isel(time=[0, 2], drop=True).drop_vars("time").rename(time="period")
    model = model.assign(recharge=by_period, step_period=("time", [0, 0, 1, 1]))
    wanted = varied(model, "well_rate", -500)
    aquifer, result = couple(model), layered.solve(wanted, **CLOSE)
    recharge = aquifer.get_value_ptr("recharge")
    for step in range(STEPS):
        assert (recharge == flat(model.isel(period=step // 2), "recharge")).all()
        aquifer.set_value("well_rate", flat(wanted, "well_rate", step))
        aquifer.update()
        assert_has_heads(aquifer, result, step)


def test_a_window_is_all_that_is_exchanged(couple):
    model = valley(fine=IN_BLOCKS)
    aquifer = couple(model, x=(2000, 4500), y=(3500, 1000))
    inside = {"x": slice(2000, 4500), "y": slice(3500, 1000)}
    is_inside = model.x.isin(model.x.sel(x=inside["x"])) & model.y.isin(model.y.sel(y=inside["y"]))
    wanted = varied(varied(model, "recharge", 5e-3), "river_stage/canal", 1)
    wanted = model.assign({it: wanted[it].where(is_inside, model[it]) for it in ("recharge", "river_stage")})
    result, wanted = layered.solve(wanted, flows=True, **CLOSE).sel(inside), wanted.sel(inside)
    assert (aquifer.get_grid_x(0, np.empty(wanted.x.size)) == wanted.x).all()
    for step in range(STEPS):
        aquifer.set_value("recharge", wanted.recharge[{"time": step}].transpose("x", "y"))
        aquifer.set_value("river_stage/canal", flat(wanted, "river_stage/canal", step))
        aquifer.update()
        assert_has_heads(aquifer, result, step)
        np.testing.assert_allclose(aquifer.get_value("flow_x"), flat(result, "flow_x", step), atol=1e-4)
    np.testing.assert_allclose(aquifer.get_value("flow_by_well"), [np.nan, -800])


def test_a_solve_is_not_true_while_an_observation_outside_the_window_moves(couple):
    model = xr.Dataset(coords={"layer": [1], "y": np.arange(50, 1000, 100), "x": np.arange(50, 6000, 100), "time": [1]})
    model = model.assign(top=10.0, bottom=-10.0, k=5.0, initial_head=5.0, specific_storage=1e-3)
    model = model.assign(well_layer=1, well_x=("well", [5550.0]), well_y=450.0, well_rate=("well", [-100.0]))
    model = model.assign(observation_x=("observation", [5550.0]), observation_y=450.0, observation_layer=1)
    aquifer = couple(model, x=(0, 1500))
    aquifer.prepare_time_step()
    aquifer.prepare_solve()
    while not aquifer.solve():
        aquifer.set_value("well_rate", -300 * (aquifer.get_value("observation_head") - 3))
    assert aquifer.get_value("well_rate") == pytest.approx(-300 * (aquifer.get_value("observation_head") - 3), abs=0.1)


def test_a_step_with_no_flows_is_certified_unless_a_relative_tolerance_is_named_as_in_a_simulation(couple):
    model = xr.Dataset(coords={"layer": [1], "y": np.arange(50, 1000, 100), "x": np.arange(50, 6000, 100), "time": [1]})
    model = model.assign(top=10.0, bottom=-10.0, k=5.0, initial_head=5.0, specific_storage=1e-3, recharge=0.0)
    (aquifer := couple(model, rtol=None)).update()
    assert_has_heads(aquifer, layered.solve(model), 0)
    for solve in couple(model).update, lambda: layered.solve(model, **CLOSE):
        with pytest.raises(NotCertified, match="an absolute tolerance of"):
            solve()


def settle(aquifer, rain, meanwhile=lambda: None):
    """One step under a soil whose roots take more from a high water table. Returns the recharge of each solve."""
    level, recharge, given = aquifer.get_value_ptr("water_table"), aquifer.get_value_ptr("recharge"), []
    aquifer.prepare_time_step()
    aquifer.prepare_solve()
    while not given or not aquifer.solve():
        meanwhile()
        recharge[:] = rain - np.interp(level, [8, 11], [0, 4e-3])
        given.append(recharge.copy())
    aquifer.finalize_solve()
    aquifer.finalize_time_step()
    return given


def with_recharges(model, recharges):
    return model.assign(recharge=(("time", "y", "x"), np.nan_to_num(np.reshape(recharges, (STEPS, model.y.size, -1)))))


def test_solve_is_true_only_once_the_heads_stop_moving_and_earlier_solves_leave_no_trace(couple):
    model = valley().assign(active=True)
    aquifer, recharges, heads = couple(model, closure=1e-6), [], []
    for _ in range(STEPS):
        given = settle(aquifer, 4e-3)
        assert len(given) > 3
        np.testing.assert_allclose(
            given[-1], 4e-3 - np.interp(aquifer.get_value("water_table"), [8, 11], [0, 4e-3]), atol=1e-8
        )
        recharges.append(given[-1]), heads.append(aquifer.get_value("head"))
    result = layered.solve(with_recharges(model, recharges), **CLOSE)
    np.testing.assert_allclose(heads, result["head"].values.reshape(STEPS, -1), atol=1e-6, rtol=0)


def test_the_first_solve_is_false_and_one_with_no_new_values_is_true_for_nothing(aquifer):
    aquifer.prepare_time_step(31)
    aquifer.prepare_solve(1)
    assert aquifer.solve(1) is False
    job = aquifer._job()
    aquifer.get_value_ptr("recharge")[:] *= 1
    assert aquifer.solve(1) is True and aquifer._job() is job and aquifer.get_current_time() == 0


def test_a_step_that_is_not_certified_raises_and_can_be_taken_again(couple):
    """Its second step is steady, and water that falls on an island has nowhere to go."""
    model = valley(table=False).drop_vars([it for it in valley() if it.startswith("evapo")])
    model["active"] = model.active & (model.y != 250)
    for name in ("river_stage", "drain_elevation", "general_head", "fixed_head"):
        model[name] = model[name].where(model.y > 250)
    model = model.assign(recharge=model.recharge.where(model.y > 250, 0), transient=("time", [True, False, True, True]))
    aquifer, result = couple(model), layered.solve(model, **CLOSE)
    head = aquifer.get_value_ptr("head")
    aquifer.update()
    before, certificate = head.copy(), aquifer.certificate
    aquifer.set_value("recharge", np.full(2000, 1e-3))
    with pytest.raises(NotCertified):
        aquifer.update()
    assert np.array_equal(head, before, equal_nan=True)
    assert (aquifer.get_current_time(), aquifer.certificate) == (31, certificate)

    aquifer.reset_value("recharge")
    aquifer.prepare_time_step(), aquifer.prepare_solve(), aquifer.solve()
    aquifer.set_value("recharge", np.full(2000, 1e-3))
    with pytest.raises(NotCertified):
        aquifer.solve()
    with pytest.raises(BadInput, match="no certified solve of its latest values"):
        aquifer.finalize_solve()
    aquifer.reset_value("recharge")
    aquifer.solve(), aquifer.finalize_solve(), aquifer.finalize_time_step()
    assert_has_heads(aquifer, result, 1)


def test_grids_units_and_the_starting_state_are_the_models(aquifer):
    model = valley()
    assert aquifer.get_grid_shape(aquifer.get_var_grid("head"), np.empty(3, int)).tolist() == [2, 40, 50]
    assert aquifer.get_grid_shape(aquifer.get_var_grid("recharge"), np.empty(2, int)).tolist() == [40, 50]
    for axis, get in {"layer": aquifer.get_grid_z, "y": aquifer.get_grid_y, "x": aquifer.get_grid_x}.items():
        assert (get(0, np.empty(model.sizes[axis])) == model[axis]).all()
    wells = aquifer.get_var_grid("well_rate")
    assert aquifer.get_grid_names(wells) == ("west", "east")
    assert aquifer.get_grid_x(wells, np.empty(2)).tolist() == [900, 3500]
    for name in ["active", "top", "bottom", *aquifer.get_input_var_names()]:
        np.testing.assert_array_equal(aquifer.get_value(name), flat(model, name, 0), err_msg=name)
    np.testing.assert_allclose(aquifer.get_value("area"), np.tile(100 * model.dx, 40))
    heads = model.assign(head=model.fixed_head.fillna(9.0).where(model.active))
    np.testing.assert_array_equal(aquifer.get_value("head"), flat(heads, "head"))
    level = heads["head"].sel(layer=1).fillna(heads["head"].sel(layer=2))
    np.testing.assert_array_equal(aquifer.get_value("water_table"), level.transpose("y", "x").values.ravel())
    units = {"head": "m", "recharge": "m d-1", "river_conductance/main": "m2 d-1", "river_flow/main": "m3 d-1"}
    units |= {"specific_storage": "m-1", "specific_yield": "1", "area": "m2", "well_rate": "m3 d-1"}
    assert {name: aquifer.get_var_units(name) for name in units} == units
    assert (aquifer.get_time_units(), aquifer.get_time_step(), aquifer.date[:10]) == ("d", 31, "2023-12-31")


@pytest.mark.parametrize(("stated", "units"), [({"units": "ft/s"}, ("ft s-1", "s")), ({}, ("", ""))])
def test_other_units_are_told_and_none_are_made_up(stated, units):
    with Aquifer() as aquifer:
        aquifer.initialize(valley().drop_vars("time").assign(time=[1.0, 2, 3, 4], k=((), 5.0, stated)))
        assert (aquifer.get_var_units("recharge"), aquifer.get_time_units()) == units


def test_bad_calls_get_clear_errors_and_change_nothing(aquifer):
    stages = aquifer.get_value("river_stage/main")
    refusals = {
        "no variable 'rain'. Its inputs are .* recharge": lambda: aquifer.set_value("rain", np.zeros(2000)),
        "head is an output": lambda: aquifer.set_value("head", np.zeros(4000)),
        r"2000 values, flat or of the shape \(40, 50\)": lambda: aquifer.set_value("recharge", np.zeros((50, 40))),
        "needs an array of 4000 values": lambda: aquifer.get_value("head", np.zeros(3)),
        "array of float64 to go into": lambda: aquifer.get_value("head", np.zeros(4000, int)),
        "must be real numbers": lambda: aquifer.set_value("well_rate", ["a", "b"]),
        "recharge cannot be nan at y 3950.0, x 30.0": lambda: aquifer.set_value("recharge", np.full(2000, np.nan)),
        "well_rate cannot be inf at well east": lambda: aquifer.set_value_at_indices("well_rate", [1], [np.inf]),
        "main cannot be nan at layer 1": lambda: aquifer.set_value("river_stage/main", stages * np.nan),
        "from 0 to 1": lambda: aquifer.set_value_at_indices("well_rate", [-1], [0.0]),
        "no grid 7": lambda: aquifer.get_grid_rank(7),
        "solve is out of order; call update or prepare_time_step": aquifer.solve,
        "finalize_time_step is out of order": aquifer.finalize_time_step,
        "cannot last 5": lambda: aquifer.prepare_time_step(5),
        "the nearest time is 60": lambda: aquifer.update_until(50),
        "no step has been solved": lambda: aquifer.certificate,
        "open already": lambda: aquifer.initialize(valley()),
        "call initialize first": Aquifer().update,
        "no setting 'clossure'": lambda: Aquifer(clossure=1),
        "with a coordinate time": lambda: Aquifer().initialize(valley().isel(time=0, drop=True)),
        "no cell has its centre": lambda: Aquifer(x=(-9, -1)).initialize(valley()),
        "cannot read": lambda: Aquifer().initialize("absent.zarr"),
    }
    for message, call in refusals.items():
        with pytest.raises(BadInput, match=message):
            call()
    with pytest.raises(ValueError, match="read-only"):
        aquifer.get_value_ptr("head")[0] = 1
    for name, wrong, message in [("recharge", np.nan, "cannot be nan"), ("specific_storage", -1, "storage")]:
        aquifer.get_value_ptr(name)[1000] = wrong
        with pytest.raises(BadInput, match=message):
            aquifer.update()
        aquifer.reset_value(name)

    aquifer.prepare_time_step()
    with pytest.raises(BadInput, match="update is out of order; call prepare_solve"):
        aquifer.update()
    aquifer.do_time_step(), aquifer.finalize_time_step(), aquifer.update_until(121)
    assert_has_heads(aquifer, layered.solve(valley(), **CLOSE), STEPS - 1)
    with pytest.raises(BadInput, match="time has ended"):
        aquifer.update()


def test_ctrl_c_during_a_step_leaves_it_to_be_taken_again(aquifer):
    solver, result = aquifer._session.pipe._process, layered.solve(valley(), **CLOSE)
    solver.send_signal(signal.SIGSTOP)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.5, signal.pthread_kill, [threading.get_ident(), signal.SIGINT]).start()
        aquifer.update()
    solver.send_signal(signal.SIGCONT)
    aquifer.update()
    assert_has_heads(aquifer, result, 0)
    solver.kill()
    with pytest.raises(Unavailable, match="the solver ended"):
        aquifer.update()


def test_a_cluster_keeps_only_the_last_step_and_the_latest_solve(connected, tmp_path):
    layered.save(valley(), tmp_path / "valley.zarr")
    url, credentials = connected.urls[0], connected.credentials
    text = (
        f'model = "valley.zarr"\nname = "kept"\nclosure = 1e-3\n[cluster]\nurl = "{url}"\ncredentials = "{credentials}"'
    )
    (tmp_path / "valley.toml").write_text(text)
    with Aquifer() as aquifer:
        aquifer.initialize(tmp_path / "valley.toml")
        for _ in range(3):
            settle(aquifer, 3e-3, lambda: wait_until(lambda: len(connected.jobs()) <= 2, "old jobs to go"))
        state = aquifer.state
        assert state.time == 91
        np.testing.assert_array_equal(state.window().values.ravel(), aquifer.get_value("head"))
        aquifer.prepare_time_step(), aquifer.do_time_step()
    assert [job.id for job in connected.jobs()] == [state.job.id]
    assert connected._run("verify", state.job.id)["verified"]
    with Aquifer(cluster=connected, name="kept", after=state) as aquifer:
        aquifer.initialize(tmp_path / "valley.zarr")
        assert aquifer.get_current_time() == 91
        np.testing.assert_array_equal(state.window().values.ravel(), aquifer.get_value("head"))
        aquifer.update()
        assert aquifer.state.job.json["past_hash"] == state.certificate.vector_hash and aquifer.state.time == 121
    with pytest.raises(BadInput, match="no step of this model"):
        Aquifer(cluster=connected, name="kept-2", after=state).initialize(tmp_path / "valley.zarr")
    connected._discard(lambda model: model.name.startswith("kept"))


def test_a_coupling_goes_on_from_any_step_of_a_simulation(connected, tmp_path):
    layered.save(valley(), store := tmp_path / "spun.zarr")
    states = layered.simulate(store, connected, **CLOSE)
    for before, wanted in itertools.pairwise(states):
        with Aquifer(cluster=connected, name="spun", after=before, **CLOSE) as aquifer:
            aquifer.initialize(store)
            aquifer.update()
            np.testing.assert_allclose(aquifer.get_value("head"), wanted.window().values.ravel(), atol=1e-6)
    assert {it.job.id for it in states} < {job.id for job in connected.jobs()}
    connected._discard(lambda model: model.name == "spun")


def test_values_are_sent_once_and_found_at_any_holder_or_else_sent_again(tmp_path):
    model = valley(fine=IN_BLOCKS)
    wanted = varied(model, "specific_yield", -0.1)
    layered.save(model, store := tmp_path / "valley.zarr")
    with LocalCluster(tmp_path / "home", "--sites", 1, "--workers", 2) as local:

        def held():
            sheets = [it for change in aquifer._job().json["changes"]["changes"] for _, it in change["set"]["sent"]]
            answers = {
                (api, it): local.call("GET", f"/v1/sheets?hash={it}", api=api) for api in local.apis for it in sheets
            }
            return {place: body for place, (status, body) in answers.items() if status == 200}

        def put(api, body, replaces=None):
            query, kind = f"?replaces={replaces}" if replaces else "", {"Content-Type": "application/octet-stream"}
            local.ask("PUT", f"/v1/sheets{query}", body, api=api, headers=kind)

        with Aquifer(cluster=freewheel.connect(local.apis, local.authority.parent), **CLOSE) as aquifer:
            aquifer.initialize(store)
            aquifer.set_value("specific_yield", flat(wanted, "specific_yield"))
            aquifer.update()
            sent = held()
            for (api, sheet), body in sent.items():
                put(api, body[:-1] + b"\0", replaces=sheet), put(next(it for it in local.apis if it != api), body)
            moved = held()
            aquifer.update()
            assert len(sent) > 1 and held() == moved != sent

            for (api, sheet), body in moved.items():
                put(api, body[:-1] + b"\0", replaces=sheet)
            assert not held()
            aquifer.update_until(121)
            assert set(held().values()) == set(sent.values())
            assert_has_heads(aquifer, layered.solve(wanted, **CLOSE), STEPS - 1)


def test_a_coupler_that_is_killed_leaves_nothing_on_its_cluster(connected, tmp_path):
    layered.save(valley(), store := tmp_path / "valley.zarr")
    script = f"""import os, freewheel, freewheel.coupling
aquifer = freewheel.coupling.Aquifer(cluster=freewheel.{connected!r})
aquifer.initialize({str(store)!r}), aquifer.update(), print(len(aquifer.state.cluster.jobs()), flush=True)
os.kill(os.getpid(), 9)"""
    environment = os.environ | {"PYTHONPATH": str(ROOT / "python")}
    assert subprocess.run([sys.executable, "-c", script], env=environment, stdout=subprocess.PIPE).stdout == b"1\n"
    wait_until(lambda: not connected.models(), "the model to go")


@pytest.mark.parametrize("victim", range(3))
def test_a_killed_worker_costs_only_time_though_it_had_the_values(tmp_path, victim):
    """The storage is sent once, so it is lost with the worker."""
    model = valley(fine=IN_BLOCKS).assign(active=True)
    wanted = varied(model, "specific_yield", -0.1)
    layered.save(model, store := tmp_path / "valley.zarr")
    with LocalCluster(tmp_path / "home", "--sites", 1, "--workers", 3) as local:
        cluster, recharges = freewheel.connect(local.apis, local.authority.parent), []
        worker = f"worker{victim}"
        with Aquifer(cluster=cluster, closure=1e-2, **CLOSE) as aquifer:
            aquifer.initialize(store)
            aquifer.set_value("specific_yield", flat(wanted, "specific_yield"))
            for step in range(STEPS):
                if step == 1:
                    threading.Timer(0.1, local.kill, [worker]).start()
                recharges.append(settle(aquifer, 4e-3)[-1])
            assert not local.is_running(worker) and aquifer.verify()["verified"]
            assert_has_heads(aquifer, layered.solve(with_recharges(wanted, recharges), **CLOSE), STEPS - 1)
        assert (cluster.jobs(), cluster.models()) == ([], [])


def test_the_public_tester_of_bmi_passes(tmp_path):
    valley().to_netcdf(tmp_path / "valley.nc")
    command = [
        sys.executable,
        "-m",
        "bmi_tester",
        "freewheel.coupling:Aquifer",
        "--root-dir=.",
        "--config-file=valley.nc",
    ]
    environment = {name: it for name, it in os.environ.items() if not name.startswith("PYTEST")}
    # It runs pytest, which would otherwise take the settings of whatever folder its package is installed under.
    (tmp_path / "pytest.ini").touch()
    options = (
        f"-c {tmp_path / 'pytest.ini'} --confcutdir {Path(bmi_tester.__file__).parent} --basetemp {tmp_path / 'runs'}"
    )
    environment |= {"PYTHONPATH": str(ROOT / "python"), "PYTEST_ADDOPTS": options}
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout.count(" passed") >= 4, done.stdout + done.stderr
