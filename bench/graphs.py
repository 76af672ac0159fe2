"""PageRank's residual from the list of links, by NumPy alone, and a graph that is nothing like the gallery's.

python bench/graphs.py SCALE SEED OUT.NPY
"""

import sys

import numpy as np


def relative_residual(links, damping, x, teleport=1.0):
    """That of x = damping · P x + teleport, where a page with no links passes nothing on."""
    sources, targets = links[:, 0], links[:, 1]
    shares = damping * x / np.maximum(np.bincount(sources, minlength=len(x)), 1)
    received = np.bincount(targets, weights=shares[sources], minlength=len(x))
    return np.linalg.norm(teleport + received - x) / np.linalg.norm(np.broadcast_to(teleport, x.shape))


def rmat(scale, seed):
    """The Graph 500's graph (Chakrabarti et al., 2004): 2^scale pages in shuffled order, and 16 links a page in none."""
    random, links = np.random.default_rng(seed), np.zeros((2, 16 << scale), np.uint32)
    for _ in range(scale):
        quadrant = random.integers(0, 100, links.shape[1], np.uint8)
        links <<= 1
        links[0] |= quadrant >= 76
        links[1] |= (quadrant >= 57) & (quadrant < 76) | (quadrant >= 95)
    return np.ascontiguousarray(random.permutation(1 << scale).astype(np.uint32)[links].T)


if __name__ == "__main__":
    np.save(sys.argv[3], rmat(int(sys.argv[1]), int(sys.argv[2])))
