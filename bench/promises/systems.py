"""The systems that clients ask about, and their residuals and errors, from NumPy and SciPy alone."""

import json
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from basin import LAYERS, Basin
from residuals import Saved

ROUNDINGS = 64
"""How many units in the last place of a row's terms two honest evaluations of that row may differ by."""
_SLOPES = {}
"""The factors that last served each wetland."""


@dataclass(frozen=True)
class Residual:
    norm: float
    rhs_norm: float
    slack: float
    largest: float
    largest_rhs: float


def residual(folder, model, request, x):
    """Of the system that a job asked for. `model` and `request` are the record's notes of them."""
    rows, b, slack = _rows(folder, model, request, x)
    norms = (np.linalg.norm(vector) for vector in (rows, b, slack))
    return Residual(*map(float, (*norms, abs(rows).max(), abs(b).max())))


def least_error_bound(folder, model, request, x):
    """No sound bound is lower. For an M-matrix it is that of `A⁻¹ |r|`, the error if no residuals were to cancel."""
    if model.get("nonlinear", "").startswith("wetland"):
        return _distance_to_heads(folder / model["input"], x)
    if "nonlinear" in model:
        values = _values_of_states(folder / model["input"])
        return float(abs(x - values).max() - 1e-12 * abs(values).max())
    rows, _, slack = _rows(folder, model, request, x)
    if "damping" in model:
        return float(_spread_by_links(_matrix(folder, model), (abs(rows) - slack).clip(0)).max())
    changes = [edit for edit in request.get("edits", []) if not edit.keys() & {"add", "scale", "set"}]
    return float(_factors(folder, json.dumps(model), json.dumps(changes)).solve((abs(rows) - slack).clip(0)).max())


def _rows(folder, model, request, x):
    """Each row's residual, its right-hand side or outer flow, and how far rounding can move the first."""
    edits = request.get("edits", [])
    if "nonlinear" in model:
        system = Saved(folder / model["input"])
        rows, b = system.residual(x.astype(np.longdouble)), system.scale(x.astype(np.longdouble))
        terms = abs(_matrix(folder, model)) @ abs(x)
    elif "basin" in model:
        basin = Basin(**model["basin"], night=request.get("night", 0))
        b = _edited_rhs(basin.sources().ravel(), edits)
        rows = b + basin.inflow(x).ravel() - _added_diagonal(x.size, edits) * x
        # Neighbours have opposite colours on a chessboard, so its signs turn A into |A|.
        signs = 1 - 2 * (np.indices((basin.side, basin.side, LAYERS)).sum(axis=0).ravel() % 2)
        terms = abs(basin.inflow(signs * abs(x)).ravel())
    elif "damping" in model:
        a, b = _matrix(folder, model), np.load(folder / request["rhs"]) if "rhs" in request else np.ones(x.size)
        rows, terms = b - a @ x, abs(a) @ abs(x)
    else:
        a = _matrix(folder, model, edits)
        b = _edited_rhs(np.load(folder / request.get("rhs", model["input"] + "/b.npy")), edits)
        rows, terms = b - a @ x, abs(a) @ abs(x)
    return (vector.astype(float) for vector in (rows, b, ROUNDINGS * np.finfo(float).eps * (terms + abs(b))))


def _edited_rhs(b, edits):
    for edit in edits:
        zone = slice(*edit["unknown"])
        b[zone] = edit.get("set", b[zone] * edit.get("scale", 1) + edit.get("add", 0))
    return b


def _added_diagonal(unknowns, edits):
    added = np.zeros(unknowns)
    for edit in edits:
        added[slice(*edit["unknown"])] += edit.get("add_diagonal", 0)
    return added


def _matrix(folder, model, edits=()):
    if "damping" in model:
        return _matrix_of_links(folder / model["input"], model["unknowns"], model["damping"])
    a = (
        _probe(Basin(**model["basin"], night=0))
        if "basin" in model
        else sparse.load_npz(folder / model["input"] / "A.npz")
    )
    for edit in (edit for edit in edits if "scale_couplings" in edit):
        inside = sparse.diags(np.isin(np.arange(a.shape[0]), range(*edit["unknown"])).astype(float))
        change = (edit["scale_couplings"] - 1) * inside @ (a - sparse.diags(a.diagonal())) @ inside
        a = a + change - sparse.diags(np.ravel(change.sum(axis=1)))
    return a + sparse.diags(_added_diagonal(a.shape[0], edits))


def _probe(basin):
    """The matrix behind the water balance. A cell and its six neighbours have seven different colours."""
    row, column, layer = np.indices((basin.side, basin.side, LAYERS)).reshape(3, -1)
    colours, cells = (layer + 2 * column + 3 * row) % 7, np.arange(row.size)
    flows = np.array([-basin.inflow(1.0 * (colours == colour)).ravel() for colour in range(7)], float)
    strides = {0: 0, 1: 1, 2: LAYERS, 3: LAYERS * basin.side}
    strides |= {-shift: -stride for shift, stride in strides.items()}
    entries = {stride: flows[(colours + shift) % 7, cells] for shift, stride in strides.items()}
    return sparse.diags([values[max(-k, 0) : row.size - max(k, 0)] for k, values in entries.items()], list(entries))


@lru_cache(maxsize=4)
def _factors(folder, model, edits):
    return _factorise(_matrix(folder, json.loads(model), json.loads(edits)))


def _factorise(a):
    return splu(a.tocsc(), permc_spec="MMD_AT_PLUS_A", diag_pivot_thresh=0, options={"SymmetricMode": True})


@lru_cache
def _values_of_states(folder):
    """Value iteration, until float64 can do no better."""
    system = Saved(folder)
    values = np.zeros_like(system.b)
    while abs(step := system.residual(values)).max() > 1e-14 * abs(values).max():
        values += step
    return values


@lru_cache(maxsize=2)
def _matrix_of_links(file, pages, damping):
    sources, targets = np.load(file).T
    shares = sparse.csr_matrix((damping / np.bincount(sources)[sources], (targets, sources)), shape=(pages, pages))
    return sparse.identity(pages, format="csr") - shares


def _spread_by_links(a, rows):
    """`A⁻¹ rows` from below, by its series: a graph's factors would be dense."""
    total = term = rows
    while term.max() > 1e-6 * total.max():
        term = term - a @ term
        total = total + term
    return total


def _distance_to_heads(folder, x):
    """To the solution that Newton's method finds from `x`, in long doubles. Infinite if it finds none."""
    system, heads = Saved(folder), x.astype(np.longdouble)
    for _ in range(4):
        # An earlier vector's slopes will do unless a switch has turned.
        factors = _SLOPES.pop(folder, None) or _factorise(_slopes(system, heads))
        for _ in range(6):
            heads += (step := factors.solve(system.residual(heads).astype(float)))
            if abs(step).max() <= 1e-11:
                _SLOPES[folder] = factors
                return float(abs(heads - x).max() - 1e-10)
    return np.inf


def _slopes(system, heads):
    """By differences, nudging at once the cells of a colour, of which no row has two."""
    pattern = sparse.csr_matrix((np.ones(system.data.size), system.indices, system.indptr))
    near, colours = (pattern.T @ pattern).tolil().rows, np.full(heads.size, -1)
    for cell, others in enumerate(near):
        colours[cell] = min(set(range(len(others))) - set(colours[others].tolist()))
    here = system.residual(heads)
    rises = np.array([here - system.residual(heads + 1e-8 * (colours == it)) for it in range(colours.max() + 1)], float)
    return sparse.csr_matrix((rises[colours[system.indices], system.rows] / 1e-8, system.indices, system.indptr))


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
