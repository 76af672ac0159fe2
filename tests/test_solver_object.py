"""The solver in Python's own process, judged by SciPy."""

import importlib
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import sparse
from scipy.sparse.linalg import spsolve

import freewheel
from support import aquifer, relative_residual


def poisson(side):
    line = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (side, side))
    return sparse.kronsum(line, line).tocsr()


def saddle(side):
    constraints = sparse.eye(side * side, format="csr")[::3] - sparse.eye(side * side, k=1, format="csr")[::3] / 2
    return sparse.bmat([[poisson(side), constraints.T], [constraints, None]])


def drifting(side):
    return poisson(side) + 30 * sparse.diags([1.0, -1.0], [0, -1], (side * side, side * side))


def rescaled(a, decades):
    return a @ sparse.diags(10 ** np.random.default_rng(1).uniform(-decades, decades, a.shape[0]))


SYSTEMS = {
    "one unknown": (sparse.eye(1) * -4, "direct"),
    "a permutation": (sparse.eye(5).tocsr()[[1, 2, 3, 4, 0]], "direct"),
    "a small aquifer": (aquifer(20)[0], "direct"),
    "a saddle point": (saddle(50), "direct"),
    "indefinite": (poisson(60) - 0.5 * sparse.eye(3600), "direct"),
    "an aquifer": (aquifer(70)[0], "multigrid"),
    "negated": (-aquifer(70)[0], "multigrid"),
    "a flow": (drifting(60), "multigrid"),
    "huge": (poisson(50) * 1e200, "multigrid"),
    "tiny": (poisson(50) * 1e-200, "multigrid"),
    "in mixed units": (rescaled(poisson(50), 6), None),
}


@pytest.mark.parametrize("name", SYSTEMS)
def test_the_certificate_states_the_residual_that_scipy_finds(name):
    a, method = SYSTEMS[name]
    b = np.random.default_rng(2).uniform(size=a.shape[0])
    result = freewheel.Solver(a).solve(b, rtol=1e-9)
    certificate, residual = result.certificate, relative_residual(a, b, result.x)
    assert residual <= certificate.rtol == 1e-9
    assert abs(residual - certificate.relative_residual) * certificate.rhs_norm <= certificate.rounding_bound
    assert method in (result.job.method, None)


def test_many_right_hand_sides_earn_a_factorisation():
    a, _ = aquifer(70)
    solver, methods = freewheel.Solver(a), []
    for b in np.random.default_rng(3).normal(size=(20, a.shape[0])):
        result = solver.solve(b)
        methods.append((result.job.method, result.job.json["steps"]))
        assert relative_residual(a, b, result.x) <= 1e-8
    assert methods[0][0] == "multigrid" and methods[-1] == ("direct", 1)


@pytest.mark.parametrize("method", ["direct", "multigrid"])
def test_new_values_are_the_ones_certified_however_far_they_are_from_the_old(method):
    (a, b), (other, _) = aquifer(40), aquifer(40)
    solver, hashes = freewheel.Solver(a), set()
    other.data *= np.random.default_rng(4).uniform(0.01, 1, other.nnz) ** (other.data < 0)
    for new in a, a + 0.01 * sparse.eye(1600), -a, other, sparse.triu(a), rescaled(a.T, 3).T:
        solver.update(new)
        result = solver.solve(new @ b, method=method)
        assert relative_residual(new, new @ b, result.x) <= 1e-8
        hashes.add(result.certificate.matrix_hash)
    assert len(hashes) == 6


def test_a_refused_update_leaves_the_solver_as_it_was():
    solver = freewheel.Solver(2 * sparse.eye(3))
    for new, message in [
        (np.ones((3, 3)), "row 0, column 1"),
        (np.diag([1, np.inf, 1]), "row 1"),
        (np.eye(4), "4 rows"),
    ]:
        with pytest.raises(freewheel.BadInput, match=message):
            solver.update(new)
    assert solver.solve([2, 4, 6]).x == pytest.approx([1, 2, 3])


def test_every_kind_of_tolerance_holds():
    a, b = aquifer(50)
    solver, exact, guess = freewheel.Solver(a), spsolve(a.tocsc(), b), np.full(b.size, 1e4)

    def residual(**options):
        return b - a @ solver.solve(b, method="multigrid", **options).x

    assert abs(residual(rtol=0, atol=1e-5, norm="max")).max() <= 1e-5
    assert np.linalg.norm(residual(reduction=1e-6, x0=guess)) <= 1e-6 * np.linalg.norm(b - a @ guess)
    bounded = solver.solve(b, max_error=1e-2, method="multigrid")
    assert abs(bounded.x - exact).max() <= bounded.certificate.error_bound <= 1e-2
    assert (guess == 1e4).all()


def test_a_bound_on_the_error_is_not_carried_over_to_new_values():
    a, b = poisson(40), np.ones(1600)
    solver = freewheel.Solver(a)
    solver.solve(b, max_error=1e-3)
    solver.update(a - 0.5 * sparse.eye(1600))
    with pytest.raises(freewheel.NotCertified, match="H-matrix"):
        solver.solve(b, max_error=1e-3)


@pytest.mark.parametrize("side", [10, 50])
def test_a_singular_system_keeps_the_level_of_its_guess_or_is_not_certified(side):
    a = poisson(side)
    a -= sparse.diags(np.ravel(a.sum(axis=1)))
    solver, b = freewheel.Solver(a), a @ np.random.default_rng(5).normal(size=side**2)
    x = solver.solve(b, x0=np.full(b.size, 100.0)).x
    assert relative_residual(a, b, x) <= 1e-8 and abs(x.mean() - 100) < 5
    with pytest.raises(freewheel.NotCertified):
        solver.solve(b + 1)


def test_a_tolerance_below_rounding_is_refused_and_the_best_vector_kept_on_request():
    a, b = aquifer(50)
    with pytest.raises(freewheel.NotCertified, match="finer than float64") as raised:
        freewheel.Solver(a).solve(b, rtol=1e-17, keep_best=True)
    assert relative_residual(a, b, raised.value.best_x) < 1e-11


def test_a_matrix_with_repeated_or_unsorted_entries_is_summed_and_left_alone():
    a = sparse.csr_matrix(([1.0, 1.0, 1.0, 4.0], [1, 0, 0, 1], [0, 3, 4]))
    assert freewheel.Solver(a).solve([4, 8]).x == pytest.approx([1, 2])
    assert a.indices.tolist() == [1, 0, 0, 1]


def test_solve_needs_no_command_and_no_files_for_a_small_system(monkeypatch):
    monkeypatch.setattr("subprocess.Popen", None)
    monkeypatch.setattr("tempfile.TemporaryDirectory", None)
    assert freewheel.solve([[0, 2], [4, 0]], [2, 2]).x == pytest.approx([0.5, 1])


def test_threads_may_share_a_solver():
    a, _ = aquifer(40)
    solver, nights = freewheel.Solver(a), np.random.default_rng(6).normal(size=(24, 1600))
    with ThreadPoolExecutor(4) as threads:
        assert all(relative_residual(a, b, it.x) <= 1e-8 for b, it in zip(nights, threads.map(solver.solve, nights)))


def test_ctrl_c_or_a_time_limit_ends_a_solve_and_the_solver_lives_on(monkeypatch):
    a, b = aquifer(120)
    solver, steps = freewheel.Solver(a), []

    def interrupt(*_):
        steps.append(os.kill(os.getpid(), signal.SIGINT) if not steps else None)
        time.sleep(1)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("freewheel.progress.Descent.show", interrupt)
        solver.solve(b, progress=True)
    assert len(steps) < 5
    with pytest.raises(freewheel.NotCertified, match="stopped after 1 steps"):
        solver.solve(b, time_limit_s=1e-9)
    assert relative_residual(a, b, solver.solve(b).x) <= 1e-8


def test_a_missing_extra_says_what_to_install(monkeypatch):
    monkeypatch.setitem(sys.modules, "xarray", None)
    monkeypatch.delitem(sys.modules, "freewheel.layered", raising=False)
    with pytest.raises(ModuleNotFoundError, match=r"needs xarray.*pip install 'freewheel\[xarray\]'"):
        importlib.import_module("freewheel.layered")
