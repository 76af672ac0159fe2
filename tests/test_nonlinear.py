"""Nonlinear kinds through the command and the package, judged by NumPy."""

import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from scipy import sparse

import aquifer_trials
import freewheel as package
import random_nonlinear
from aquifer_trials import Ending
from freewheel import BadInput, DecisionProcess, Nonlinear
from lab.build import ROOT
from operated_cluster import OperatedCluster
from residuals import Saved
from support import freewheel


def saved(model, folder):
    freewheel("gallery", model, "--out", folder, "--json").json()
    return Saved(folder)


@pytest.mark.parametrize(
    ("model", "method"),
    [
        ("wetland:side=48", "nonlinear-tiers"),
        ("wetland:side=40", "grid-tiers"),
        ("wetland:side=24", "tiers"),
        ("wetland:side=16", "plain"),
        ("wetland:side=12", "krylov"),
        ("fishery:side=40,horizon=30", "gauss-seidel"),
        ("fishery:side=12,horizon=30", "krylov"),
        ("fishery:side=60", "plain"),
        ("fishery:side=12,horizon=30", "tiers"),
    ],
)
def test_a_saved_gallery_model_is_certified_on_its_true_residual(tmp_path, model, method):
    system, out = saved(model, tmp_path), tmp_path / "x.npy"
    job = freewheel("solve", tmp_path, "--blocks", 4, "--method", method, "--out", out, "--json").json()
    rounding = job["rounding_bound"] / (job["outer_flows"] or job["rhs_norm"])
    found = system.relative_residual(np.load(out).astype(np.longdouble))
    assert found == pytest.approx(job["relative_residual"], rel=1e-2, abs=rounding)
    # Rounding may excuse the figure that is reported, but nothing of the tolerance.
    assert max(found, job["relative_residual"]) <= 1e-8


def test_in_the_wetland_some_ditches_run_and_some_are_dry_and_the_water_table_is_within_the_top_layer(tmp_path):
    system = saved("wetland:side=200", tmp_path)
    heads, terms = package.solve("wetland:side=200").x[::8], system.numbers.reshape(-1, 8)
    (bottom, thickness), floor = terms[terms[:, 0] == 0, 1:3].T, terms[terms[:, 0] == 1, 3]
    assert 0.01 < np.mean(heads > floor) < 0.9
    assert (heads > bottom).all() and np.mean(heads < bottom + thickness) > 0.9


def ration(cluster, workers, over):
    """Pauses them after each 30 ms of computing, so that no job of theirs can end before its progress is heard of."""

    def ticks():
        stats = (Path(f"/proc/{cluster.pid(name)}/stat").read_text().rpartition(")")[2].split() for name in workers)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats)

    paused_at = ticks()
    while not over.wait(0.002):
        if ticks() >= paused_at + 3:
            with cluster.paused(*workers):
                over.wait(0.1)
                paused_at = ticks()


@pytest.mark.parametrize("model", ["wetland:side=480", "fishery:side=300,horizon=300"])
def test_a_job_survives_a_killed_worker(tmp_path, model):
    with OperatedCluster(tmp_path, "--workers", 9) as cluster, ThreadPoolExecutor(1) as threads:
        connected = package.connect(cluster.apis, cluster.authority.parent)
        connected.load("model", model, blocks=12)
        coordinator = cluster.run("workers").json()["coordinator_machine"]
        slowed = next(site for site in (cluster.workers[3:6], cluster.workers[6:]) if coordinator not in site)
        over, killed_at = threading.Event(), []

        def kill_once(news):
            """At the first snapshot, or after 20 sweeps: on a busy machine the first snapshot can be the last."""
            residual = news.get("state") == "running" and news.get("relative_residual")
            if (estimate := news.get("estimate")) and estimate["sweeps"] >= 20:
                residual = residual or estimate["estimated_relative_residual"]
            if residual and not killed_at:
                cluster.kill("worker1")
                killed_at.append(residual)
                over.set()

        rationing = threads.submit(ration, cluster, slowed, over)
        try:
            job = cluster.run("submit", "model", "--status-share", 0.5, "--time-limit", 120).json()["id"]
            connected._run("watch", str(job), live=True, hear=kill_once)
        finally:
            over.set()
        rationing.result()
        x = connected.fetch(connected.watch(job))
    assert killed_at and killed_at[0] > 1e-7
    assert saved(model, tmp_path / "saved").relative_residual(x) <= 1e-8


def test_drains_alone_hold_an_aquifer_whose_guess_has_them_all_dry():
    a = sparse.diags([-100.0, 200.0, -100.0], [-1, 0, 1], (36, 36))
    drains = Nonlinear("groundwater", a, 8 * np.arange(37), [[1, 50, 10, 10, 0, 0, 0, 0]] * 36)
    assert package.solve(drains, np.full(36, 100.0), x0=np.zeros(36), blocks=6).x == pytest.approx(12)


def test_a_forest_is_worth_what_its_best_policy_earns():
    """Wait for it to grow, at a risk of fire, or cut it down."""
    wait, cut = [[0.1, 0.9, 0], [0.1, 0, 0.9], [0.1, 0, 0.9]], [[1, 0, 0]] * 3
    forest = DecisionProcess(np.stack([wait, cut], axis=1), [[0, 0], [0, 1], [4, 2]], 0.9)
    result = package.solve(forest, max_error=1e-9)
    exact = np.linalg.solve(np.eye(3) - 0.9 * np.array(wait), [0, 0, 4])
    assert abs(result.x - exact).max() <= result.certificate.error_bound <= 1e-9
    assert forest.policy(result.x).tolist() == [0, 0, 0]


def test_a_process_with_a_matrix_for_each_action_or_with_complex_numbers_is_not_made_to_fit():
    wait, cut, rewards = [[0.1, 0.9, 0], [0.1, 0, 0.9], [0.1, 0, 0.9]], [[1, 0, 0]] * 3, np.ones((3, 2))
    with pytest.raises(BadInput, match=r"shape \(2, 3, 3\), but must be states by actions by states"):
        package.solve(DecisionProcess(np.array([wait, cut]), rewards, 0.9))
    with pytest.raises(BadInput, match="rewards must hold real numbers"):
        package.solve(DecisionProcess(np.stack([wait, cut], axis=1), rewards + 1j, 0.9))
    with pytest.raises(BadInput, match="numbers must hold real numbers"):
        package.solve(Nonlinear("groundwater", sparse.eye(1), [0, 8], np.ones(8) * 1j), [1.0])


@pytest.mark.parametrize("make", [random_nonlinear.decision_process, random_nonlinear.aquifer])
def test_no_certificate_of_a_random_badly_scaled_problem_is_false(make):
    endings = [random_nonlinear.trial(make, seed) for seed in range(30)]
    assert [failure for rtol, failure in endings if failure and rtol > 1e-8] == []


def test_random_aquifers_are_certified_unless_their_water_cannot_balance():
    """A slice of `bench/aquifers`. Newton's steps alone go round in circles on those from 107 to 292.

    The last is in units that overflow single precision.
    """
    endings = {seed: aquifer_trials.trial(seed).ending for seed in (*range(20), 107, 149, 163, 196, 292, 20437)}
    good = Ending.CERTIFIED, Ending.AT_THE_FLOOR, Ending.NO_SOLUTION
    assert {seed: ending for seed, ending in endings.items() if ending not in good} == {}


CHAIN = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (2, 2))


@pytest.mark.parametrize(
    ("problem", "message"),
    [
        (DecisionProcess([[[1.0]]], [[1.0]], 1.0), "the discount is 1"),
        (DecisionProcess([[[0.7, 0.7]], [[0, 1]]], [[1], [1]], 0.5), "row 0.*sum to 1.4"),
        (DecisionProcess([[[-0.5]]], [[1.0]], 0.5), "between 0 and 1"),
        (DecisionProcess([[[1.0]]], [[-np.inf]], 0.5), "at least one"),
        (DecisionProcess([[[1.0]]], [[1.0, 2.0]], 0.5), r"shape \(2, 1\)"),
        (Nonlinear("plasma", CHAIN, [0, 0, 0], []), 'no kind of problem called "plasma"'),
        (Nonlinear("groundwater", CHAIN, [0, 8], np.zeros(8)), "3 numbers that rise"),
        (Nonlinear("groundwater", CHAIN, [0, 0, 8], [1, 5, 2, 3, 0, 0, 0, 0]), "row 1.*floor above its stage"),
        (Nonlinear("groundwater", CHAIN, [0, 0, 8], [3, 2, 0, 1, 0, 0, 0, 0]), "another cell's entry"),
    ],
)
def test_a_wrong_problem_is_refused_with_the_reason(problem, message):
    with pytest.raises(BadInput, match=message):
        package.solve(problem, [1.0, 1.0] if isinstance(problem, Nonlinear) else None)


def test_the_example_adds_a_kind_and_solves_it_on_a_cluster(tmp_path):
    build = ["cargo", "build", "--release", "--example", "glow", "--message-format", "json"]
    built = subprocess.run(build, cwd=ROOT, check=True, capture_output=True, text=True).stdout.splitlines()
    (program,) = filter(None, (json.loads(line).get("executable") for line in built))

    def glow(*arguments):
        return subprocess.check_output([program, *arguments], env=os.environ | {"FREEWHEEL_HOME": str(tmp_path)})

    plate = tmp_path / "plate"
    glow("plate", plate)
    assert "no kind of problem called" in freewheel("solve", plate).stderr
    glow("cluster", "up")
    try:
        glow("load", plate)
        job = json.loads(glow("submit", "plate", "--wait", "--json").splitlines()[-1])
        glow("fetch", str(job["id"]), "--out", tmp_path / "kelvin.npy")
    finally:
        glow("cluster", "down")
    kelvin, a, b = np.load(tmp_path / "kelvin.npy"), sparse.load_npz(plate / "A.npz"), np.load(plate / "b.npy")
    c = 5.67e-8 / b.size
    assert np.linalg.norm(b - a @ kelvin - c * (kelvin**4 - 293.0**4)) <= 1e-8 * np.linalg.norm(b + c * 293.0**4)
    assert kelvin.max() > 2 * kelvin.min()
