"""The capped face of docs/groundwater.md, for the checkers. It finds the peak by bisection, and not as the solver does."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

SEALED = 1e-14
"""The part of its thickness that a dry cell keeps."""

Side = tuple[ArrayLike, ArrayLike, ArrayLike, ArrayLike]
"""A cell's head, its bottom (−∞ if it is confined), its thickness, and its half's resistance for a unit of wet thickness."""


def capped_flow(one: Side, other: Side, wall: ArrayLike = 0.0) -> NDArray[np.floating]:
    """From one cell to the other: the greatest standard flow for any lower head between the two heads."""
    *numbers, walls = np.broadcast_arrays(*one, *other, wall)
    is_downhill = numbers[0] > numbers[4]
    high, floor, full, near = np.where(is_downhill, numbers[:4], numbers[4:])
    low, bottom, thickness, far = np.where(is_downhill, numbers[4:], numbers[:4])
    wet, depth = np.clip(high - floor, SEALED * full, full), np.clip(low - bottom, SEALED * thickness, thickness)
    flow = (high - low) / (near / wet + far / depth + 2 * walls / (wet + depth))

    steep = (depth < thickness) & (2 * depth < high - bottom)
    height, wet, near, far, walls = (it[steep] for it in (high - bottom, wet, near, far, walls))
    least, most = depth[steep], np.minimum(thickness[steep], height)
    for _ in range(72):
        depth = np.sqrt(least * most)
        resistance = near / wet + far / depth + 2 * walls / (wet + depth)
        rises = (height - depth) * (far / depth**2 + 2 * walls / (wet + depth) ** 2) > resistance
        least, most = np.where(rises, depth, least), np.where(rises, most, depth)
    flow[steep] = np.maximum(flow[steep], (height - depth) / resistance)
    return np.asarray(np.where(is_downhill, flow, -flow))
