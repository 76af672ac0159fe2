"""PageRank's residual from the list of links, by NumPy alone."""

import numpy as np


def relative_residual(links, damping, x, teleport=1.0):
    """That of x = damping · P x + teleport, where a page with no links passes nothing on."""
    sources, targets = links[:, 0], links[:, 1]
    shares = damping * x / np.maximum(np.bincount(sources, minlength=len(x)), 1)
    received = np.bincount(targets, weights=shares[sources], minlength=len(x))
    return np.linalg.norm(teleport + received - x) / np.linalg.norm(np.broadcast_to(teleport, x.shape))
