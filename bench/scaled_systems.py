"""Random systems with rows of very different sizes, each beside the same system well scaled."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

FORMS = "penalty rows", "added penalty", "identity rows", "eliminated rows", "units by zone", "units by row"
# Two solves of one system stop at different distances below the tolerance, so no error counts as less than this part of x.
NEGLIGIBLE = 1e-9


@dataclass
class Pair:
    form: str
    a: sparse.csr_matrix
    b: np.ndarray
    factors: np.ndarray
    """What the well-scaled rows are multiplied by."""

    def badly_scaled(self):
        return (sparse.diags(self.factors) @ self.a).tocsr(), self.factors * self.b

    def solution(self):
        factors = splu(self.a.tocsc(), permc_spec="MMD_AT_PLUS_A", diag_pivot_thresh=0)
        x = factors.solve(self.b)
        return x + factors.solve((self.b - self.a.astype(np.longdouble) @ x).astype(float))


def draw(seed, longest_side=120):
    """Flow on an uneven grid, with or without drift, in which an edge or some scattered cells are held."""
    random, form = np.random.default_rng(seed), FORMS[seed % len(FORMS)]
    shape = random.choice([1, 1, 3]), *random.integers(longest_side // 3, longest_side, 2)
    cells = np.arange(np.prod(shape)).reshape(shape)
    size, (_, row, column) = cells.size, np.indices(shape).reshape(3, -1)
    k, drift = random.lognormal(0, random.uniform(0, 1.5), size), random.choice([0, 0, 0.3])
    a = sparse.csr_matrix((size, size))
    for axis in range(3):
        one, other = np.delete(cells, -1, axis).ravel(), np.delete(cells, 0, axis).ravel()
        links = sparse.coo_matrix((2 / (1 / k[one] + 1 / k[other]), (one, other)), a.shape)
        a = a - links - (1 + drift * (axis == 2)) * links.T
    a = a - sparse.diags(np.ravel(a.sum(1)))
    rim = (row % (shape[1] - 1) == 0) | (column % (shape[2] - 1) == 0)
    held = [column == 0, rim, (column == 0) | (random.random(size) < 0.003)][random.integers(3)]
    levels = held * (random.choice([1, 120, 2000]) + random.uniform(0, 5) * np.sin(row / 9))
    b = random.uniform(0, 0.01, size) - (random.random(size) < 0.001)

    if form == "added penalty":
        factors = np.where(held, 10 ** random.uniform(6, 30), 1)
        return Pair(
            form, (sparse.diags(1 / factors) @ a + sparse.diags(1.0 * held)).tocsr(), b / factors + levels, factors
        )
    free = sparse.diags(1.0 * ~held)
    if form == "eliminated rows":
        a, b = a @ free, b - a @ levels
    factors = {
        "penalty rows": np.where(held, 10 ** random.uniform(6, 30), 1),
        "units by zone": (10 ** random.uniform(-9, 9, 4))[2 * (2 * row // shape[1]) + 2 * column // shape[2]],
        "units by row": 10 ** random.uniform(-6, 6, size),
    }.get(form, np.where(held, 1, 10 ** random.uniform(-14, -4)))
    return Pair(form, (free @ a + sparse.diags(1.0 * held)).tocsr(), np.where(held, levels, b), factors)


def equilibrated_residual(a, b, x, order=2):
    largest = abs(a).max(axis=1).toarray().ravel()
    return np.linalg.norm((b - a @ x) / largest, order) / np.linalg.norm(b / largest, order)


def trial(pair, solve):
    """The relative errors of `solve(a, b)` on both systems, and the two residuals of the badly scaled one."""
    right, (a, b) = pair.solution(), pair.badly_scaled()
    x = solve(a, b)
    well, badly = (abs(it - right).max() / abs(right).max() for it in (solve(pair.a, pair.b), x))
    given, equilibrated = np.linalg.norm(b - a @ x) / np.linalg.norm(b), equilibrated_residual(a, b, x)
    is_sound = badly <= 10 * max(well, NEGLIGIBLE) and max(given, equilibrated) <= 1e-8
    return {"sound": bool(is_sound), "well": well, "badly": badly, "given": given, "equilibrated": equilibrated}
