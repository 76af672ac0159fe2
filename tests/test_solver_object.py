"""The solver in Python's own process, judged by SciPy."""

import importlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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


def closed_square(side, random):
    along = sparse.diags([-1.0, 1.0], [0, 1], (side - 1, side))
    faces = sparse.vstack([sparse.kron(sparse.eye(side), along), sparse.kron(along, sparse.eye(side))]).tocsr()
    return faces.T @ sparse.diags(random.lognormal(3, 1, faces.shape[0])) @ faces


@pytest.mark.parametrize("method", ["direct", "multigrid"])
@pytest.mark.parametrize("pumped", [0, 1])
@pytest.mark.parametrize("scaled", ["nothing", "rows", "columns"])
def test_a_closed_part_beside_an_open_one_stays_near_its_guess_over_updates(method, pumped, scaled):
    def matrix():
        a = sparse.block_diag(
            [closed_square(40, random) + sparse.diags([50.0] + [0.0] * 1599), closed_square(4, random)]
        )
        return {"nothing": a, "rows": scales @ a, "columns": a @ scales}[scaled].tocsr()

    for seed in range(4):
        random, b, x = np.random.default_rng(seed), np.zeros(1616), np.full(1616, 20.0)
        scales, b[[0, 77, -1, -16]] = sparse.diags(random.uniform(0.99, 1.01, 1616)), (1000, -200, pumped, -pumped)
        solver, b = freewheel.Solver(matrix()), scales @ b if scaled == "rows" else b
        for _ in range(3):
            x = solver.solve(b, x0=x, method=method).x
            assert abs(x[-16:] - 20).max() < 1
            solver.update(matrix())


@pytest.mark.parametrize("method", ["direct", "multigrid"])
@pytest.mark.parametrize("leak", [1e-12, 1e-11, 1e-10])
def test_rounding_does_not_set_the_level_of_a_part_that_leaks_next_to_nothing(method, leak):
    for seed in range(4):
        a, b = closed_square(12, np.random.default_rng(seed)) + leak * sparse.eye(144), np.full(144, leak * 5000)
        b[[0, -1]] += 1, -1
        x = freewheel.Solver(a).solve(b, x0=np.full(144, 5000.0), rtol=1e-6, method=method).x
        assert x.mean() == pytest.approx(5000, abs=0.05)


@pytest.mark.parametrize("method", ["direct", "multigrid"])
def test_a_part_that_all_but_holds_its_water_still_rises_when_it_is_filled(method):
    a = closed_square(40, np.random.default_rng(0)) + 1e-6 * sparse.eye(1600)
    b = np.r_[0.16, np.zeros(1599)]
    assert freewheel.Solver(a).solve(b, rtol=1e-6, method=method).x.mean() == pytest.approx(100, rel=1e-3)


def test_a_closed_part_keeps_its_level_though_multigrid_stalls_on_rows_in_uneven_units():
    case = np.load(Path(__file__).parent / "data/uneven-closed-part.npz")
    a = sparse.csr_matrix((case["data"], case["indices"], case["indptr"]))
    x = freewheel.solve(a, case["b"], x0=case["x0"]).x
    assert abs((x - case["x0"])[case["closed"]].mean()) < 1e-6


def test_multigrid_alone_solves_a_large_closed_square():
    a, b = poisson(400), np.r_[1.0, np.zeros(400**2 - 2), -1.0]
    a -= sparse.diags(np.ravel(a.sum(axis=1)))
    assert relative_residual(a, b, freewheel.Solver(a).solve(b, method="multigrid").x) <= 1e-8


def test_a_right_hand_side_of_zeros_sets_the_guess_aside():
    assert not freewheel.Solver(poisson(7)).solve(np.zeros(49), x0=np.arange(49) / 7).x.any()


def test_a_right_hand_side_of_zeros_does_not_empty_a_closed_part():
    """0 would pass, but is not near the guess. Only a tolerance that is not named gives way to rounding."""
    a = poisson(7)
    solver, b, guess = freewheel.Solver(a - sparse.diags(np.ravel(a.sum(axis=1)))), np.zeros(49), np.full(49, 20.0)
    with pytest.raises(freewheel.NotCertified):
        solver.solve(b, x0=guess, rtol=1e-8)
    assert solver.solve(b, x0=guess + np.linspace(-1, 1, 49)).x == pytest.approx(20, abs=1e-12)
    assert solver.solve(b, x0=guess, atol=1e-9).x == pytest.approx(20)


def test_a_thread_may_solve_after_the_main_one_has_ended():
    script = """
import threading, numpy, freewheel, scipy.sparse
solver = freewheel.Solver(scipy.sparse.eye(60_000))
def work():
    threading.main_thread().join()
    print(solver.solve(numpy.ones(60_000)).job.state)
threading.Thread(target=work).start()
"""
    environment = os.environ | {"PYTHONPATH": str(Path(freewheel.__file__).parents[1])}
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=100, env=environment)
    assert done.stdout.strip() == "converged", done.stderr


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


def test_an_update_sums_entries_that_were_made_to_repeat_in_place():
    a = sparse.diags([-1.0, 4, -1], [-1, 0, 1], (4, 4)).tocsr()
    solver = freewheel.Solver(a)
    assert a.has_canonical_format
    a.indices[1] = 0
    solver.update(a)
    assert a @ solver.solve(np.ones(4)).x == pytest.approx(np.ones(4))


def closed_box(side, velocity):
    """Upwind advection and diffusion that conserve their mass. `velocity` takes and gives complex numbers, within 1 of the centre."""
    cells = np.arange(side**2).reshape(side, side)
    i, j = np.r_[cells[:-1].ravel(), cells[:, :-1].ravel()], np.r_[cells[1:].ravel(), cells[:, 1:].ravel()]
    at_faces = velocity((i // side + j // side + 1 + 1j * (i % side + j % side + 1)) / side - 1 - 1j)
    across = np.where(j - i == side, at_faces.real, at_faces.imag)
    rates = sparse.coo_matrix((1 + np.r_[across, -across].clip(0), (np.r_[j, i], np.r_[i, j])))
    return sparse.csr_matrix(sparse.diags(np.ravel(rates.sum(axis=0))) - rates)


FLOWS = {
    "to a wall": lambda z: 5 + 0 * z,
    "to both walls": lambda z: 5 * np.sign(z.real) + 0j,
    "spiral": lambda z: (8j - 3) * z,
}


@pytest.mark.parametrize("flow", FLOWS)
@pytest.mark.parametrize("door", ["Solver", "solve"])
def test_a_closed_box_with_a_current_is_solved_near_its_guess(flow, door):
    a = closed_box(45, FLOWS[flow])
    b = a @ np.random.default_rng(2).normal(size=45**2)
    x = freewheel.Solver(a).solve(b).x if door == "Solver" else freewheel.solve(a, b, time_limit_s=60).x
    assert abs(x).max() < 1e3


@pytest.mark.parametrize("seed", [3, 4, 5])
def test_so_is_one_whose_rates_are_only_uneven(seed):
    random, rates = np.random.default_rng(seed), sparse.csr_matrix(closed_box(60, lambda z: 0 * z) < 0, dtype=float)
    rates.data = random.lognormal(0, 0.7, rates.nnz)
    a = sparse.csr_matrix(sparse.diags(np.ravel(rates.sum(axis=0))) - rates)
    result = freewheel.solve(a, a @ random.normal(size=60**2), method="tiers", blocks=4, time_limit_s=60)
    assert abs(result.x).max() < 1e3


def channel(seed):
    """A long current whose rates are uneven, so that it has deep eddies. The matrix, and a right-hand side in its range."""
    along, across = (rate * sparse.eye(n, k=1) + sparse.eye(n, k=-1) for n, rate in [(400, 1.5), (4, 1)])
    random, rates = np.random.default_rng(seed), sparse.csr_matrix(sparse.kronsum(along, across))
    rates.eliminate_zeros()
    rates.data *= random.lognormal(0, 1, rates.nnz)
    a = sparse.csr_matrix(sparse.diags(np.ravel(rates.sum(axis=0))) - rates)
    return a, a @ random.normal(size=a.shape[0])


@pytest.mark.parametrize("seed", [3, 7])
def test_so_is_a_long_channel_with_eddies(seed):
    assert abs(freewheel.solve(*channel(seed), blocks=1, time_limit_s=60).x).max() < 1e3


@pytest.mark.parametrize("seed", [6, 22])
def test_so_is_any_such_channel(seed):
    assert abs(freewheel.solve(*channel(seed), blocks=1, time_limit_s=30).x).max() < 1e3


def test_so_is_a_spiral_with_a_faint_link_from_every_cell_to_one():
    random = np.random.default_rng(0)
    swirl = random.uniform(2, 10) * 1j + random.uniform(-8, 4)
    rates, hub = (-64 * closed_box(45, lambda z: swirl * z)).rint().tolil() / 64, sparse.lil_matrix((45**2, 45**2))
    rates.setdiag(0)
    hub[0, 1:] = hub[1:, 0] = 2.0**-20
    a = sparse.csr_matrix(sparse.diags(np.ravel((rates + hub).sum(axis=0))) - rates - hub)
    b = a @ np.random.default_rng(0).normal(size=45**2)
    assert abs(freewheel.solve(a, b, blocks=1, time_limit_s=30).x).max() < 1e3


def test_so_is_a_chain_on_a_small_world_whose_sweeps_a_pin_would_stall():
    n, random = 20_000, np.random.default_rng(1)
    links = sparse.csr_matrix((np.ones(3 * n), (np.repeat(np.arange(n), 3), random.integers(n, size=3 * n))), (n, n))
    rates = sparse.csr_matrix(sparse.triu(links + links.T, 1) + sparse.tril(links + links.T, -1))
    rates.data = random.lognormal(0, 1, rates.nnz)
    a = sparse.csr_matrix(sparse.diags(np.ravel(rates.sum(axis=0))) - rates)
    assert abs(freewheel.solve(a, a @ random.normal(size=n), blocks=4, method="plain", time_limit_s=60).x).max() < 1e3


def test_so_is_the_transpose_of_a_spiral():
    a = closed_box(45, lambda z: (8j - 8) * z).T.tocsr()
    result = freewheel.solve(a, a @ np.random.default_rng(2).normal(size=45**2), method="tiers", time_limit_s=60)
    assert abs(result.x).max() < 1e3


@pytest.mark.parametrize("arrivals", [0.2, 0.5, 0.95])
def test_so_is_the_generator_of_two_queues_in_tandem(arrivals):
    same, more = sparse.eye(40), sparse.eye(40, k=1)
    onward = [arrivals * sparse.kron(more, same), sparse.kron(more.T, more), sparse.kron(same, more.T)]
    rates = sum(onward) + 0.01 * sum(onward).T.sign()
    a = sparse.csr_matrix(sparse.diags(np.ravel(rates.sum(axis=1))) - rates)
    assert abs(freewheel.Solver(a).solve(a @ np.random.default_rng(1).random(40**2)).x).max() < 1e3
