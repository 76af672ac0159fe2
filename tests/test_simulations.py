"""Transient models whose steps a cluster takes by itself. Every step is checked against the one before it."""

import shutil

import numpy as np
import pytest
import xarray as xr

from freewheel import BadInput, layered
from lab import Cluster, Fleet, Lab
from lab.waiting import wait_until
from province import Province
from province_store import write as write_province
from test_zarr import plain, write


def transient(times):
    return plain(60).assign_coords(time=times).assign(initial_head=25.0, specific_storage=1e-4, specific_yield=0.1)


def models_of(cluster, name):
    return sorted(model.name for model in cluster.models() if model.name.startswith(name))


def check_months(province, heads):
    for month, (before, after) in enumerate(zip([None, *heads], heads)):
        assert province.relative_residual(after, month, before) <= 1e-8, month
    assert province.relative_residual(heads[2], 2, heads[0]) > 1e-3


@pytest.mark.parametrize("physics", ["linear", "table"])
def test_steps_of_one_length_share_one_model_and_each_balances_its_water(connected, tmp_path, physics):
    province = Province(70, seed=2, physics=physics)
    write_province(province, store := tmp_path / f"{physics}-months.zarr", months=4)
    layered.seal(store)
    states = layered.simulate(store, connected)
    check_months(province, [state.window().transpose("y", "x", "layer").values for state in states])
    assert models_of(connected, store.stem) == [store.stem]
    jobs = [state.job.json for state in states]
    assert [job["past_hash"] for job in jobs] == [None, *(job["vector_hash"] for job in jobs[:-1])]
    connected.delete(states[-2].job)
    assert connected._run("verify", jobs[-1]["id"])["verified"]
    budget = states[-1].budget
    assert "edits" not in budget.boundary and float(budget.inflow.sum()) == pytest.approx(float(budget.outflow.sum()))


@pytest.mark.parametrize("physics", ["linear", "drains"])
def test_a_bound_on_a_steps_error_is_of_its_own_equations(connected, tmp_path, physics):
    province = Province(70, seed=5, physics=physics)
    write_province(province, store := tmp_path / f"bounded-{physics}.zarr", months=3)
    layered.seal(store)
    states = layered.simulate(store, connected, rtol=1e-8, max_error=1e-4)
    check_months(province, [state.window().transpose("y", "x", "layer").values for state in states])
    assert all(state.job.json["error_bound"] <= 1e-4 for state in states)


@pytest.mark.parametrize("change", ["lengths", "boundaries", "wells in a water table"])
def test_steps_with_other_rows_agree_with_those_that_a_client_sends_and_only_kept_ones_stay(
    connected, tmp_path, change
):
    model = transient([5, 15, 20, 30, 31] if change == "lengths" else [5, 10, 15, 20, 25])
    if change == "boundaries":
        model["general_head"] = model.general_head + model.time / 10
    if change == "wells in a water table":
        model = model.assign(
            top=30.0, convertible=model.layer == 1, well_layer=1, well_rate=model.well_rate * model.time / 99
        )
    name = change.split()[0]
    states = layered.simulate(write(model, tmp_path / f"{name}.zarr"), connected, keep=[2])
    assert [state.time for state in states] == list(model.time[[2, 4]])

    sent = layered.solve(model, cluster=connected)
    for state in states:
        xr.testing.assert_allclose(state.window(), sent["head"].sel(time=state.time).reset_coords(drop=True), atol=1e-5)
        xr.testing.assert_allclose(
            state.budget.inflow, sent.inflow.sel(time=state.time, drop=True), rtol=1e-4, atol=1e-3
        )
    models = {it.id for it in connected.models() if it.name.startswith(name)}
    assert {job.id for job in connected.jobs() if job.json["model"] in models} == {state.job.id for state in states}
    assert len(models) == 1


def test_bad_input_stops_a_simulation_at_its_step_and_it_goes_on_once_that_is_mended(connected, tmp_path):
    model = transient([5, 10, 15, 20])
    model["recharge"] = model.recharge * model.time / 10
    store = write(model, tmp_path / "mended.zarr", encoding={"recharge": {"chunks": (60, 60, 1)}})
    layered.seal(store)
    shutil.move(store / "recharge/c/0/0/2", tmp_path / "chunk")
    with pytest.raises(BadInput, match=r"step 2: .*recharge has lost its file c/0/0/2"):
        layered.simulate(store, connected)
    (stopped,) = [it for it in connected._run("simulations") if it["name"] == "mended"]
    assert stopped["state"] == "failed" and len(stopped["certified"]) == 2

    shutil.move(tmp_path / "chunk", store / "recharge/c/0/0/2")
    states = layered.simulate(store, connected)
    assert len(states) == 4 and [state.job.id for state in states[:2]] == stopped["certified"]
    with pytest.raises(BadInput, match="only steps from 0 to 3"):
        layered.simulate(store, connected, keep=[4])


def test_a_simulation_outlives_its_client_a_cancellation_its_coordinator_and_a_worker(tmp_path):
    # A smaller one would lie at one site, and the worker that is killed last would hold nothing.
    province, months = Province(180, seed=4), 12
    write_province(province, store := tmp_path / "year.zarr", months)
    layered.seal(store)
    with Lab(Fleet(workers=9, slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)

        def once_past(steps):
            wait_until(lambda: len(cluster.client("simulations")[0]["certified"]) > steps, f"step {steps}", 180)
            return cluster.client("simulations")[0]

        cluster.client("simulate", store, "--detach")
        once_past(0)
        (cancelled,) = cluster.client("simulations", "--cancel", "year")
        assert cancelled["state"] == "cancelled" and len(cancelled["certified"]) < months
        resumed = cluster.client("simulate", store, "--detach")
        assert resumed["certified"] == cancelled["certified"]

        coordinator = cluster.coordinator()
        done = once_past(len(resumed["certified"]))["certified"]
        coordinator.kill()
        assert len(cluster.client("simulations")[0]["certified"]) < months
        once_past(len(done) + 1)
        next(it for it in cluster.workers if it.site != coordinator.site and it not in cluster.leads()).kill()
        jobs, heads = once_past(months - 1)["certified"], []
        assert jobs[: len(done)] == done
        for job in jobs:
            cluster.client("fetch", job, "--out", tmp_path / "heads.npy")
            heads.append(np.load(tmp_path / "heads.npy"))
        cluster.check_for_crashes()
    check_months(province, heads)
