"""No size, and no few long rows or columns, keep `freewheel.solve` from a matrix that it solves otherwise."""

import numpy as np
import pytest
from scipy import sparse

import freewheel
from freewheel import embedded
from matrix_families import FAMILIES, mixed
from support import relative_residual

BORDERED = ["fixed-mean", "fixed-mean-shuffled", "arrow", "long-row", "long-column"]


def system(family, unknowns):
    a = sparse.csr_matrix(FAMILIES[family](unknowns))
    return a, a @ np.random.default_rng(0).normal(size=a.shape[0])


@pytest.mark.parametrize("family", [*BORDERED, "darcy"])
def test_long_rows_and_columns_leave_the_factors_sparse(family):
    """Dense ones would not fit in their 2 GB."""
    a, b = system(family, 22_500)
    assert relative_residual(a, b, freewheel.Solver(a).solve(b, method="direct").x) <= 1e-8


@pytest.mark.parametrize("family", [*BORDERED, "fixed-mean-cube"])
def test_multigrid_takes_all_but_the_border_and_serves_for_new_values(family):
    a, b = system(family, 22_500)
    solver = freewheel.Solver(a)
    for values in a, sparse.diags(np.linspace(1, 2, b.size)) @ a:
        solver.update(values)
        result = solver.solve(b, rtol=1e-6)
        assert result.job.method == "multigrid" and relative_residual(values, b, result.x) <= 1e-6


def test_the_rounding_of_a_long_row_leaves_room_for_the_usual_tolerance_in_its_worst_order():
    a = FAMILIES["fixed-mean"](22_500)
    b = np.append(np.random.default_rng(1).normal(size=22_500), 0)
    x = freewheel.solve(a, b).x
    assert relative_residual(a, b, x) <= 1e-8 and abs(np.sort(x[:-1]).cumsum()[-1]) <= 1e-8 * np.linalg.norm(b)


@pytest.mark.parametrize(
    "weight",
    [1 / 90_000, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="N800: a checker may add in any order"))],
)
def test_a_larger_box_with_large_heads_meets_the_usual_tolerance(weight):
    a = sparse.diags(np.append(np.ones(90_000), weight)) @ FAMILIES["fixed-mean"](90_000)
    b = np.append(np.random.default_rng(1).normal(size=90_000), 0)
    assert relative_residual(a, b, freewheel.solve(a, b).x) <= 1e-8


def test_a_bordered_matrix_that_is_singular_is_not_certified():
    a, b = system("fixed-mean", 2500)
    twice = sparse.bmat([[a, a[:, -1:]], [a[-1:], None]], format="csr")
    with pytest.raises(freewheel.NotCertified):
        freewheel.solve(twice, np.append(b, b[-1] + 1))


@pytest.mark.parametrize("family", ["mixed", "hubs"])
def test_the_laplacian_of_a_small_world_begins_with_a_krylov_method(family):
    a, b = system(family, 20_000)
    assert freewheel.inspect(a).json["methods"][0] == "krylov"
    result = freewheel.solve(a, b, blocks=4)
    assert result.job.method == "krylov" and relative_residual(a, b, result.x) <= 1e-8


def test_a_directed_one_turns_to_that_once_relaxation_crawls():
    links = sparse.diags(mixed(20_000).diagonal()) - mixed(20_000)
    links = sparse.triu(links) + 0.5 * sparse.tril(links)
    a = sparse.diags(np.ravel(links.sum(axis=1)) + (np.arange(links.shape[0]) < 5)) - links
    result = freewheel.solve(a, b := np.ones(a.shape[0]), blocks=4, rtol=1e-6)
    assert any("converged too slowly" in event["text"] for event in result.job.json["events"])
    assert result.job.method == "krylov" and relative_residual(a, b, result.x) <= 1e-6


@pytest.mark.parametrize(("family", "is_in_process"), [("waves", True), ("arrow", True), ("square", False)])
def test_only_what_suits_relaxation_leaves_this_process_for_being_large(monkeypatch, family, is_in_process):
    monkeypatch.setattr(embedded, "MOST_ENTRIES_IN_PROCESS", 0)
    a, b = system(family, 2500)
    result = freewheel.solve(a, b)
    assert (result.job.method in ("direct", "multigrid")) == is_in_process and relative_residual(a, b, result.x) <= 1e-8
