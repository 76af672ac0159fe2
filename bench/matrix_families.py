"""Sparse systems of the kinds that SciPy's users bring, each at about a given number of unknowns."""

from collections.abc import Callable
from typing import Any

import numpy as np
from scipy import sparse, spatial

Matrix = Any


def steps(side: int) -> Matrix:
    return sparse.diags([-1.0, 1.0], [0, 1], (side - 1, side))


def box(unknowns: int, axes: int = 2, is_closed: bool = False) -> Matrix:
    side = round(unknowns ** (1 / axes))
    line = steps(side).T @ steps(side) if is_closed else sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (side, side))
    whole = line
    for _ in range(axes - 1):
        whole = sparse.kronsum(whole, line)
    return whole.tocsr()


def laplacian(ends: Any, nodes: int) -> Matrix:
    """With the first ten values fixed."""
    links = sparse.coo_matrix((np.ones(len(ends[0])), tuple(ends)), (nodes, nodes)) + sparse.eye(nodes, k=1)
    return sparse.csgraph.laplacian((links + links.T).tocsr()).tocsr()[10:, 10:]


def mixed(nodes: int) -> Matrix:
    return laplacian(np.random.default_rng(1).integers(0, nodes, (2, 4 * nodes)), nodes)


def hubs(nodes: int) -> Matrix:
    random = np.random.default_rng(1)
    popular = (nodes * random.random(4 * nodes) ** 3).astype(int)
    return laplacian(random.permutation(nodes)[[random.integers(0, nodes, 4 * nodes), popular]], nodes)


def neighbours(nodes: int) -> Matrix:
    points = np.random.default_rng(1).random((nodes, 5))
    nearest = spatial.KDTree(points).query(points, 7)[1][:, 1:]
    links = sparse.coo_matrix((np.ones(nearest.size), (np.repeat(np.arange(nodes), 6), nearest.ravel())))
    return sparse.csgraph.laplacian((links + links.T).tocsr()).tocsr()[10:, 10:]


def bordered(inner: Matrix, columns: Any, rows: Any = None, corner: Any = None) -> Matrix:
    columns = sparse.csr_matrix(columns)
    return sparse.bmat([[inner, columns], [columns.T if rows is None else rows, corner]], format="csr")


def fixed_mean(unknowns: int, axes: int = 2) -> Matrix:
    inner = box(unknowns, axes, is_closed=True)
    return bordered(inner, np.ones((inner.shape[0], 1)))


def shuffled(a: Matrix) -> Matrix:
    order = np.random.default_rng(1).permutation(a.shape[0])
    return a[order][:, order]


def arrow(unknowns: int) -> Matrix:
    """Five long rows and columns, unlike each other and of either sign."""
    inner, random = box(unknowns), np.random.default_rng(1)
    columns, rows = random.normal(size=(2, inner.shape[0], 5))
    return bordered(inner, columns, sparse.csr_matrix(rows.T), sparse.eye(5))


def normalised(unknowns: int) -> Matrix:
    """One equation of a closed box gives way to the sum of all unknowns, as for a Markov chain."""
    inner = box(unknowns, is_closed=True)
    return sparse.vstack([inner[:-1], np.ones((1, inner.shape[0]))], format="csr")


def lake(unknowns: int) -> Matrix:
    """One node that leaks to every cell. This is an M-matrix."""
    inner = box(unknowns)
    size = inner.shape[0]
    return bordered(inner + 1e-3 * sparse.eye(size), np.full((size, 1), -1e-3), corner=[[1e-3 * size]])


def darcy(unknowns: int) -> Matrix:
    """Flows and pressures in a closed box, whose mean pressure is fixed. Without that row it is a singular saddle point."""
    side = round((unknowns / 3) ** 0.5)
    gradient = sparse.vstack([sparse.kron(steps(side), sparse.eye(side)), sparse.kron(sparse.eye(side), steps(side))])
    faces, cells = gradient.shape
    return bordered(bordered(sparse.eye(faces), gradient), np.repeat([0.0, 1.0], [faces, cells])[:, None])


def shifted(unknowns: int, by: float) -> Matrix:
    inner = box(unknowns)
    return (inner + by * sparse.eye(inner.shape[0])).tocsr()


def transport(unknowns: int) -> Matrix:
    inner = box(unknowns)
    return (inner + sparse.diags([-5.0, 5.0], [-1, 0], inner.shape)).tocsr()


FAMILIES: dict[str, Callable[[int], Matrix]] = {
    "line": lambda unknowns: box(unknowns, 1) + 1e-6 * sparse.eye(unknowns),
    "square": box,
    "cube": lambda unknowns: box(unknowns, 3),
    "transport": transport,
    "mixed": mixed,
    "hubs": hubs,
    "neighbours": neighbours,
    "waves": lambda unknowns: shifted(unknowns, -0.0537),
    "plate": lambda unknowns: box(unknowns) @ box(unknowns) + 1e-4 * sparse.eye(box(unknowns).shape[0]),
    "lake": lake,
    "fixed-mean": fixed_mean,
    "fixed-mean-shuffled": lambda unknowns: shuffled(fixed_mean(unknowns)),
    "fixed-mean-cube": lambda unknowns: fixed_mean(unknowns, 3),
    "arrow": arrow,
    "long-row": normalised,
    "long-column": lambda unknowns: normalised(unknowns).T.tocsr(),
    "darcy": darcy,
}
