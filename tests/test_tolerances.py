"""Every kind of tolerance, and the bound on the error, judged against a direct solve."""

import numpy as np
import pytest
from scipy import sparse
from scipy.sparse.linalg import spsolve

import freewheel
from support import aquifer

A, B = aquifer()
ROWS = len(B)
RANDOM = np.random.default_rng(7)


def solve(a, b, **options):
    return freewheel.solve(a, b, blocks=6, workers=2, time_limit_s=120, **options)


def error(a, b, x):
    return abs(spsolve(sparse.csc_matrix(a), b - a @ x)).max()


def with_random_signs(a):
    couplings = sparse.triu(a, 1).tocsr()
    couplings.data *= np.random.default_rng(1).choice([-1, 1], couplings.nnz)
    return couplings + couplings.T + sparse.diags(a.diagonal())


def pagerank():
    """`I − 0.85 P`, where a few pages draw most links, so that only the columns are dominant."""
    random = np.random.default_rng(2)
    sources = np.repeat(np.arange(ROWS), 5)
    targets = (sources + 1) % 7 + (ROWS - 7) * random.uniform(size=sources.size) ** 4
    links = sparse.csr_matrix((np.full(sources.size, 0.85 / 5), (targets.astype(int), sources)), shape=(ROWS, ROWS))
    return sparse.eye(ROWS) - links


def test_the_max_norm_is_met_where_the_two_norm_need_not_be():
    result = solve(A, B, rtol=0, atol=1e-6, norm="max")
    assert abs(B - A @ result.x).max() <= 1e-6
    assert abs(result.certificate.worst_residual) == pytest.approx(abs(B - A @ result.x).max(), rel=1e-3)
    assert abs(B - A @ solve(A, B, rtol=1e-7, norm="max").x).max() <= 1e-7 * abs(B).max()


@pytest.mark.parametrize(("norm", "order"), [("two", 2), ("max", np.inf)])
@pytest.mark.parametrize("offset", [None, 1e-4, 1e6], ids=["zero", "near", "far"])
def test_a_reduction_is_relative_to_the_starting_residual(norm, order, offset):
    x0 = None if offset is None else spsolve(A.tocsc(), B) + offset * RANDOM.standard_normal(ROWS)
    start = np.linalg.norm(B if x0 is None else B - A @ x0, order)
    result = solve(A, B, x0=x0, reduction=1e-4, norm=norm)
    assert 0.999 * start <= result.certificate.starting_residual <= start
    assert np.linalg.norm(B - A @ result.x, order) <= 1e-4 * start


@pytest.mark.parametrize(
    ("a", "proof"),
    [
        (A, "witness"),
        (sparse.diags(RANDOM.choice([-1e3, 1e-3], ROWS)) @ A, "witness"),
        (with_random_signs(A), "witness"),
        (A + sparse.diags(0.05 * A.diagonal()), "dominant-rows"),
        (pagerank(), "dominant-columns"),
    ],
    ids=["M-matrix", "rows of either sign", "H-matrix", "leaky", "PageRank"],
)
def test_the_error_is_within_its_bound_and_the_bound_within_the_tolerance(a, proof):
    b = a.diagonal() * B
    result = solve(a, b, max_error=1e-3)
    assert error(a, b, result.x) <= result.certificate.error_bound <= 1e-3
    assert result.job.json["amplification"]["proof"] == proof


@pytest.mark.parametrize("aim", [{}, {"rtol": 1e-8, "max_error": 1e-6}, {"norm": "max", "method": "gauss-seidel"}])
def test_with_no_sources_the_answer_is_zero_whatever_the_guess(aim):
    result = solve(A, np.zeros(ROWS), x0=B, **aim)
    assert not result.x.any() and result.certificate.absolute_residual == 0


def test_a_residual_and_an_error_must_both_be_met():
    for rtol, max_error in (1e-9, 1.0), (0.1, 1e-5):
        certificate = solve(A, B, rtol=rtol, max_error=max_error).certificate
        assert certificate.relative_residual <= rtol and certificate.error_bound <= max_error


def test_a_matrix_that_is_no_h_matrix_is_solved_but_its_error_is_not_bounded():
    a = sparse.block_diag([np.full((3, 3), 0.6) + 0.4 * np.eye(3)] * 100)
    assert solve(a, np.ones(300)).certificate.error_bound is None
    with pytest.raises(freewheel.NotCertified, match="no bound on the error could be proved"):
        solve(a, np.ones(300), max_error=1e-3)


def test_a_contractions_error_is_bounded_by_its_residual():
    close, rough = (solve("fishery:side=40", None, max_error=max_error) for max_error in (1e-7, 1e-2))
    assert abs(close.x - rough.x).max() - 1e-7 <= rough.certificate.error_bound <= 1e-2


def test_a_water_table_is_fenced_in_or_else_told_how_closely_it_can_be():
    with pytest.raises(freewheel.NotCertified, match=r"an error of (\S+) or more can be certified") as refusal:
        solve("wetland:side=30", None, max_error=1e-12)
    advice = float(str(refusal.value).split("an error of ")[1].split()[0])
    fenced, usual = solve("wetland:side=30", None, max_error=advice), solve("wetland:side=30", None)
    assert fenced.certificate.error_bound == pytest.approx(fenced.job.json["enclosure"]["radius"])
    assert fenced.certificate.error_bound <= advice < 1e-5 and abs(fenced.x - usual.x).max() < 1e-5
    assert usual.certificate.error_bound is None


def test_an_error_below_what_float64_can_prove_is_answered_with_one_that_it_can():
    with pytest.raises(freewheel.NotCertified, match=r"an error of (\S+) or more can be certified") as refusal:
        solve(A, B, max_error=1e-15)
    advice = float(str(refusal.value).split("an error of ")[1].split()[0])
    assert solve(A, B, max_error=advice).certificate.error_bound <= advice


def test_a_cluster_keeps_the_witness_for_later_jobs(connected):
    model = connected.load("bounded", A, B, blocks=6)
    assert connected.watch(connected.submit(model)).certificate.error_bound is None
    first = connected.watch(connected.submit(model, max_error=1e-3))
    second = connected.watch(connected.submit(model, np.cos(B), max_error=1e-5, x0=first))
    assert ["witness" in str(job.json["events"]) for job in (first, second)] == [True, False]
    assert error(A, np.cos(B), connected.fetch(second)) <= second.certificate.error_bound <= 1e-5
    unasked = connected.watch(connected.submit(model, reduction=1e-3, x0=second))
    assert error(A, B, connected.fetch(unasked)) <= unasked.certificate.error_bound
