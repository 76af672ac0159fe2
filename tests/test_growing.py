"""A simulation grows by appended times, refuses a changed past by name, and starts from other heads. NumPy judges it."""

import numpy as np
import pytest
import xarray as xr

from freewheel import layered
from support import BAD_INPUT, freewheel
from test_tidying import cluster, ids, name, stored  # noqa: F401
from valley import head_of, refusal, through, true_head, true_heads, valley, write

# ruff: noqa: F811 (the fixtures)
DAYS = [0.01, 0.02, 0.04, 0.05, 0.07, 0.08]
"""So short that each step remembers the one before."""


def append(model, store, since):
    later = model.isel(time=slice(since, None))
    later[[it for it in later if "time" in later[it].dims]].to_zarr(store, append_dim="time", write_empty_chunks=True)


@pytest.mark.parametrize("how", ["appended", "written anew", "sealed", "sent"])
def test_only_the_appended_steps_are_solved(cluster, name, tmp_path, how):
    whole, store, jobs = through(DAYS, valley()), tmp_path / "days.zarr", []
    for length in (3, 4, 6, 6):
        model = whole.isel(time=slice(length))
        if how == "appended" and 0 < len(jobs) < length:
            append(model, store, len(jobs))
        elif len(jobs) < length:
            write(model, store, seal=how == "sealed")
        outcome = cluster.run("simulate", store, "--name", name, *["--send"] * (how == "sent"))
        assert ids(outcome)[: len(jobs)] == jobs and len(outcome.lines) == length
        jobs = ids(outcome)
    assert [head_of(cluster, line) for line in outcome.lines] == pytest.approx(true_heads(whole))
    assert stored(cluster, name)[0] == set(jobs) and cluster.run("verify", jobs[-1]).json()["verified"]


@pytest.mark.parametrize(("options", "kept"), [(["--keep-last"], 1), (["--keep-every", 2], 3), (["--discard"], 1)])
def test_one_that_keeps_less_grows_from_its_last_step_even_in_the_archive(cluster, name, tmp_path, options, kept):
    whole = through(DAYS, valley())
    command = "simulate", write(whole.isel(time=slice(3)), tmp_path / "days.zarr"), "--name", name, *options
    third = cluster.run(*command).json()["id"]
    cluster.run(
        "simulate", write(through(range(1, 30), valley()), tmp_path / "other.zarr"), "--name", f"o{name}"
    ).json()
    append(whole, tmp_path / "days.zarr", 3)
    assert head_of(cluster, cluster.run(*command).json()) == pytest.approx(true_head(whole))
    assert cluster.ask("GET", f"/v1/simulations/{name}")["certified"][2] == third
    assert len(stored(cluster, name)[0]) == kept


def test_a_changed_past_is_refused_by_name_and_costs_nothing(cluster, name, tmp_path):
    whole, store = through(DAYS, valley()), tmp_path / "days.zarr"
    command = "simulate", write(whole.isel(time=slice(3)), store), "--name", name
    jobs = ids(cluster.run(*command))
    for model, words in [
        (whole.assign(recharge=whole.recharge.where(whole.time != DAYS[1], 0)), "recharge has changed at step 1"),
        (whole.assign_coords(time=[0.01, 0.02, 0.03, 0.05, 0.07, 0.08]), "time has changed at step 2"),
        (whole.assign(k=6.0), "its k has changed"),
        (whole.assign(well_rate=whole.well_rate + 0 * whole.time), "its well_rate has changed"),
        (whole.isel(time=slice(2)), "its time had 3 steps, and now has 2"),
    ]:
        write(model, store)
        assert words in refusal(cluster.run(*command).json(BAD_INPUT))
        assert stored(cluster, name)[0] == set(jobs)
    write(whole, store)
    assert ids(cluster.run(*command))[:3] == jobs
    write(whole.assign(recharge=whole.recharge.where(whole.time != DAYS[4], 0)), store)
    assert "recharge has changed at step 4" in refusal(cluster.run(*command).json(BAD_INPUT))


@pytest.mark.parametrize("start", ["job", "job in other blocks", "export"])
def test_a_simulation_starts_from_certified_heads_and_grows_once_they_are_gone(cluster, name, tmp_path, start):
    blocks = ["--blocks", 4] * (start != "job")
    cluster.run("load", write(valley(rate=-3000.0), tmp_path / "steady.zarr"), "--name", f"s{name}", *blocks).json()
    steady = cluster.run("submit", f"s{name}", "--wait").json()["id"]
    cluster.run("fetch", steady, "--out", tmp_path / "heads.zarr").json()
    heads, whole = xr.open_zarr(tmp_path / "heads.zarr", chunks=None)["head"], through(DAYS, valley())
    expected = layered.solve(whole.assign(initial_head=heads), rtol=1e-11)["head"].isel(y=6, x=8, layer=0).values
    assert abs(expected[0] - true_heads(whole)[0]) > 0.5

    option = ["--from-heads", tmp_path / "heads.zarr"] if start == "export" else ["--from-job", steady]
    command = "simulate", write(whole.isel(time=slice(3)), tmp_path / "days.zarr"), "--name", name, *option
    first = cluster.run(*command).lines[0]
    cluster.ask("DELETE", f"/v1/jobs/{steady}")
    assert cluster.run("verify", first["id"]).json()["verified"]
    append(whole, tmp_path / "days.zarr", 3)
    lines = cluster.run(*command).lines
    assert lines[0]["id"] == first["id"] and [head_of(cluster, line) for line in lines] == pytest.approx(expected)


def test_a_simulation_goes_on_from_the_last_time_of_anothers_export(connected, tmp_path):
    whole = through(DAYS, valley()).assign(active=lambda it: it.x + it.y < 2000)
    later = whole.isel(time=slice(3, None)).assign_coords(time=lambda it: it.time - DAYS[2])
    stores = [write(it, tmp_path / f"part-{at}.zarr") for at, it in enumerate([whole.isel(time=slice(3)), later])]
    states = layered.simulate(stores[0], connected, out=tmp_path / "heads.zarr")
    expected = layered.solve(whole, rtol=1e-11)["head"].isel(time=-1, drop=True)
    for at, start in enumerate([tmp_path / "heads.zarr", states[-1]]):
        last = layered.simulate(stores[1], connected, start=start, name=f"later-{at}")[-1]
        np.testing.assert_allclose(last.window().transpose(*expected.dims), expected, atol=1e-5)
    here = "simulate", stores[1], "--here", "--from-heads", tmp_path / "heads.zarr", "--out", tmp_path / "here"
    assert freewheel(*here).status == 0
    assert np.load(tmp_path / "here/2.npy")[6 * 12 + 8] == pytest.approx(expected.isel(y=6, x=8).item())


def test_heads_that_do_not_fit_are_refused(cluster, name, tmp_path):
    model = through(DAYS, valley())
    command = "simulate", write(model, tmp_path / "days.zarr"), "--name", name
    heads = (20 + 0 * model.y * model.x * model.layer).to_dataset(name="head")
    for at, (unfit, words) in enumerate(
        [
            (heads.assign_coords(x=heads.x + 1), "coordinate x"),
            (heads.where((heads.y != 650) | (heads.x != 850)), "no head at layer 1, y 650"),
            (heads.rename(head="level"), "no variable head"),
        ]
    ):
        outcome = cluster.run(*command, "--from-heads", write(unfit, tmp_path / f"{at}.zarr"))
        assert words in refusal(outcome.json(BAD_INPUT))
    cluster.run("load", "basin:side=12", "--name", f"b{name}").json()
    other = cluster.run("submit", f"b{name}", "--wait").json()["id"]
    assert "other coordinates" in refusal(cluster.run(*command, "--from-job", other).json(BAD_INPUT))
    assert "no job 7" in refusal(cluster.run(*command, "--from-job", 7).json(BAD_INPUT))


@pytest.mark.parametrize("options", [[], ["--discard"], ["--keep-every", 2], ["--keep-last"]], ids=str)
def test_its_store_of_heads_grows_with_it_and_no_other_is_written_over(cluster, name, tmp_path, options):
    whole, store, out = through(DAYS, valley()), tmp_path / "days.zarr", tmp_path / "heads.zarr"
    command = "simulate", write(whole.isel(time=slice(3)), store), "--out", out, *options
    cluster.run(*command, "--name", name).json()
    append(whole, store, 3)
    assert "nothing is ever written over" in refusal(cluster.run(*command, "--name", f"o{name}").json(BAD_INPUT))
    cluster.run(*command, "--name", name).json()
    kept = {"--keep-every": [1, 3, 5], "--keep-last": [5]}.get("".join(options[:1]), range(6))
    heads = xr.open_zarr(out, chunks=None)["head"].isel(y=6, x=8, layer=0)
    assert list(heads.time) == [DAYS[at] for at in kept]
    assert list(heads.values) == pytest.approx([true_heads(whole)[at] for at in kept])
    assert freewheel("seal", out, "--check").status == 0


def test_a_coast_whose_corner_lies_in_no_block_grows_and_has_its_wells_compared(cluster, name, tmp_path):
    whole = through(DAYS, valley()).assign(active=lambda it: (it.y > 300) & (it.x > 0))
    whole, store = whole.assign(well_rate=whole.well_rate + 0 * whole.time), tmp_path / "days.zarr"
    command = "simulate", write(whole.isel(time=slice(3)), store), "--name", name
    first = cluster.run(*command)
    jobs, layout = ids(first), cluster.ask("GET", f"/v1/models/{first.json()['model']}/layout")
    assert all(block["tile"]["rows"]["start"] > 0 for block in layout["blocks"])
    write(whole.assign(well_rate=2 * whole.well_rate), store)
    assert "well_rate has changed at step 0" in refusal(cluster.run(*command).json(BAD_INPUT))
    write(whole, store)
    assert ids(cluster.run(*command))[:3] == jobs


def exported(out):
    return list(xr.open_zarr(out, chunks=None)["head"].isel(y=6, x=8, layer=0).values)


def test_one_that_has_grown_refuses_the_store_that_it_began_with(cluster, name, tmp_path):
    whole, store = through(DAYS, valley()), tmp_path / "days.zarr"
    for length in (3, 5):
        jobs = ids(cluster.run("simulate", write(whole.isel(time=slice(length)), store), "--name", name))
    outcome = cluster.run("simulate", write(whole.isel(time=slice(3)), store), "--name", name)
    assert "had 5 steps, and now has 3" in refusal(outcome.json(BAD_INPUT))
    assert ids(cluster.run("simulate", write(whole, store), "--name", name))[:5] == jobs


@pytest.mark.parametrize(("first", "bad", "every", "more"), [(3, 5, 1, 0), (3, 5, 2, 0), (0, 5, 1, 2), (67, 69, 2, 2)])
def test_a_bad_time_can_be_mended_and_costs_no_discarded_step(cluster, name, tmp_path, first, bad, every, more):
    whole = through(0.01 * np.arange(1, bad + more + 2), valley())
    store, out = tmp_path / "days.zarr", tmp_path / "heads.zarr"

    def simulate(model):
        options = "--name", name, "--out", out, "--discard", "--keep-every", every
        return cluster.run("simulate", write(model, store), *options)

    def with_rain(step, rain):
        return whole.assign(recharge=whole.recharge.where(whole.time != whole.time.values[step], rain))

    if first:
        simulate(whole.isel(time=slice(first))).json()
    assert f"step {bad}" in refusal(simulate(with_rain(bad, np.inf).isel(time=slice(bad + 1))).json(BAD_INPUT))
    assert f"changed at step {bad - 1}" in refusal(simulate(with_rain(bad - 1, 0)).json(BAD_INPUT))
    simulate(whole).json()
    assert exported(out) == pytest.approx(true_heads(whole)[every - 1 :: every])
    assert freewheel("seal", out, "--check").status == 0
    assert [it.name for it in out.iterdir() if it.is_file()] == ["zarr.json"]


def test_a_store_that_cannot_grow_stays_as_it_was(cluster, name, tmp_path):
    whole, store, out = through(DAYS, valley()), tmp_path / "days.zarr", tmp_path / "heads.zarr"
    command = "simulate", write(whole.isel(time=slice(3)), store), "--name", name, "--discard", "--keep-every", 2
    cluster.run("delete", "--job", cluster.run(*command, "--out", out).json()["id"]).json()
    before = exported(out)
    cluster.run(*command).json()
    append(whole, store, 3)
    assert "from another run" in refusal(cluster.run(*command, "--out", out).json(BAD_INPUT))
    assert exported(out) == before
