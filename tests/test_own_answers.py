"""Stored work is reused only for the same inputs, and all that is said of a result comes from its own job."""

import json
import shutil

import flopy
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from freewheel import Unavailable, connect, series
from lab import wait_until
from support import BAD_INPUT
from test_tidying import cluster, held_up, ids, name  # noqa: F401
from valley import STRESSES, WELL, head_of, refusal, scenarios, through, true_head, true_heads, valley, write

# ruff: noqa: F811 (the fixtures)


def with_rates(rates):
    model = through([0.01, 0.02, 0.04, 0.05], valley())
    return model.assign(well_rate=(("time", "well"), np.array(rates, float)[:, None]))


def misdelivered():
    """From its third step on the rain is in other units, and that step lacks a rate."""
    model = with_rates([-800, -800, np.nan, -800])
    return model.assign(recharge=model.recharge * xr.where(model.time > 0.03, 25.4, 1))


@pytest.mark.parametrize("options", [[], ["--detach"]])
def test_a_store_that_is_put_back_does_not_get_its_revisions_heads(cluster, name, tmp_path, options):
    first, store = write(misdelivered(), tmp_path / "first.zarr"), tmp_path / "days.zarr"
    command = "simulate", shutil.copytree(first, store), "--name", name
    assert cluster.run(*command).status == BAD_INPUT
    write(with_rates([-800] * 4), store)
    mended = ids(cluster.run(*command))
    shutil.rmtree(store)
    shutil.copytree(first, store)
    assert "recharge has changed at step 2" in refusal(cluster.run(*command, *options).json(BAD_INPUT))
    write(with_rates([-800] * 4), store)
    assert ids(cluster.run(*command)) == mended


@pytest.mark.parametrize("attempts", [[[]], [[], ["--send"]]], ids=["read", "also sent"])
def test_an_ensemble_is_solved_again_once_its_store_is_mended(cluster, name, tmp_path, attempts):
    command = "simulate", write(misdelivered(), store := tmp_path / "days.zarr"), "--name", name
    for options in attempts:
        assert cluster.run(*command, *options).status == BAD_INPUT
    members = [{"changes": [{"variable": "well_rate", "set": -500}]}]
    assert all(line["certified"] for line in scenarios(cluster, name, members))
    write(good := with_rates([-800] * 4), store)
    cluster.run(*command).json()
    lines = scenarios(cluster, name, members)
    assert [line["observed"][0] for line in lines] == pytest.approx(true_heads(good.assign(well_rate=-500.0)))
    assert [line["id"] for line in scenarios(cluster, name, members)] == [line["id"] for line in lines]


def test_other_heads_at_the_same_path_are_another_simulation_over_http(cluster, name, tmp_path):
    model = through([0.01, 0.02], valley())
    cluster.run("simulate", write(model, tmp_path / "days.zarr"), "--name", name).json()
    for start in (20.0, 30.0):
        heads = write((start + 0 * model.y * model.x * model.layer).to_dataset(name="head"), tmp_path / "heads.zarr")
        cluster.ask(*cluster.following("POST", "/v1/simulations", {"each": {"model": name}, "from_heads": heads}))
        wait_until(lambda: cluster.ask("GET", f"/v1/simulations/{name}")["state"] == "finished", "its end")
        jobs = cluster.ask("GET", f"/v1/simulations/{name}")["certified"]
        found = [head_of(cluster, {"id": job}) for job in jobs]
        assert found == pytest.approx(true_heads(model.assign(initial_head=start)))


def overdrawn():
    return valley(k=0.5, rate=-3000.0).assign(convertible=True, upstream_weighting=True)


@pytest.mark.parametrize(("variable", "rise"), [("bottom", 1), ("bottom", -1), ("top", 20)])
def test_a_shortfall_is_that_of_the_jobs_own_cells(cluster, name, tmp_path, variable, rise):
    cluster.run("load", write(overdrawn(), tmp_path / "m.zarr"), "--name", name).json()
    (changes := tmp_path / "changes.json").write_text(json.dumps([{"variable": variable, "add": rise}]))
    outcome = cluster.run("submit", name, "--changes", changes, "--wait")
    lack = 3000 - cluster.run("budget", outcome.json()["id"]).json()["wells"]["outflow"]
    assert cluster.run("shortfall", outcome.json()["id"]).json()["total"] == pytest.approx(lack) and lack > 1000
    assert "ran dry" in outcome.stderr


def test_a_well_may_run_dry_beside_one_whose_cell_was_fixed_at_first(cluster, name, tmp_path):
    model = through([1000, 2000], overdrawn()).drop_vars(["well_rate", "well_y", "well_x"]).assign(specific_yield=0.1)
    model = model.assign(well_y=("well", [250.0, 650]), well_x=("well", [250.0, 650]), well_rate=("well", [-5.0, -3e3]))
    is_held = (model.x == 250) & (model.y == 250) & (model.time == 1000)
    model["fixed_head"] = xr.where(is_held, 24.0, model.fixed_head)
    last = cluster.run("simulate", write(model, tmp_path / "m.zarr"), "--name", name).json()
    assert last["shortfall"]["total"] == pytest.approx(3005 - last["budget"]["wells"]["outflow"])


def dated(days, start="2026-01-01"):
    model, start = through(days, valley()), pd.Timestamp(start)
    model.k.attrs["units"] = "m/d"
    return model.assign_coords(time=start + pd.to_timedelta(days, "D"), start_time=start)


def test_a_slow_export_keeps_the_dates_that_were_solved_for(cluster, name, tmp_path):
    days, store, out = list(range(1, 13)), tmp_path / "forecast.zarr", tmp_path / "heads.zarr"
    with held_up(cluster, "simulate", write(dated(days), store), "--name", name, "--out", out) as command:
        command.stdout.readline()
        wait_until(lambda: cluster.ask("GET", f"/v1/simulations/{name}")["state"] == "finished", "the steps")
        assert not (out / "zarr.json").exists()
        later = write(dated(days, "2026-02-01"), tmp_path / "later.zarr")
        for variable in ("time", "start_time"):
            shutil.move(f"{later}/{variable}/zarr.json", store / variable / "zarr.json")
        command.stdout.read()
        assert command.wait() == 0
    np.testing.assert_array_equal(xr.open_zarr(out).time, dated(days).time)


@pytest.mark.parametrize("loaded", [3, 5])
def test_a_step_keeps_its_date_when_the_stores_are_written_over(cluster, name, tmp_path, loaded):
    days, store = [1, 2, 3, 4, 7], tmp_path / "m.zarr"
    for length in (loaded, 5):
        first, *_, last = ids(cluster.run("simulate", write(dated(days[:length]), store), "--name", name))
    for at, others in enumerate([dated([1, 2, 3, 31, 59]), dated(days, "2026-02-01")]):
        write(others, store)
        zarr, nc, cbc = (tmp_path / f"{at}.{kind}" for kind in ("zarr", "nc", "cbc"))
        cluster.run("fetch", last, "--out", zarr, "--also", nc, "--also", cbc).json()
        assert xr.open_zarr(zarr).time == xr.load_dataset(nc).time == np.datetime64("2026-01-08")
        with flopy.utils.CellBudgetFile(cbc, precision="double") as budget:
            assert [budget.recordarray[0][it] for it in ("kper", "delt", "totim")] == [5, 3, 7]

    # The first step is the model itself, which has only a hash of its times.
    cluster.run("fetch", first, "--out", tmp_path / "first.nc").json()
    assert "time" not in xr.load_dataset(tmp_path / "first.nc").variables
    assert "step's time" in refusal(cluster.run("fetch", first, "--out", tmp_path / "first.hds").json(BAD_INPUT))
    assert not (tmp_path / "first.hds").exists()


def test_an_appended_step_that_was_sent_has_its_own_date_or_none(cluster, name, tmp_path):
    store = tmp_path / "m.zarr"
    for days in ([1, 2], [1, 2, 3]):
        last = cluster.run("simulate", write(dated(days), store), "--name", name, "--send").json()["id"]
    cluster.run("fetch", last, "--out", out := tmp_path / "last.nc").json()
    assert xr.load_dataset(out).time == np.datetime64("2026-01-04")
    write(dated([1, 2, 30]), store)
    cluster.run("fetch", last, "--out", out).json()
    assert "time" not in xr.load_dataset(out).variables


def test_a_request_cannot_set_what_the_cluster_fills_in(cluster, name, tmp_path):
    cluster.run("load", write(valley(), tmp_path / "m.zarr"), "--name", name).json()
    changed = cluster.ask("POST", "/v1/jobs", {"model": name, "changes": [{"variable": "k", "scale": 10}]})["changes"]
    night = write(valley()[STRESSES], tmp_path / "night.zarr")
    for field, value in {
        "changed": changed,
        "matrix": 1,
        "stresses_hash": "0" * 64,
        "stores": {night: "0" * 64},
        "original": "{}",
        "past": {"job": 1},
        "is_from_initial_heads": True,
        "timetable": {"first_step": 0, "start": 0, "ends": [1]},
    }.items():
        status, answer = cluster.persist("POST", "/v1/jobs", {"model": name, field: value})
        assert status == 400 and f"`{field}` is for the cluster" in answer.decode()


def test_only_the_cluster_fills_a_place_in_a_batch(cluster, name, tmp_path):
    cluster.run("load", "basin:side=40", "--name", name).json()
    cluster.run("load", write(valley(), tmp_path / "m.zarr"), "--name", f"o{name}").json()
    endless = {"model": name, "rtol": 1e-13, "method": "gauss-seidel"}
    batch = cluster.ask("POST", "/v1/batches", {"each": endless, "members": [{"night": 1}] * 80})["id"]
    place = {"key": f"series-{batch}-0-member-79", "member": {"series": batch, "index": 79}}
    answers = [cluster.persist("POST", "/v1/jobs", place | {"model": model}) for model in (f"o{name}", name)]
    assert cluster.run("batches", batch, "--cancel").json()[0]["members"][79] is None
    assert all(status == 400 and b"`member` is for the cluster" in answer for status, answer in answers)


@pytest.mark.parametrize("observe", [[WELL], []], ids=["values", "files"])
def test_a_member_that_is_lost_hides_no_other(cluster, name, tmp_path, observe):
    cluster.run("load", write(valley(), tmp_path / "m.zarr"), "--name", name).json()
    members = [{"name": f"m{more}", "edits": [WELL | {"add": -more}]} for more in (1, 2, 3)]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": members, "observe": observe}))
    lost = cluster.run("series", name, plan).lines[1]["id"]
    dataset = cluster.ask("GET", f"/v1/jobs/{lost}/vector")["values"]["dataset"]
    cluster.run("cluster", "down").json()
    for blob in cluster.folder.glob(f"worker*/data/blobs/{dataset}-*"):
        blob.unlink()
    cluster.run("cluster", "up").json()

    outcome = cluster.run("series", name, plan, "--table", tmp_path / "t.csv", "--out", tmp_path / "out", "--discard")
    assert outcome.status == 3 and {file.stem for file in tmp_path.glob("out/*.npy")} == {"m1", "m3"}
    table = pd.read_csv(tmp_path / "t.csv")
    assert f"job {lost}" in table.message[1] and cluster.run("status", lost).json()["certified"]
    if observe:
        np.testing.assert_allclose(table.value_0, [true_head(valley(), added=it) for it in (-1, np.nan, -3)], 1e-6)
    cluster.run("delete", "--job", lost).json()
    assert cluster.run("series", name, plan, "--out", tmp_path / "out").status == 0


def test_nor_does_it_in_python(cluster, name, tmp_path):
    cluster.run("load", write(valley(), tmp_path / "m.zarr"), "--name", name).json()
    edits = {f"m{more}": [WELL | {"add": -more}] for more in (1, 2, 3)}
    lost = series.scenarios(name, edits, cluster=connect(cluster.apis, cluster.authority.parent))["m2"].job.id
    dataset = cluster.ask("GET", f"/v1/jobs/{lost}/vector")["values"]["dataset"]
    cluster.run("cluster", "down").json()
    for blob in cluster.folder.glob(f"worker*/data/blobs/{dataset}-*"):
        blob.unlink()
    cluster.run("cluster", "up").json()
    with pytest.raises(Unavailable, match="member 'm2'") as raised:
        series.scenarios(name, edits, cluster=connect(cluster.apis, cluster.authority.parent), fetch=True)
    heads = {member: it.x[6 * 12 + 8] for member, it in raised.value.outcomes.items()}
    assert heads == pytest.approx({f"m{more}": true_head(valley(), added=-more) for more in (1, 3)})
