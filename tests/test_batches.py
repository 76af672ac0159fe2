"""Batches, which a cluster sees to their end, and the other ways to ask for many answers at once."""

import csv
import glob
import json
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from scipy import sparse
from scipy.sparse.linalg import spsolve

import freewheel
import support
from freewheel import BadInput, layered, series
from lab import wait_until
from local_cluster import LocalCluster
from support import aquifer, relative_residual
from test_nights import varied
from test_zarr import write


def test_a_batch_keeps_only_its_wells_and_says_why_a_member_failed(connected):
    a, b = aquifer(40)
    model, wells = connected.load("ensemble", a, b, blocks=5), [{"unknown": 7}, {"unknown": (900, 903)}]
    members = {
        "pumped": {"edits": [{"unknown": 8, "add": -5}]},
        "broken": {"edits": [{"unknown": 3, "add_diagonal": -a[3, 3]}]},
        "leaky": {"edits": [{"unknown": 901, "add_diagonal": 2}]},
    }
    models = len(connected.models())
    table = series.batch(model, members, observe=wells, cluster=connected, rtol=1e-11)
    assert list(table.certified) == [True, False, True] and "no diagonal" in str(table.message[1].item())
    number = np.arange(b.size)
    for name, system in {
        "pumped": (a, b - 5 * (number == 8)),
        "leaky": (a + sparse.diags(2.0 * (number == 901)), b),
    }.items():
        assert table.observed.sel(member=name).values == pytest.approx(spsolve(*system)[[7, 900, 901, 902]], rel=1e-6)
    assert np.isnan(table.observed.sel(member="broken")).all()

    wait_until(lambda: connected._run("batches")[-1]["state"] == "finished", "the batch to finish")
    assert not {job.id for job in connected.jobs()} & set(table.job.values) and len(connected.models()) == models
    xr.testing.assert_equal(series.batch(model, members, observe=wells, cluster=connected, rtol=1e-11), table)
    batch = wait_until(
        lambda: (it := connected._run("batches")[-1])["state"] == "finished" and it, "the batch to finish"
    )
    connected._run("batches", batch["id"], delete=True)
    assert batch["id"] not in [it["id"] for it in connected._run("batches")]


@pytest.mark.parametrize("physics", ["linear", "table"])
def test_other_conductivities_give_the_very_equations_of_a_store_that_has_them(connected, tmp_path, physics):
    model, name = varied(physics), f"members-{physics}"
    (first,) = layered.simulate(write(model, tmp_path / "first.zarr"), connected, name=name)
    field = xr.DataArray(2.0 ** np.random.default_rng(1).integers(-1, 2, (60, 60)), {"y": model.y, "x": model.x})
    field.to_dataset(name="multiplier").to_zarr(tmp_path / "field.zarr", write_empty_chunks=True)
    by_zone = xr.where((model.layer == model.layer[1]) & model.y.isin(model.y[10:40]), 0.25, 1)
    members = {
        "zone": {"conductivity": [{"layer": 1, "row": (10, 40), "factor": 0.25}]},
        "field": {"conductivity": [{"field": str(tmp_path / "field.zarr"), "factor": 2}]},
    }
    lines = series._run(name, {"scenarios": list(members.values())}, {"cluster": connected, "rtol": 1e-10})

    def stored_hash(of, member):
        """An edit to the coefficients, which only a linear model takes, makes a member a model of its own."""
        leak = {"edits": [{"row": 30, "column": 30, "layer": 2, "add_diagonal": 1}]}
        return series._run(of, {"scenarios": [member | leak]}, {"cluster": connected})[0]["matrix_hash"]

    def least_residual(of, line):
        """That of a member's heads in a model's own equations, less the bound on its rounding."""
        job = connected.submit(of, x0=connected.fetch(line["id"]), reduction=0.5, rtol=1e-8)
        return connected.watch(job).json["starting_residual"]

    for line, member, factor in zip(lines, members.values(), [by_zone, 2 * field], strict=True):
        scaled = model.assign({key: model[key] * factor for key in ("k", "k_vertical") if key in model})
        path = write(scaled, tmp_path / f"{line['name']}.zarr")
        (loaded,) = layered.simulate(path, connected, name=f"{name}-{line['name']}", rtol=1e-10)
        assert line["certified"] and line["model"] == first.job.json["model"]
        np.testing.assert_allclose(connected.fetch(line["id"]), connected.fetch(loaded.job), atol=1e-7, rtol=0)
        assert least_residual(f"{name}-{line['name']}", line) <= line["absolute_residual"] < least_residual(name, line)
        if physics == "linear":
            assert stored_hash(name, member) == stored_hash(f"{name}-{line['name']}", {})
    with pytest.raises(BadInput, match="positive"):
        series.batch(name, {"none": {"conductivity": [{"factor": 0}]}}, observe=[{"unknown": 0}], cluster=connected)


def kill(cluster, machines):
    """A process keeps its ports until its last thread has gone."""
    threads = [Path(f"/proc/{cluster.pid(machine)}/task") for machine in machines]
    for machine in machines:
        cluster.kill(machine)
    wait_until(lambda: all(len(glob.glob(f"{it}/*")) <= 1 for it in threads), "the processes to end")


def test_a_batch_outlives_its_client_its_coordinator_and_every_process(tmp_path):
    (a, b), rows = aquifer(60), range(0, 3600, 60)
    scenarios = [{"edits": [{"unknown": row, "add_diagonal" if row % 180 else "add": 3}]} for row in rows]
    plan = {"scenarios": scenarios, "observe": [{"unknown": (1800, 1803)}], "keep_only_observed": True}
    (tmp_path / "plan.json").write_text(json.dumps(plan))
    with LocalCluster(tmp_path / "cluster", "--workers=9") as cluster:
        freewheel.connect(cluster.apis, cluster.authority.parent).load("aquifer", a, b, blocks=6)
        batch, seen = (
            cluster.run("series", "aquifer", tmp_path / "plan.json", "--detach", "--rtol", 1e-10).json()["id"],
            {},
        )

        def has_gone_on():
            before, members = len(seen), cluster.ask("GET", f"/v1/batches/{batch}")["members"]
            certified = {at: it["job"] for at, it in enumerate(members) if it and it["outcome"] == "converged"}
            assert seen.items() <= certified.items(), "a certified member was lost, or solved again"
            seen.update(certified)
            return len(seen) > before

        wait_until(has_gone_on, "a first member")
        kill(cluster, [cluster.run("workers").json()["coordinator_machine"]])
        cluster.run("cluster", "up").json()
        wait_until(has_gone_on, "another member")
        assert len(seen) < len(rows), "the batch ended before it could be tried"
        kill(cluster, [f"worker{worker}" for worker in range(9)])
        cluster.run("cluster", "down").json()
        cluster.run("cluster", "up").json()
        assert cluster.run("batches", batch, "--table", tmp_path / "table.csv").status == 0
        has_gone_on()
    table = list(csv.DictReader((tmp_path / "table.csv").open()))
    assert [int(line["job"]) for line in table] == [seen[at] for at in range(len(rows))]
    for row, line in zip(rows, table, strict=True):
        change = 3.0 * (np.arange(b.size) == row)
        exact = spsolve(a + sparse.diags(change), b) if row % 180 else spsolve(a, b + change)
        assert [float(line[f"value_{at}"]) for at in range(3)] == pytest.approx(exact[1800:1803], rel=1e-6)


@pytest.mark.parametrize("order", ["C", "F"])
def test_a_matrix_of_right_hand_sides_is_solved_column_by_column(connected, tmp_path, order):
    a, b = aquifer(30)
    columns = np.array([b, -2 * b, np.sin(np.arange(b.size))]).T.copy(order)
    sparse.save_npz(tmp_path / "A.npz", a)
    np.save(tmp_path / "B.npy", columns)
    solved = support.freewheel("solve", tmp_path / "A.npz", "--rhs", tmp_path / "B.npy", "--out", tmp_path / "X.npy")
    assert solved.status == 0
    lines = []
    model = connected.load(f"columns-{order}", a, b, blocks=4)
    connected._run("submit", model.id, rhs=tmp_path / "B.npy", wait=True, hear=lines.append)
    for rhs, x, line in zip(columns.T, np.load(tmp_path / "X.npy").T, lines, strict=True):
        assert max(relative_residual(a, rhs, it) for it in (x, connected.fetch(line["id"]))) <= 1e-8


def test_each_night_starts_from_the_last_and_only_results_that_were_given_a_rule_are_replaced(connected):
    model = connected.load("nights", "basin:side=24", blocks=3)
    kept = connected.watch(connected.submit(model, x0="last"))
    nights = [
        connected.watch(connected.submit(model, night=night, x0="last", keep_last=2, key=f"night-{night}"))
        for night in range(1, 8)
    ]
    assert connected.submit(model, night=7, x0=nights[-2], keep_last=2, key="night-7").id == nights[-1].id
    assert connected.submit(model, night=7, x0="last", keep_last=2, key="night-7").id == nights[-1].id
    expected = [kept.id, nights[-2].id, nights[-1].id]
    wait_until(
        lambda: [job.id for job in connected.jobs() if job.json["model"] == model.id] == expected, "old nights to go"
    )
