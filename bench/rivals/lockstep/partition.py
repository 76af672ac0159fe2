#!/usr/bin/env python3
"""Cuts any system (A.npz and b.npy) for the rival, off its clock, and checks the answer.

    partition.py cut   SYSTEM DIR [--ranks 24] [--slow-share 1] [--overlap 8]
    partition.py check SYSTEM DIR X.npy

METIS cuts three sites, and then each site's ranks. DIR gets the system renumbered rank by rank, in reverse
Cuthill-McKee order, with the tiles of the fleet and of each site widened by some hops.
"""

import argparse
import ctypes
import sys
from pathlib import Path

import numpy as np
import scipy.sparse as sparse
from scipy.sparse.csgraph import reverse_cuthill_mckee

SITES, PER_SITE, SLOW, RTOL = 3, 8, (2, 5), 1e-8


def metis(graph, shares):
    """Each vertex's part. Debian's METIS has 32-bit integers and reals."""
    parts = np.zeros(graph.shape[0], np.int32)
    if len(shares) > 1:

        def ints(values):
            return np.ascontiguousarray(values, np.int32).ctypes

        status = ctypes.CDLL("libmetis.so.5").METIS_PartGraphKway(
            ints([len(parts)]),
            ints([1]),
            ints(graph.indptr),
            ints(graph.indices),
            None,
            None,
            None,
            ints([len(shares)]),
            np.float32(shares / shares.sum()).ctypes,
            np.float32([1.01]).ctypes,
            None,
            ints([0]),
            parts.ctypes,
        )
        assert status == 1, "METIS failed"
    return parts


def widen(graph, owner, hops):
    """Gives the vertices within some hops of an owned one to a nearest owner. -1 is nobody."""
    front = np.flatnonzero(owner >= 0)
    for _ in range(hops):
        edges = graph[front].tocoo()
        new = owner[edges.col] < 0
        owner[edges.col[new]] = owner[front[edges.row[new]]]
        front = np.unique(edges.col[new])
    return owner


def save_tiles(path, owner, count):
    rows = np.argsort(owner, kind="stable")[(owner < 0).sum() :].astype(np.int32)
    places = np.full(len(owner), -1, np.int32)
    places[rows] = np.arange(len(rows))
    np.savez(path, rows=rows, places=places, starts=np.searchsorted(owner[rows], np.arange(count + 1)).astype(np.int32))


def cut(a, b, args):
    pattern = sparse.csr_matrix((np.ones(a.nnz, bool), a.indices, a.indptr), a.shape)
    graph = (pattern + pattern.T > sparse.identity(len(b), bool, "csr")).tocsr()
    order = reverse_cuthill_mckee(graph, symmetric_mode=True)
    graph = graph[order][:, order]
    sites = SITES if args.ranks == SITES * PER_SITE else 1
    site = metis(graph, np.ones(sites))
    shares = np.where(np.isin(np.arange(args.ranks // sites), SLOW), args.slow_share, 1.0)
    owner = site * PER_SITE
    for s in range(sites):
        owner[site == s] += metis(graph[site == s][:, site == s], shares)

    by_rank = np.argsort(owner, kind="stable")
    order, owner, graph = order[by_rank], owner[by_rank], graph[by_rank][:, by_rank]
    a = a[order][:, order].astype(np.float64)
    a.sum_duplicates()
    args.folder.mkdir(parents=True, exist_ok=True)
    save_tiles(args.folder / "fleet.npz", owner, args.ranks)
    for s in range(sites):
        inside = np.where(owner // PER_SITE == s, owner % PER_SITE, -1)
        save_tiles(args.folder / f"site{s}.npz", widen(graph, inside, args.overlap), PER_SITE)
    if abs(a - a.T).max() > 1e-12 * abs(a).max():
        (args.folder / "nonsymmetric").touch()
    sparse.save_npz(args.folder / "A.npz", a, compressed=False)
    np.save(args.folder / "order.npy", order)
    np.save(args.folder / "b.npy", b[order].astype(np.float64))
    edges = graph.tocoo()
    crossing = (owner[edges.row] // PER_SITE < owner[edges.col] // PER_SITE).sum()
    print(f"{len(b):,} unknowns, {crossing:,} couplings between sites")


def check(a, b, args):
    """In the system's own numbering, and in extended precision."""
    x = np.empty(len(b), np.longdouble)
    x[np.load(args.folder / "order.npy")] = np.load(args.answer)
    relative = float(np.linalg.norm(b - a.astype(np.longdouble) @ x) / np.linalg.norm(b))
    print(f"relative residual {relative:.3e}, tolerance {RTOL:.1e}")
    sys.exit(0 if relative <= RTOL else 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=["cut", "check"])
    parser.add_argument("system", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("answer", type=Path, nargs="?")
    parser.add_argument("--ranks", type=int, default=SITES * PER_SITE)
    parser.add_argument("--slow-share", type=float, default=1)
    parser.add_argument("--overlap", type=int, default=8)
    args = parser.parse_args()
    verb = cut if args.verb == "cut" else check
    verb(sparse.load_npz(args.system / "A.npz").tocsr(), np.load(args.system / "b.npy"), args)


if __name__ == "__main__":
    main()
