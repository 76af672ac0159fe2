"""Linear fixed points and PageRank, judged by NumPy."""

import gzip

import numpy as np
import pytest
from scipy import sparse

import freewheel
import graphs
import random_forms
import support
from freewheel import series
from support import BAD_INPUT


def surfed(links, damping, teleport):
    """PageRank by its definition: the stationary distribution of a dense chain."""
    follows = np.zeros((len(teleport), len(teleport)))
    np.add.at(follows, (links[:, 1], links[:, 0]), 1)
    degrees, jumps = follows.sum(axis=0), (teleport / teleport.sum())[:, None]
    chain = damping * np.where(degrees > 0, follows / np.maximum(degrees, 1), jumps) + (1 - damping) * jumps
    return np.linalg.matrix_power(chain, 4096)[:, 0]


def tangle(pages=300):
    """Unsorted, with repeated links, links from a page to itself, pages with none, and a hub."""
    random = np.random.default_rng(1)
    return np.c_[random.integers(0, pages - 40, 2000), (pages * random.uniform(size=2000) ** 4).astype(int)]


@pytest.mark.parametrize("damping", [0.0, 0.85, 0.99])
def test_scores_over_their_sum_are_where_a_random_surfer_is_found(damping):
    teleport = np.random.default_rng(2).uniform(size=310)
    x = freewheel.solve(freewheel.PageRank(tangle(), damping), teleport, rtol=1e-10, blocks=4).x
    assert x / x.sum() == pytest.approx(surfed(tangle(), damping, teleport), rel=1e-6)


def test_links_may_be_text_or_an_array_in_either_order(tmp_path):
    links = tangle()
    lines = "".join(f"{source}\t{target}\r\n" for source, target in links)
    (tmp_path / "links.txt.gz").write_bytes(gzip.compress(f"# From\tTo\n\n{lines}".encode()))
    np.savetxt(tmp_path / "links.csv", links, "%d", ",")
    np.save(tmp_path / "links.npy", np.asfortranarray(links, np.int16))
    hashes = {freewheel.solve(freewheel.PageRank(path)).certificate.matrix_hash for path in tmp_path.iterdir()}
    assert hashes == {freewheel.solve(freewheel.PageRank(links)).certificate.matrix_hash}


@pytest.mark.parametrize(
    ("text", "complaint"),
    [("0 2\n1 x\n", "line 2"), ("0 1 0.5\n", "line 1"), ("# none\n", "no links"), ("0 4000000000\n", "numpy.unique")],
)
def test_a_bad_list_of_links_is_told_what_is_wrong(tmp_path, text, complaint):
    (tmp_path / "links.txt").write_text(text)
    outcome = support.freewheel("solve", tmp_path / "links.txt", "--pagerank")
    assert outcome.status == BAD_INPUT and complaint in outcome.stderr


@pytest.mark.parametrize("local", [80, 0])
def test_a_power_law_graph_is_relaxed_plainly_on_a_cluster(connected, tmp_path, local):
    support.freewheel("gallery", f"web:pages=60000,local={local}", "--out", tmp_path, "--json").json()
    result = connected.solve(freewheel.PageRank(tmp_path / "links.npy"), blocks=6)
    assert graphs.relative_residual(np.load(tmp_path / "links.npy"), 0.85, result.x) <= 1e-8
    assert result.job.method == "plain"


def test_blocks_that_only_give_or_only_take_still_join_a_snapshot():
    """Every link leads to a later page, so the first block uses no other's values and the last is used by none."""
    random = np.random.default_rng(3)
    links = np.sort(random.integers(0, 50_000, (800_000, 2)), axis=1)
    result = freewheel.solve(freewheel.PageRank(links), blocks=5, workers=2)
    assert graphs.relative_residual(links, 0.85, result.x) <= 1e-8


@pytest.mark.parametrize("step", [1, -1])
def test_over_relaxation_does_not_spoil_a_long_cycle(step):
    pages = np.arange(5000)
    teleport = np.random.default_rng(4).uniform(size=len(pages))
    x = freewheel.solve(freewheel.PageRank(np.c_[pages, np.roll(pages, step)]), teleport, method="plain").x
    assert np.linalg.norm(0.85 * np.roll(x, -step) + teleport - x) <= 1e-8 * np.linalg.norm(teleport)


def test_a_contraction_with_entries_of_both_signs_reaches_its_fixed_point():
    random = np.random.default_rng(5)
    places = np.repeat(np.arange(20_000), 6), random.integers(0, 20_000, 120_000)
    m, c = sparse.csr_matrix((random.uniform(-0.16, 0.16, 120_000), places)), random.standard_normal(20_000)
    x = freewheel.solve(freewheel.FixedPoint(m), c, blocks=4, workers=2).x
    assert np.linalg.norm(m @ x + c - x) <= 1e-8 * np.linalg.norm(c)


@pytest.mark.parametrize("form", [random_forms.fixed_point, random_forms.graph])
def test_no_certificate_is_false_of_a_random_problem_as_it_was_posed(form):
    assert sum(random_forms.trial(form, seed)[0] for seed in range(30)) >= 10


def test_a_row_that_keeps_all_of_its_own_value_is_refused():
    with pytest.raises(freewheel.BadInput, match="row 1 .* 1 on its diagonal"):
        freewheel.solve(freewheel.FixedPoint(np.diag([0.5, 1.0])), [1, 1])


def test_each_column_of_teleport_weights_is_a_ranking_of_its_own(tmp_path):
    links, weights, shares = np.array([[0, 1], [1, 2], [2, 0], [2, 3]]), np.eye(4, 2), np.zeros((4, 4))
    shares[links[:, 1], links[:, 0]] = 1 / np.bincount(links[:, 0])[links[:, 0]]
    np.save(tmp_path / "links.npy", links)
    given = tmp_path / "links.npy", "--pagerank", "--rhs", tmp_path / "B.npy", "--json"
    np.save(tmp_path / "B.npy", weights)
    support.freewheel("solve", *given, "--out", tmp_path / "X.npy").json()
    assert np.load(tmp_path / "X.npy") == pytest.approx(np.linalg.solve(np.eye(4) - 0.85 * shares, weights))
    for command, array in ("inspect", weights), ("solve", np.ones((4, 2, 2))):
        np.save(tmp_path / "B.npy", array)
        assert "one vector is expected" in support.freewheel(command, *given).json(BAD_INPUT)["error"]["message"]


def test_a_series_solves_the_form_that_it_was_given():
    m, c = sparse.diags([0.1, 0.3, 0.1], [-1, 0, 1], (30, 30)), np.ones(30)
    links = np.array([[page, (page * 7 + 1) % 30] for page in range(30)])
    for form in freewheel.FixedPoint(m), freewheel.PageRank(links, 0.7):
        outcome = series.scenarios(form, {"doubled": [{"scale": 2}]}, b=c)["doubled"]
        assert outcome.x == pytest.approx(freewheel.solve(form, 2 * c).x)
