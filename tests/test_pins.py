"""A cluster holds each closed part of a matrix at its guess, whoever comes to host its blocks."""

import numpy as np
import pytest
from scipy import sparse

import freewheel
from freewheel import series
from lab import wait_until
from operated_cluster import OperatedCluster
from support import aquifer, save_system


def test_a_successor_that_starts_from_a_checkpoint_pins_closed_parts_where_they_were(tmp_path):
    """Each pin lies in several blocks' overlaps, which keep the level that they first heard of."""
    a, b = aquifer(30)
    closed, wells = a - sparse.diags(np.ravel(a.sum(axis=1))), np.r_[0.1, np.zeros(b.size - 2), -0.1]
    a, b = sparse.block_diag([*[closed] * 12, a]), np.r_[np.tile(wells, 12), b]
    np.save(tmp_path / "x0.npy", 20 + np.random.default_rng(0).uniform(-0.2, 0.2, b.size))
    with OperatedCluster(tmp_path / "home", "--sites=1", "--workers=5") as cluster:
        cluster.stop(*cluster.workers)
        for name in cluster.workers:
            cluster.start(name, **{"checkpoint-interval": 0.1})

        def are_all_up():
            outcome = cluster.run("workers")
            return outcome.status == 0 and len(outcome.json()["workers"]) == 5

        wait_until(are_all_up, "the workers", seconds=60)
        cluster.run("load", save_system(tmp_path / "islands", a, b), "--blocks", 200, "--overlap", 4).json()
        options = ["--x0", tmp_path / "x0.npy", "--method", "plain", "--status-share", 0.3, "--rtol", 1e-7]
        job = cluster.run("submit", "islands", *options, "--time-limit", 300).json()["id"]
        wait_until(lambda: (cluster.run("status", job).json()["best_relative_residual"] or 1) < 1e-3, "progress", 90)
        cluster.stop(max(cluster.run("workers").json()["workers"], key=lambda it: len(it["blocks"]))["machine"])
        ended = cluster.run("watch", job).json()
        assert ended["certified"] and not [it for it in ended["events"] if "reached its floor" in it["text"]]
        cluster.run("fetch", job, "--out", tmp_path / "x.npy").json()
    assert np.load(tmp_path / "x.npy")[: -wells.size] == pytest.approx(20, abs=1)


def beside_an_open_part(scales=1.0):
    """A closed part of 36 unknowns, whose columns are scaled, and whose wells balance."""
    (a, _), (beside, b) = aquifer(6), aquifer()
    closed = (a - sparse.diags(np.ravel(a.sum(axis=1)))) @ sparse.diags(scales * np.ones(36))
    return sparse.block_diag([closed, beside]), np.r_[0.01, np.zeros(34), -0.01, b]


def test_a_closed_part_keeps_its_level_unless_its_own_diagonal_is_edited(connected):
    a, b = beside_an_open_part()
    model = connected.load("island", a, b, blocks=6)
    start = connected.submit(model, x0=np.full(a.shape[0], 20.0))
    edits = {"elsewhere": [{"unknown": (105, 109), "add_diagonal": 3}]}
    edits |= {f"in {row}": [{"unknown": row, "add_diagonal": 3}, {"unknown": row, "add": 15}] for row in (0, 35)}
    outcomes = series.scenarios(model, edits, cluster=connected, start=start, fetch=True)
    for name, level in zip(edits, (20, 5, 5)):
        assert outcomes[name].x[:36] == pytest.approx(level, abs=0.5)


@pytest.mark.parametrize("seed", range(3))
def test_a_closed_part_whose_columns_are_scaled_ends_near_its_guess(connected, tmp_path, seed):
    scales = np.random.default_rng(seed).lognormal(0, 1, 36)
    a, b = beside_an_open_part(scales)
    guess = np.r_[20 / scales, np.zeros(b.size - 36)]
    found = freewheel.solve(save_system(tmp_path / "scaled", a, b), x0=guess, blocks=6).x
    assert found[:36] * scales == pytest.approx(20, abs=0.5)
    # Other couplings with the same sums of rows leave the part with one solution.
    edits = {"tighter": [{"unknown": (0, 18), "scale_couplings": 0.5}]}
    model = connected.load(f"scaled-island-{seed}", a, b, blocks=6)
    assert series.scenarios(model, edits, cluster=connected)["tighter"].certificate


def test_a_closed_part_keeps_its_level_in_a_time_step_unless_it_has_storage(connected):
    a, b = beside_an_open_part()
    model = connected.load("stepped-island", a, b, blocks=6)
    start = connected.submit(model, x0=np.full(a.shape[0], 20.0))
    beside, within = {"unknown": (36, b.size), "capacity": 2}, {"unknown": 35, "capacity": 2}
    for storage, well, level in [
        ([beside], 0, 20),
        ([{"capacity": 2}, {"unknown": (0, 36), "capacity": 0}], 0, 20),
        ([beside, within], 10, 25),
    ]:
        edits = [[{"unknown": 35, "add": well}]]
        [step] = series.steps(model, storage, [1.0], edits, cluster=connected, start=start, fetch=True)
        assert step.x[:36] == pytest.approx(level, abs=0.5)


def test_a_closed_part_that_is_scattered_among_other_rows_keeps_its_level_when_those_are_edited(connected):
    """It has every other unknown, which makes more runs than its pin can store."""
    line = sparse.diags([-1.0, 2, -1], [-1, 0, 1], (260, 260)).tolil()
    line[0, 0] = line[-1, -1] = 1
    closed = sparse.kronsum(line, line)
    size = closed.shape[0]
    a = sparse.kron(closed, sparse.eye(2)) + sparse.diags(np.tile([0, 1.0], size))
    model = connected.load("scattered-island", a.tocsr(), np.tile([0, 1.0], size), blocks=6)
    start = connected.submit(model, x0=np.full(2 * size, 20.0))
    wells = [{"unknown": 0, "add": 0.1}, {"unknown": 2 * size - 2, "add": -0.1}]
    edits = {"between": [*wells, {"unknown": 101, "add_diagonal": 3}]}
    edits["within"] = [{"unknown": 100, "add_diagonal": 3}, {"unknown": 100, "add": 15}]
    outcomes = series.scenarios(model, edits, cluster=connected, start=start, fetch=True)
    for name, level in zip(edits, (20, 5)):
        assert abs(outcomes[name].x[::2] - level).max() < 1
