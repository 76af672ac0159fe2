"""Awkward matrices are certified by a fast method, or end by themselves and say why."""

import numpy as np
import pytest
from scipy import ndimage, sparse

from support import NOT_CERTIFIED, aquifer, freewheel, relative_residual, save_system

SIDE = 64
SIZE = SIDE**2


def solve(folder, a, b, *options):
    """The time limit is only there so that a job that would never end fails its test."""
    source, out = save_system(folder, a, b), folder / "x.npy"
    return freewheel("solve", source, "--out", out, "--json", "--workers", 2, "--time-limit", 120, *options)


def certifies(folder, a, b, *options):
    job = solve(folder, a, b, *options).json()
    assert relative_residual(a, b, np.load(folder / "x.npy")) <= 1e-8
    return job


def noise(size=SIZE):
    return np.random.default_rng(5).standard_normal(size)


def poisson(side=SIDE):
    line = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], shape=(side, side))
    return sparse.kronsum(line, line).tocsr()


def closed(a):
    couplings = a - sparse.diags(a.diagonal())
    return couplings - sparse.diags(np.ravel(couplings.sum(axis=1)))


def lopsided():
    """An M-matrix that no scaling makes symmetric."""
    a = poisson()
    a.data *= np.random.default_rng(2).uniform(0.2, 2, a.nnz)
    return closed(a) + sparse.diags(np.ravel(poisson().sum(axis=1)))


@pytest.mark.parametrize("make", [poisson, lambda: aquifer(SIDE)[0], lopsided], ids=["grid", "shuffled", "lopsided"])
@pytest.mark.parametrize("decades", [(3, 0), (0, 3), (3, 2)], ids=["rows", "columns", "both"])
def test_the_tiers_solve_a_system_in_any_units_and_signs(tmp_path, make, decades):
    random = np.random.default_rng(3)
    rows, columns = (10 ** random.uniform(-width, width, SIZE) for width in decades)
    rows *= random.choice([-1, 1], SIZE)
    job = certifies(tmp_path, sparse.diags(rows) @ make() @ sparse.diags(columns), rows * noise(), "--blocks", 4)
    assert "tiers" in job["method"]


def test_the_tiers_solve_closed_aquifers_whose_sources_balance(tmp_path):
    a = sparse.block_diag([closed(poisson()), closed(aquifer(SIDE)[0])]).tocsr()
    assert "tiers" in certifies(tmp_path, a, a @ noise(2 * SIZE), "--blocks", 6)["method"]


def test_a_closed_aquifer_whose_sources_do_not_balance_is_told_so(tmp_path):
    job = solve(tmp_path, closed(poisson()), noise() + 1, "--blocks", 4).json(NOT_CERTIFIED)
    assert "singular and inconsistent" in job["message"]


def test_an_island_without_a_solution_is_pointed_at(tmp_path):
    a = sparse.block_diag([poisson(20), closed(poisson(5))])
    job = solve(tmp_path, a, np.ones(425), "--blocks", 2).json(NOT_CERTIFIED)
    assert job["worst_row"] >= 400 and "time limit" not in job["message"]


def test_an_indefinite_system_ends_by_itself(tmp_path):
    job = solve(tmp_path, poisson(40) - 3 * sparse.eye(1600), noise(1600), "--blocks", 4).json(NOT_CERTIFIED)
    assert "none is left to try" in job["message"]


@pytest.mark.parametrize("drift", [0.0, 0.3], ids=["still", "drifting"])
def test_only_the_krylov_method_certifies_an_indefinite_system(tmp_path, drift):
    a = poisson(40) - 0.3 * sparse.eye(1600) + sparse.diags([-drift, drift], [-40, 40], shape=(1600, 1600))
    assert certifies(tmp_path, a, noise(1600), "--blocks", 4)["method"] == "krylov"
    solve(tmp_path, a, noise(1600), "--blocks", 4, "--method", "gauss-seidel").json(NOT_CERTIFIED)


def test_a_system_that_defeats_every_method_ends_by_itself(tmp_path):
    """Each row hangs on the next, round a cycle so long that no few hundred directions make any headway."""
    size = 3000
    a = sparse.eye(size, k=1) + sparse.eye(size, k=1 - size) + 0.1 * sparse.eye(size)
    job = solve(tmp_path, a, np.eye(1, size)[0], "--blocks", 4).json(NOT_CERTIFIED)
    assert "none is left to try" in job["message"]


def test_the_tiers_carry_a_solute_downstream_whatever_the_signs_of_the_rows(tmp_path):
    freewheel("gallery", "transport:side=64", "--out", tmp_path, "--json").json()
    a, b = sparse.load_npz(tmp_path / "A.npz"), np.load(tmp_path / "b.npy")
    assert abs(a - a.T).max() > 1 and a.sum(axis=0).min() > 0 and a.sum(axis=1).min() > 0
    signs = np.random.default_rng(6).choice([-1.0, 1.0], len(b))
    assert certifies(tmp_path, sparse.diags(signs) @ a, signs * b, "--blocks", 6)["method"] == "tiers"


def test_a_tolerance_beyond_float64_is_answered_with_one_that_can_be_met(tmp_path):
    job = solve(tmp_path, poisson(), noise(), "--blocks", 4, "--rtol", 1e-18).json(NOT_CERTIFIED)
    assert "rounding" in job["message"] and job["best_relative_residual"] < 1e-10


def test_a_dense_row_does_not_cost_the_coarse_level(tmp_path):
    a = poisson(120).tolil()
    a[5, :], a[5, 5] = -1e-3, 16
    assert certifies(tmp_path, a.tocsr(), noise(120**2), "--blocks", 12)["method"] == "tiers"


@pytest.mark.parametrize("diagonal", [[3.0], [1e-3, -2.0, 1e3] * 50], ids=["one", "many"])
def test_a_diagonal_matrix_certifies_in_more_blocks_than_it_needs(tmp_path, diagonal):
    certifies(tmp_path, sparse.diags(diagonal).tocsr(), noise(len(diagonal)), "--blocks", 12)


def test_lenses_a_million_times_more_conductive_certify_near_the_floor(tmp_path):
    side, random = 200, np.random.default_rng(4)
    field = ndimage.gaussian_filter(random.standard_normal((side, side)), 4)
    conductivity = np.where(field > 0.7 * field.std(), 1e6, 1.0).ravel()
    step = sparse.diags([-1.0, 1.0], [0, 1], shape=(side - 1, side))
    gradient = sparse.vstack([sparse.kron(step, sparse.eye(side)), sparse.kron(sparse.eye(side), step)])
    a = gradient.T @ sparse.diags(2 / (abs(gradient) @ (1 / conductivity))) @ gradient
    a, b = (a + sparse.diags((np.arange(side**2) < side).astype(float))).tocsr(), np.ones(side**2)
    assert "tiers" in solve(tmp_path, a, b, "--blocks", 12, "--rtol", 2e-4).json()["method"]
    assert relative_residual(a, b, np.load(tmp_path / "x.npy")) <= 2e-4
