"""A job that cannot be certified says where and why, and gives its best vector only when asked."""

import re

import numpy as np
import pytest
from scipy import sparse

import freewheel
import support
from support import NOT_CERTIFIED, aquifer, relative_residual, save_system

A, B = aquifer()


def closed(a):
    couplings = a - sparse.diags(a.diagonal())
    return couplings - sparse.diags(np.ravel(couplings.sum(axis=1)))


def drifting():
    """Its rows sum to zero, and its columns do not."""
    a = aquifer(20)[0]
    a.data *= np.random.default_rng(2).uniform(0.2, 2, a.nnz)
    return closed(a)


def refusal(a, b, **options):
    with pytest.raises(freewheel.NotCertified) as refused:
        freewheel.solve(a, b, blocks=8, workers=2, time_limit_s=120, **options)
    assert "time limit" not in str(refused.value)
    return refused.value


@pytest.mark.parametrize(
    "island", [closed(aquifer(2)[0]), closed(aquifer(30)[0]), drifting().T], ids=["small", "large", "drifting"]
)
def test_an_island_whose_sources_have_nowhere_to_go_is_named(island):
    rows = island.shape[0]
    message = str(refusal(sparse.block_diag([A, island]), np.ones(1600 + rows)))
    assert f"inconsistent: it has a part of {rows} rows, the first of them row 1600" in message
    assert float(re.search(r"no residual can be below (\S+);", message)[1]) == pytest.approx(rows**0.5, rel=0.05)


def test_an_island_whose_sources_balance_is_solved_but_its_error_is_not_bounded():
    a = sparse.block_diag([A, closed(aquifer(10)[0])]).tocsr()
    b = a @ np.cos(np.arange(1700))
    assert relative_residual(a, b, freewheel.solve(a, b, blocks=8, workers=2).x) <= 1e-8
    assert "singular, with a part of 100 rows" in str(refusal(a, b, max_error=1.0))


def test_a_singular_system_that_is_not_provably_inconsistent_is_still_called_singular():
    assert "singular, with a part of 400 rows" in str(refusal(drifting(), np.ones(400)))


def test_the_best_vector_is_given_only_on_request(tmp_path):
    assert refusal(A, B, rtol=1e-18).best_x is None
    refused = refusal(A, B, rtol=1e-18, keep_best=True)
    assert relative_residual(A, B, refused.best_x) < 1e-10

    solve = ["solve", save_system(tmp_path, A, B), "--rtol", 1e-18, "--json", "--out", tmp_path / "x.npy"]
    support.freewheel(*solve).json(NOT_CERTIFIED)
    assert not (tmp_path / "x.npy").exists()
    assert not support.freewheel(*solve, "--uncertified").json(NOT_CERTIFIED)["certified"]
    assert relative_residual(A, B, np.load(tmp_path / "x.npy")) < 1e-10


def test_a_cluster_keeps_the_best_vector_too(connected):
    job = connected.submit(connected.load("beyond", A, B, blocks=6), rtol=1e-18)
    with pytest.raises(freewheel.NotCertified, match="rounding"):
        connected.watch(job)
    with pytest.raises(freewheel.NotCertified, match="has no result"):
        connected.fetch(job)
    assert relative_residual(A, B, connected.fetch(job, uncertified=True)) < 1e-10
