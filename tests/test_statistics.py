"""Statistics through time, against what NumPy makes of every step."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from freewheel import BadInput, Error, layered
from lab import Cluster, Fleet, Lab, wait_until
from support import freewheel
from test_exports import opened

NAMES = [f"{of}_{statistic}" for of in ("head", "depth") for statistic in ("mean", "min", "max", "trend")]


def hillside(dates, side=12):
    """Its upper layer is dry where the land is high, and the rain changes once a week."""
    centres = np.arange(side) * 1200 / side
    model = xr.Dataset(coords={"layer": [1, 2], "y": centres, "x": centres, "time": dates})
    top = 12 + model.x / 100 + 0 * model.y
    return model.assign(
        top=top,
        bottom=xr.concat([top - 6, 0 * top - 30], "layer").assign_coords(layer=model.layer),
        active=(model.x > 0) | (model.y > 0),
        convertible=("layer", [True, False]),
        upstream_weighting=True,
        k=((), 5.0, {"units": "m/d"}),
        specific_storage=1e-4,
        specific_yield=0.1,
        initial_head=10.0,
        fixed_head=xr.where((model.x == 0) & (model.y > 0) & (model.layer == 2), 10.0, np.nan),
        recharge=("time", 1e-3 * (1.1 + np.sin(np.arange(len(dates)) // 7))),
        start_time=pd.Timestamp("2023-12-20"),
    )


def expected(model, heads, intervals):
    """For each interval, from the heads of all steps."""
    ends = (model.time - model.start_time).values / np.timedelta64(1, "D")
    durations, upper, lower = np.diff(ends, prepend=0), heads.isel(layer=0), heads.isel(layer=1)
    depths = model.top - xr.where(upper > model.bottom.isel(layer=0) + 6e-6, upper, lower)
    found = {name: [] for name in NAMES}
    for steps in (np.flatnonzero(intervals == it) for it in np.unique(intervals)):
        for name, values in ("head", heads), ("depth", depths):
            values = values.transpose("time", ..., "y", "x").values[steps]
            mean = np.average(values, 0, durations[steps])
            lateness = durations[steps] * (ends[steps] - np.average(ends[steps], 0, durations[steps]))
            trend = np.tensordot(lateness, values - mean, 1) / (lateness @ ends[steps])
            for statistic, it in ("mean", mean), ("min", values.min(0)), ("max", values.max(0)), ("trend", trend):
                found[f"{name}_{statistic}"].append(it)
    return found


def check(result, wanted, within=1e-5):
    for name in NAMES:
        found = result[name].transpose("time", ..., "y", "x").values
        np.testing.assert_allclose(found, wanted[name], rtol=0, atol=within, err_msg=name)


def months_of(model):
    middles = model.time.to_index() - pd.Timedelta(hours=1)
    return (12 * middles.year + middles.month).values


@pytest.mark.parametrize("by", ["month", "year", "all"])
def test_each_interval_has_the_statistics_of_its_steps_weighed_by_their_lengths(by):
    dates = pd.date_range("2023-12-21", "2024-02-10").delete([20, 21, 30])
    model = hillside(dates)
    heads, result = layered.solve(model)["head"], layered.solve(model, statistics=by)
    is_dry = heads.isel(layer=0) < model.bottom.isel(layer=0)
    assert is_dry.any() and not is_dry.all()
    intervals = {"month": months_of(model), "year": (months_of(model) - 1) // 12, "all": np.zeros(len(dates))}[by]
    ends = {"month": ["2024-01-01", "2024-02-01"], "year": ["2024-01-01"], "all": []}[by]
    assert list(result.time.to_index()) == list(pd.to_datetime([*ends, "2024-02-10"]))
    check(result, expected(model, heads, intervals))
    assert result["head_mean"].isel(y=0, x=0).isnull().all() and result["depth_mean"].isel(y=0, x=0).isnull().all()


def test_a_store_of_statistics_grows_in_the_middle_of_an_interval(connected, tmp_path):
    model, out = hillside(pd.date_range("2023-12-21", "2024-02-10")), tmp_path / "monthly.zarr"
    layered.save(model.isel(time=slice(25)), store := tmp_path / "hillside-days.zarr")
    layered.simulate(store, connected, statistics="month", out=out, discard=True)
    layered.save(model[["recharge"]].isel(time=slice(25, None)), store, append_dim="time")
    layered.simulate(store, connected, statistics="month", out=out, discard=True)
    check(opened(out), expected(model, layered.solve(model)["head"], months_of(model)))


def mended(cluster, store, **options):
    """A simulation fails at its step 30. Returns the model that its store has then, with other times from there on."""
    first = pd.date_range("2023-12-21", periods=50)
    model = hillside(first[:30].append(pd.date_range("2024-01-21", periods=20, freq="2D")))
    flawed = model.assign(recharge=model.recharge.where(np.arange(50) != 30)).assign_coords(time=first)
    layered.save(flawed, store, mode="w")
    with pytest.raises(Error, match="recharge"):
        layered.simulate(store, cluster, statistics="month", **options)
    layered.save(model, store, mode="w")
    return model


@pytest.mark.parametrize(("discard", "finished"), [(False, 0), (True, 0), (False, 20), (True, 20)])
def test_a_store_of_statistics_goes_on_with_mended_times(connected, tmp_path, discard, finished):
    store, out = tmp_path / f"hillside-retimed-{discard}-{finished}.zarr", tmp_path / "monthly.zarr"
    if finished:
        layered.save(hillside(pd.date_range("2023-12-21", periods=finished)), store)
        layered.simulate(store, connected, statistics="month", out=out, discard=discard)
    model = mended(connected, store, out=out, discard=discard)
    with pytest.raises(BadInput, match="nothing is ever written over"):
        layered.simulate(store, connected, statistics="month", keep=[3], out=out, discard=discard)
    layered.simulate(store, connected, statistics="month", out=out, discard=discard)
    check(opened(out), expected(model, layered.solve(model)["head"], months_of(model)))


def test_times_that_are_mended_after_a_failure_may_move_the_ends_of_intervals(connected, tmp_path):
    def certified():
        return next(it["certified"] for it in connected.simulations() if it["name"] == "hillside-mended")

    model, before = mended(connected, store := tmp_path / "hillside-mended.zarr"), certified()
    layered.simulate(store, connected, statistics="month", out=(out := tmp_path / "monthly.zarr"))
    assert len(before) == 30 and certified()[:30] == before
    check(opened(out), expected(model, layered.solve(model)["head"], months_of(model)))
    assert len(layered.simulate(store, connected, statistics="year")) == 2, "it can start over, too"


def test_what_has_no_statistics_or_would_lose_them_is_refused(connected, tmp_path):
    model = hillside(pd.date_range("2023-12-21", periods=3))
    with pytest.raises(BadInput, match="need dates"):
        layered.solve(model.drop_vars("start_time").assign_coords(time=[1, 2, 3]), statistics="month")
    with pytest.raises(BadInput, match="need --statistics"):
        layered.solve(model, variables=["head_mean"])
    layered.save(model, store := tmp_path / "hillside-plain.zarr")
    assert "would be lost" in freewheel("simulate", store, "--here", "--statistics", "all").stderr
    with pytest.raises(BadInput, match="has no statistics"):
        layered.simulate(store, connected)[-1].to_zarr(tmp_path / "mean.zarr", variables=["head_mean"])


def test_no_fault_drops_or_doubles_a_step(tmp_path):
    # A smaller one would lie at one site.
    model = hillside(pd.date_range("2023-12-21", periods=100), side=210).assign(convertible=False)
    layered.save(model, store := tmp_path / "days.zarr")
    with Lab(Fleet(workers=9, slow_quarter=False), keep=tmp_path / "logs") as lab:
        cluster = Cluster(lab)

        def once_past(steps):
            wait_until(lambda: len(cluster.client("simulations")[0]["certified"]) > steps, f"step {steps}", 180)
            return cluster.client("simulations")[0]["certified"]

        cluster.client("simulate", store, "--detach", "--statistics", "all")
        coordinator = cluster.coordinator()
        before = once_past(5)
        coordinator.kill()
        between = once_past(len(before) + 20)
        next(it for it in cluster.workers if it.site != coordinator.site and it not in cluster.leads()).kill()
        assert len(once_past(0)) < 100
        jobs = once_past(99)
        assert jobs[: len(before)] == before and jobs[: len(between)] == between and len(set(jobs)) == 100
        assert cluster.client("verify", jobs[-1])["verified"]
        cluster.client("fetch", jobs[-1], "--out", tmp_path / "all.zarr", "--variables", ",".join(NAMES))
        cluster.check_for_crashes()
    wanted = expected(model.assign(bottom=0 * model.bottom), layered.solve(model)["head"], np.zeros(100))
    check(opened(tmp_path / "all.zarr").drop_vars("time").expand_dims("time"), wanted)
