"""The systems that clients ask about, and their residuals, from NumPy and SciPy alone."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse

from basin import LAYERS, Basin

ROUNDINGS = 64
"""How many units in the last place of a row's terms two honest evaluations of that row may differ by."""


@dataclass(frozen=True)
class Residual:
    norm: float
    rhs_norm: float
    slack: float


def residual(folder, model, request, x):
    """Of the system that a job asked for. `model` and `request` are the record's notes of them."""
    if "basin" in model:
        basin = Basin(**model["basin"], night=request.get("night", 0))
        b, product = basin.sources().ravel(), -basin.inflow(x).ravel()
        # Neighbours have opposite colours on a chessboard, so its signs turn A into |A|.
        signs = 1 - 2 * (np.indices((basin.side, basin.side, LAYERS)).sum(axis=0).ravel() % 2)
        terms = abs(basin.inflow(signs * abs(x)).ravel())
    else:
        a = sparse.load_npz(folder / model["input"] / "A.npz")
        b = np.load(folder / request.get("rhs", model["input"] + "/b.npy"))
        product, terms = a @ x, abs(a) @ abs(x)
    norm, rhs_norm, scale = (float(np.linalg.norm(vector)) for vector in (b - product, b, terms + abs(b)))
    return Residual(norm, rhs_norm, ROUNDINGS * np.finfo(float).eps * scale)


def save_pipe_network(folder, junctions, seed):
    """Junctions scattered over a square, joined to their nearest by pipes of uneven width. Each leaks a little."""
    from scipy.spatial import KDTree

    random = np.random.default_rng(seed)
    places = random.uniform(size=(junctions, 2))
    nearest = KDTree(places).query(places, k=6)[1][:, 1:]
    ends = np.repeat(np.arange(junctions), nearest.shape[1]), nearest.ravel()
    pipes = sparse.csr_matrix((random.lognormal(size=nearest.size), ends), shape=(junctions, junctions))
    pipes += pipes.T
    a = sparse.diags(np.ravel(pipes.sum(axis=1)) + random.uniform(0.05, 0.3, junctions)) - pipes
    folder.mkdir()
    sparse.save_npz(folder / "A.npz", a.tocsr().sorted_indices(), compressed=False)
    np.save(folder / "b.npy", random.normal(size=junctions))
