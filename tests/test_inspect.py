"""`inspect` finds what SciPy finds, however the matrix is cut."""

import numpy as np
import pytest
from scipy import sparse

import freewheel
import support
from support import aquifer, save_system

A, B = aquifer()


def closed(a):
    couplings = a - sparse.diags(a.diagonal())
    return couplings - sparse.diags(np.ravel(couplings.sum(axis=1)))


def shuffled(a):
    order = np.random.default_rng(0).permutation(a.shape[0])
    return sparse.csr_matrix(a)[order][:, order], order


@pytest.mark.parametrize("blocks", [1, 7])
def test_an_aquifer_is_an_m_matrix(blocks):
    found = freewheel.inspect(-A, blocks=blocks)
    assert (found.unknowns, found.nonzeros, found.negative_diagonals) == (1600, A.nnz, 1600)
    assert found.symmetric and (found.like_signed_couplings, found.loose_parts) == (0, 0)
    for side in "rows", "columns":
        assert [found.json[side][how] for how in ("dominant", "balanced", "outweighed")] == [40, 1560, 0]
    assert found.convergence.in_exact_arithmetic and found.error_bound.in_exact_arithmetic
    assert "witness" in found.error_bound.reason
    assert found.methods[0] == freewheel.solve(-A, B, blocks=blocks, workers=2).job.method


@pytest.mark.parametrize("blocks", [1, 12])
def test_islands_are_counted_across_blocks(blocks):
    a, order = shuffled(sparse.block_diag([A, closed(aquifer(30)[0]), closed(aquifer(3)[0])]))
    found = freewheel.inspect(a, blocks=blocks)
    assert (found.loose_parts, found.json["loose_rows"]) == (2, 909)
    assert found.first_loose_row == np.flatnonzero(order >= 1600)[0]
    assert not found.convergence.in_exact_arithmetic and not found.error_bound.in_exact_arithmetic


def test_a_boundary_ties_only_what_lies_downstream_of_it():
    """Each cell of a river takes the value of the one before. The first three circle among themselves."""
    river = sparse.diags([-1.0, 1.0], [-1, 0], shape=(300, 300)).tolil()
    assert freewheel.inspect(river, blocks=5).convergence.in_exact_arithmetic
    river[0, 2], river[200, 200] = -1, 2
    found = freewheel.inspect(river, blocks=5)
    assert (found.loose_parts, found.json["loose_rows"], found.first_loose_row) == (1, 200, 0)


def test_dominant_columns_bound_the_error_at_no_cost():
    random = np.random.default_rng(1)
    sources, targets = np.repeat(np.arange(2000), 4), (2000 * random.uniform(size=8000) ** 3).astype(int)
    a = sparse.eye(2000) - sparse.csr_matrix((np.full(8000, 0.85 / 4), (targets, sources)), shape=(2000, 2000))
    found, diagonal = freewheel.inspect(a, blocks=6), a.diagonal()
    assert found.json["rows"]["outweighed"] == np.sum(np.ravel(abs(a).sum(axis=1)) > 2 * diagonal + 1e-12)
    assert found.json["columns"]["worst_ratio"] == pytest.approx(0.85)
    assert not found.symmetric and found.error_bound and "no cost" in found.error_bound.reason


def test_other_forms_are_inspected_as_they_would_be_solved():
    ring = np.column_stack([np.arange(50), (np.arange(50) + 1) % 50])
    assert freewheel.inspect(freewheel.PageRank(ring, 0.5)).json["columns"]["worst_ratio"] == 0.5
    assert freewheel.inspect(freewheel.FixedPoint(0.25 * sparse.eye(9, k=1)), np.ones(9)).nonzeros == 17


def test_nothing_is_guaranteed_of_a_matrix_that_is_not_dominant():
    a = sparse.csr_matrix(A @ A)
    found = freewheel.inspect(a, blocks=4)
    assert found.like_signed_couplings == (a > 0).nnz - 1600
    assert not found.convergence.in_exact_arithmetic and not found.error_bound.in_exact_arithmetic
    assert found.loose_parts == 0


def test_an_m_matrix_that_float64_cannot_solve_is_not_called_guaranteed(tmp_path):
    """A walk that drifts away from its only exit, and so takes some 2 ** 60 steps to leave."""
    walk = sparse.diags([-1.0, 3.0, -2.0], [-1, 0, 1], shape=(60, 60)).tolil()
    walk[59, 59] = 1
    found = freewheel.inspect(walk)
    assert not found.convergence and not found.error_bound and found.convergence.in_exact_arithmetic
    text = support.freewheel("inspect", save_system(tmp_path, walk, np.ones(60))).stdout
    assert "guaranteed" not in text and "in exact arithmetic: it is an M-matrix; float64 falls short" in text


@pytest.mark.parametrize(
    ("name", "holds"), [("basin", (False, True)), ("fishery", (True, True)), ("wetland", (False, False))]
)
def test_gallery_names(name, holds):
    found = freewheel.inspect(f"{name}:side=20").convergence
    assert (found.guaranteed, found.in_exact_arithmetic) == holds


def test_people_are_told_the_same(tmp_path):
    text = support.freewheel("inspect", save_system(tmp_path, closed(A), B)).stdout
    assert "1 part tied to no boundary, with 1,600 rows" in text and "not guaranteed: it is singular" in text


def test_a_stored_model_is_inspected_where_it_lies(connected):
    model = connected.load("inspected", A, B, blocks=6)
    assert connected.inspect(model) == freewheel.inspect(A, blocks=6)
    connected.watch(connected.submit(model, max_error=1.0))
    proved = connected.inspect("inspected").error_bound
    assert proved.guaranteed and "witness is kept" in proved.reason
