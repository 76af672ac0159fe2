"""`freewheel solve` returns what its certificate says, or nothing."""

import json
import signal
import subprocess

import numpy as np
import pytest
from scipy import io, sparse

import freewheel as package
from basin import Basin
from lab.build import program
from support import NOT_CERTIFIED, aquifer, freewheel, relative_residual, save_system


def solve(source, out, *options):
    return freewheel("solve", source, "--out", out, "--json", "--workers", 2, *options)


@pytest.mark.parametrize("name", ["circle_island", "freyberg", "keating", "norne", "vilhelmsen_coarse"])
def test_real_systems_certify_in_several_blocks(shared, tmp_path, name):
    folder = shared / "real" / "systems" / name
    assert solve(folder, tmp_path / "x.npy", "--blocks", 6).json()["certified"]
    a, b = sparse.load_npz(folder / "A.npz"), np.load(folder / "b.npy")
    assert relative_residual(a, b, np.load(tmp_path / "x.npy")) <= 1e-8


def test_a_gallery_basin_is_the_basin(tmp_path):
    solve("basin:side=70,seed=5,climate=wet", tmp_path / "x.npy", "--blocks", 4).json()
    assert Basin(70, 5, "wet").relative_residual(np.load(tmp_path / "x.npy")) <= 1e-8


def test_the_certificate_describes_the_returned_vector(tmp_path):
    a, b = aquifer()
    job = solve(save_system(tmp_path, a, b), tmp_path / "x.npy", "--blocks", 5, "--rtol", 1e-4).json()
    x = np.load(tmp_path / "x.npy")
    r, rounding = b - a @ x, job["rounding_bound"]
    assert rounding < 1e-9 * np.linalg.norm(b)
    assert job["relative_residual"] <= 1e-4
    assert job["rhs_norm"] == pytest.approx(np.linalg.norm(b), rel=1e-12)
    assert job["absolute_residual"] == pytest.approx(np.linalg.norm(r), abs=rounding)
    assert abs(r[job["worst_row"]]) == pytest.approx(abs(r).max(), abs=rounding)
    assert job["worst_residual"] == pytest.approx(r[job["worst_row"]], abs=rounding)
    assert job["budget_error"] == pytest.approx(r.sum(), abs=rounding * np.sqrt(len(b)))


def test_matrix_market_and_an_absolute_tolerance(tmp_path):
    a, b = aquifer()
    io.mmwrite(tmp_path / "A.mtx", a, precision=17)
    np.save(tmp_path / "b.npy", b)
    solve(tmp_path / "A.mtx", tmp_path / "x.npy", "--rhs", tmp_path / "b.npy", "--rtol", 0, "--atol", 1e-7).json()
    assert np.linalg.norm(b - a @ np.load(tmp_path / "x.npy")) <= 1e-7


def test_a_starting_guess_picks_among_the_solutions_of_a_singular_system(tmp_path):
    """Any constant solves a closed aquifer with no sources, so only the guess can have led to this one."""
    a, _ = aquifer()
    a = a - sparse.diags(np.ravel(a.sum(axis=1)))
    np.save(tmp_path / "x0.npy", np.full(a.shape[0], 7.0))
    options = ["--x0", tmp_path / "x0.npy", "--atol", 1e-6, "--blocks", 4, "--method", "plain"]
    solve(save_system(tmp_path, a, np.zeros(a.shape[0])), tmp_path / "x.npy", *options).json()
    assert np.load(tmp_path / "x.npy") == pytest.approx(7.0)


@pytest.mark.parametrize("method", [None, "tiers", "lockstep", "krylov", "plain"])
@pytest.mark.parametrize("is_beside_an_open_part", [False, True])
def test_a_closed_part_whose_flows_balance_ends_near_its_guess(tmp_path, method, is_beside_an_open_part):
    a, b = aquifer(4 if is_beside_an_open_part else 12)
    a, b = a - sparse.diags(np.ravel(a.sum(axis=1))), np.r_[0.01, np.zeros(b.size - 2), -0.01]
    rows = b.size
    if is_beside_an_open_part:
        a, b = sparse.block_diag([a, aquifer()[0]]), np.r_[b, aquifer()[1]]
    np.save(tmp_path / "x0.npy", np.full(b.size, 20.0))
    options = ["--x0", tmp_path / "x0.npy", "--blocks", 6, *(["--method", method] if method else [])]
    solve(save_system(tmp_path, a, b), tmp_path / "x.npy", *options).json()
    assert np.load(tmp_path / "x.npy")[:rows] == pytest.approx(20, abs=0.5)


@pytest.mark.parametrize("method", [None, "krylov"])
def test_a_closed_part_ends_near_its_guess_though_a_link_elsewhere_acts_one_way(tmp_path, method):
    (a, _), (beside, b) = aquifer(4), aquifer()
    beside = beside + sparse.coo_matrix(([-0.01, 0.01], ([3, 3], [90, 3])), beside.shape)
    a = sparse.block_diag([a - sparse.diags(np.ravel(a.sum(axis=1))), beside])
    np.save(tmp_path / "x0.npy", np.full(a.shape[0], 20.0))
    options = ["--x0", tmp_path / "x0.npy", "--blocks", 6, *(["--method", method] if method else [])]
    solve(save_system(tmp_path, a, np.r_[0.01, np.zeros(14), -0.01, b]), tmp_path / "x.npy", *options).json()
    assert np.load(tmp_path / "x.npy")[:16] == pytest.approx(20, abs=0.5)


def test_a_system_without_a_solution_is_not_certified_and_writes_nothing(tmp_path):
    a, b = aquifer()
    closed = a - sparse.diags(np.ravel(a.sum(axis=1)))
    outcome = solve(save_system(tmp_path, closed, b), tmp_path / "x.npy", "--blocks", 4, "--time-limit", 3)
    job = outcome.json(NOT_CERTIFIED)
    assert job["state"] == "not-certified" and not job["certified"] and job["message"]
    assert not (tmp_path / "x.npy").exists()


def test_a_basin_numbered_layer_by_layer_is_still_solved_as_a_grid(tmp_path):
    freewheel("gallery", "basin:side=96", "--out", tmp_path, "--json").json()
    a, b = sparse.load_npz(tmp_path / "A.npz"), np.load(tmp_path / "b.npy")
    order = np.arange(len(b)).reshape(-1, 8).T.ravel()
    a, b, first, second = a[order][:, order], b[order], tmp_path / "first.npy", tmp_path / "second.npy"
    solve = ["solve", save_system(tmp_path, a, b), "--blocks", 6, "--workers", 2, "--json"]
    assert freewheel(*solve, "--rtol", 1e-4, "--out", first).json()["method"] == "grid-tiers"
    assert freewheel(*solve, "--x0", first, "--out", second).json()["method"] == "grid-tiers"
    assert relative_residual(a, b, np.load(second)) <= 1e-8


def aquifer_with_a_coast(order):
    """Four layers under a round island, with lenses that water passes through. Also each row's (layer, row, column)."""
    layer, row, column = np.ogrid[:4, :70, :70]
    is_active = (np.hypot(row - 35, column - 35) < 36 - 4 * layer) & ((layer != 1) | (np.sin(row / 3) < 0.5))
    cells = np.argwhere(is_active)
    cells = cells[order(cells)]
    number = np.full(is_active.shape, -1)
    number[tuple(cells.T)] = np.arange(len(cells))
    above = np.where(is_active[1], number[1], number[0])
    sides = [(number[:, 1:], number[:, :-1]), (number[..., 1:], number[..., :-1])]
    pairs = [*sides, (number[0], number[1]), (above, number[2]), (number[2], number[3])]
    ends = np.concatenate([np.column_stack([one.ravel(), other.ravel()]) for one, other in pairs])
    ends = ends[(ends >= 0).all(axis=1)]
    gradient = sparse.csr_matrix((np.tile([1.0, -1.0], len(ends)), ends.ravel(), 2 * np.arange(len(ends) + 1)))
    return gradient.T @ gradient + sparse.diags(0.01 * (cells[:, 0] == 0)), np.sin(np.arange(len(cells))), cells


@pytest.mark.parametrize("axes", [[2, 1, 0], [0, 2, 1]], ids=["by layers", "by columns"])
def test_a_grid_without_its_inactive_cells_is_solved_by_multigrid_on_grids(tmp_path, axes):
    a, b, _ = aquifer_with_a_coast(lambda cells: np.lexsort(cells.T[axes]))
    job = freewheel(
        "solve", save_system(tmp_path / "a", a, b), "--blocks=4", "--out", tmp_path / "x.npy", "--json"
    ).json()
    assert job["method"] == "grid-tiers" and relative_residual(a, b, np.load(tmp_path / "x.npy")) <= 1e-8


def test_a_shuffled_grid_is_solved_so_if_its_cells_are_given():
    a, b, cells = aquifer_with_a_coast(lambda cells: np.random.default_rng(1).permutation(len(cells)))
    result = package.solve(a, b, blocks=4, cells=cells)
    assert result.job.method == "grid-tiers" and relative_residual(a, b, result.x) <= 1e-8
    with pytest.raises(
        package.BadInput, match=r"^cells: row \d+ has an entry in column \d+, but their cells .* share no face"
    ):
        package.solve(a, b, cells=np.roll(cells, 1, axis=0))
    with pytest.raises(package.BadInput, match="a layer, a row and a column for each"):
        package.solve(a, b, cells=cells[1:])


@pytest.mark.parametrize("next_columns", [40, 2], ids=["as long", "shorter"])
def test_a_file_that_is_saved_again_during_a_run_does_not_change_its_answers(tmp_path, next_columns):
    (a, b), random = aquifer(60), np.random.default_rng(1)
    columns = random.uniform(1, 2, (b.size, 40))
    np.save(save_system(tmp_path, a, b) / "B.npy", columns)
    command = [program("freewheel"), "solve", ".", "--rhs", "B.npy", "--out", "X.npy", "--json"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
        assert json.loads(process.stdout.readline())["certified"]
        process.send_signal(signal.SIGSTOP)
        np.save(tmp_path / "B.npy", random.uniform(5, 6, (b.size, next_columns)))
        process.send_signal(signal.SIGCONT)
        process.communicate()
    assert process.returncode == 0 and relative_residual(a, columns, np.load(tmp_path / "X.npy")) <= 1e-8
