"""Stresses along `period` give the very equations of a store that has a copy of them for each step."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from freewheel import BadInput, layered, series
from polder import polder
from valley import WELL, true_heads, valley, write

DAYS = np.array([1.0, 2, 3, 4, 6, 8, 9])
OF_STEPS = [0, 0, 0, 1, 1, 1, 2]
RAINS = xr.DataArray([1e-3, 4e-3, 0.0], dims="period")
DAY = pd.Timedelta(days=1)
NEW_YEAR = pd.Timestamp("2024-01-01")


def seasons(days=DAYS):
    model = valley().assign(initial_head=25.0, specific_storage=1e-4).assign_coords(time=days)
    model["recharge"] = RAINS + 0 * model.recharge
    model.k.attrs["units"] = "m/d"
    return model


def copied(model, of_steps=OF_STEPS):
    return model.isel(period=xr.DataArray(of_steps, dims="time"), drop=True).drop_vars("period", errors="ignore")


def dates(days):
    return NEW_YEAR + np.array(days) * DAY


def dated():
    return seasons(dates(DAYS)).assign_coords(start_time=NEW_YEAR)


def bounded(model, edges):
    model = model.assign_coords(period=edges[:-1], edges=(("period", "side"), np.column_stack([edges[:-1], edges[1:]])))
    model.period.encoding["bounds"] = "edges"
    if model.period.dtype.kind == "M":
        model.period.encoding["units"] = "hours since 2000-01-01"
    return model


def named(labels):
    labels = np.asarray(labels)
    return seasons().assign_coords(period=labels, step_period=("time", labels[OF_STEPS]))


def spans(starts, ends):
    return seasons().assign_coords(period_start=("period", starts), period_end=("period", ends))


def at_well(heads):
    return heads.isel(layer=0, y=WELL["row"], x=WELL["column"]).values


FORMS = {
    "ends": lambda: seasons().assign(period_end=("period", [3, 8, 20])),
    "starts and ends": lambda: spans([-5, 3, 8], [3, 8, 9]),
    "ends after a start": lambda: seasons(DAYS + 100).assign_coords(
        start_time=100.0, period_end=("period", [103, 108, 109])
    ),
    "ends in single precision": lambda: seasons(DAYS + 0.1).assign_coords(
        start_time=0.1, period_end=("period", np.float32([3.1, 8.1, 9.1]))
    ),
    "durations": lambda: seasons(pd.to_timedelta(DAYS, "D")).assign_coords(
        period_end=("period", pd.to_timedelta([72, 192, 217], "h"))
    ),
    "dates": lambda: dated().assign_coords(period_end=("period", dates([3, 8, 9.5]))),
    "bounds": lambda: bounded(seasons(), np.array([0.0, 3, 8, 9])),
    "bounds in dates": lambda: bounded(dated(), dates([0, 3, 8, 9])),
    "intervals": lambda: seasons().assign_coords(period=pd.IntervalIndex.from_breaks([0.0, 3, 8, 9])),
    "places": lambda: seasons().assign(step_period=("time", OF_STEPS)),
    "numbers from 1": lambda: named([1, 2, 3]),
    "names": lambda: named(["winter", "été", "dry"]),
    "dates as labels": lambda: named(dates([0, 3, 8])),
    "another order": lambda: named([1, 2, 3]).isel(period=[2, 0, 1]).transpose(..., "period"),
}


@pytest.mark.parametrize("form", FORMS)
def test_each_way_to_say_when_gives_the_true_heads_from_memory_and_from_a_store(form, tmp_path):
    model, true = FORMS[form](), true_heads(copied(seasons()))
    layered.save(model, tmp_path / "saved.zarr")
    for given in (model, tmp_path / "saved.zarr"):
        assert at_well(layered.solve(given)["head"]) == pytest.approx(true)


@pytest.mark.parametrize("form", ["names", "bounds in dates", "dates as labels"])
def test_so_do_netcdf_and_version_2(form, tmp_path):
    model, true = FORMS[form](), true_heads(copied(seasons()))
    model.to_netcdf(tmp_path / "model.nc")
    layered.save(model, tmp_path / "old.zarr", zarr_format=2)
    for given in ("model.nc", "old.zarr"):
        assert at_well(layered.solve(tmp_path / given)["head"]) == pytest.approx(true)


def test_months_may_be_pandas_periods_and_may_recur():
    model = seasons(pd.date_range("2024-01-31", "2024-02-03")).isel(period=[0, 1])
    true = true_heads(copied(seasons(np.arange(1.0, 5)), [0, 0, 1, 1]))
    by_months = model.assign_coords(period=pd.period_range("2024-01", periods=2, freq="M"))
    assert at_well(layered.solve(by_months)["head"]) == pytest.approx(true)
    recurring = seasons().assign(step_period=("time", order := [2, 0, 0, 2, 1, 0, 2]))
    assert at_well(layered.solve(recurring)["head"]) == pytest.approx(true_heads(copied(seasons(), order)))


FLAWS = {
    "the periods overlap: period 0 ends at 3, and period 1 begins at 2": lambda: spans([0, 2, 8], [3, 8, 9]),
    "the periods leave a gap: period 1 ends at 8, and period 2 begins at 8.5": lambda: spans([0, 3, 8.5], [3, 8, 9]),
    "period 1 ends at 3, which is not after": lambda: seasons().assign(period_end=("period", [8, 3, 9])),
    "step 6, from 8 to 9, has no period: the last ends at 8": lambda: spans([0, 3, 6], [3, 6, 8]),
    "step 0, from 0 to 1, has no period: the first begins at 1": lambda: spans([1, 3, 8], [3, 8, 9]),
    "step 4, from 4 to 6, lies in two periods": lambda: spans([0, 5, 8], [5, 8, 9]),
    "period_end lacks a value": lambda: spans([0, 3, 8], [3, np.nan, 9]),
    "period_start needs a period_end": lambda: spans([0, 3, 8], [3, 8, 9]).drop_vars("period_end"),
    "step 6, .* step_period is 3, .* count from 0": lambda: named([1, 2, 3]).drop_vars("period"),
    "step 3, .* step_period is NaN": lambda: seasons().assign(step_period=("time", [0, 0, 0, np.nan, 1, 1, 2])),
    "period has 1 twice": lambda: named([1, 2, 1]),
    "nothing says when": lambda: dated().assign_coords(period=dates([0, 3, 8])),
    "both say which period": lambda: named([1, 2, 3]).assign(period_end=("period", [3, 8, 9])),
    "period_end must be dates too": lambda: dated().assign(period_end=("period", [3, 8, 9])),
    "has no coordinate time": lambda: seasons().drop_vars("time"),
    "not along both": lambda: named([1, 2, 3]).pipe(lambda it: it.assign(recharge=it.recharge * it.time)),
    "k may vary along y, x, layer, but not along period": lambda: named([1, 2, 3]).assign(k=1 + RAINS),
}


@pytest.mark.parametrize("flaw", FLAWS)
def test_a_flaw_is_named_before_anything_is_stored(flaw, connected, tmp_path):
    models = len(connected.models())
    with pytest.raises(BadInput, match=flaw):
        layered.simulate(write(FLAWS[flaw](), tmp_path / "bad.zarr", seal=True), connected, name=tmp_path.name)
    assert len(connected.models()) == models


def test_boundaries_budgets_and_flows_are_those_of_the_copies(connected, tmp_path):
    model = polder(5, dated=True).rename(time="period").assign_coords(time=DAYS)
    model["river_stage"] = model.river_stage.where((model.period != model.period[1]) | (model.top > 10))
    model["transient"] = "period", [True, True, False]
    stores = {"periods": model.assign_coords(period_end=("period", [3, 8, 9])), "copies": copied(model)}
    own, copies = (
        layered.simulate(write(it, tmp_path / f"{name}.zarr", seal=True), connected, name=f"{tmp_path.name}-{name}")
        for name, it in stores.items()
    )
    assert own[0].certificate.matrix_hash == copies[0].certificate.matrix_hash
    for one, other in zip(own, copies, strict=True):
        xr.testing.assert_allclose(one.window(), other.window(), atol=1e-5, rtol=0)
        xr.testing.assert_allclose(one.budget, other.budget, rtol=1e-5, atol=1e-2)
    assert connected._run("verify", own[5].job.id)["verified"]
    xr.testing.assert_allclose(*(layered.solve(it, flows=True) for it in stores.values()), rtol=1e-4, atol=1e-2)


def test_periods_and_times_are_appended_and_earlier_ones_stay(connected, tmp_path):
    whole, store = seasons().assign_coords(period_end=("period", [3, 8, 9])), tmp_path / "years.zarr"
    layered.save(whole.isel(time=slice(4), period=slice(2)), store)
    first = layered.simulate(store, connected, name=tmp_path.name)
    layered.save(whole[["time"]].isel(time=slice(4, None)), store, append_dim="time")
    with pytest.raises(BadInput, match="step 6, .* has no period"):
        layered.simulate(store, connected, name=tmp_path.name)
    layered.save(whole[["recharge"]].isel(period=[2]), store, append_dim="period")
    states = layered.simulate(store, connected, name=tmp_path.name)
    assert [it.job.id for it in states[:4]] == [it.job.id for it in first]
    assert [at_well(it.window()) for it in states] == pytest.approx(true_heads(copied(whole)))
    layered.save(whole.assign_coords(period_end=("period", [2, 8, 9])), store, mode="w")
    with pytest.raises(Exception, match="recharge has changed at step 2"):
        layered.simulate(store, connected, name=tmp_path.name)


def test_a_batch_changes_one_period_or_each_by_a_field(connected, tmp_path):
    model = named(["winter", "spring", "dry"])
    layered.simulate(write(model, tmp_path / "model.zarr"), connected, name=tmp_path.name)
    factors = xr.Dataset({"multiplier": ("period", [2.0, 0.5, 1.0])}, {"period": model.period.values})
    fields = {"each": factors, "other": factors.isel(period=[1, 0, 2]), "slice": factors.isel(period=0)}
    members = {name: {"scale": write(it, tmp_path / f"{name}.zarr")} for name, it in fields.items()}
    members |= {"spring": {"period": "spring", "scale": 3.0}, "steps": {"step": (2, 5), "scale": 3.0}}
    members = {name: {"changes": [{"variable": "recharge", **it}]} for name, it in members.items()}
    found = series.batch(tmp_path.name, members, observe=[WELL], cluster=connected)
    steps = copied(seasons())
    for name, by_step in [
        ("each", [2, 2, 2, 0.5, 0.5, 0.5, 1]),
        ("spring", [1, 1, 1, 3, 3, 3, 1]),
        ("steps", [1, 1, 3, 3, 3, 1, 1]),
    ]:
        true = true_heads(steps.assign(recharge=steps.recharge * xr.DataArray(by_step, dims="time")))
        assert found.observed.sel(member=name).values.ravel() == pytest.approx(true)
    assert "another coordinate period" in str(found.message.sel(member="other").values)
    assert "is of one period" in str(found.message.sel(member="slice").values)


@pytest.mark.parametrize("steps_a_chunk", [1, 3])
def test_the_same_files_under_another_scale_are_no_growth(steps_a_chunk, connected, tmp_path):
    """A worker remembers the digests of the files that it has surveyed."""
    whole, store = copied(seasons()).transpose("time", ...), tmp_path / "days.zarr"
    chunks = {"recharge": {"chunks": (steps_a_chunk, *whole.recharge.shape[1:])}}
    layered.save(whole.isel(time=slice(4)), store, encoding=chunks)
    layered.simulate(store, connected, name=tmp_path.name)
    layered.save(whole[["recharge"]].isel(time=[4]), store, append_dim="time")
    assert len(layered.simulate(store, connected, name=tmp_path.name)) == 5
    zarr.open_array(store / "recharge").attrs["scale_factor"] = 2.0
    layered.seal(store)
    with pytest.raises(Exception, match="recharge has changed at step 0"):
        layered.simulate(store, connected, name=tmp_path.name)
