"""Interpolation between grids, and random fields of which any window can be made by itself."""

import zlib
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import special

from basin import Basin, Window

Array = NDArray[Any]


def resample(grid: Array, rows: Array, columns: Array, cubic: bool = False) -> Array:
    """A grid's last two axes at these fractional indices. For `cubic`, the grid holds a B-spline's coefficients."""
    for axis, places in ((-1, columns), (-2, rows)):
        before = np.floor(places).astype(int)
        t = (places - before).astype("f4").reshape(-1, *(1,) * (-1 - axis))
        weights = {0: 1 - t, 1: t}
        if cubic:
            weights = {-1: (1 - t) ** 3 / 6, 2: t**3 / 6}
            weights |= {step: 2 / 3 - away**2 + away**3 / 2 for step, away in ((0, t), (1, 1 - t))}
        grid = np.asarray(sum(weight * grid.take(before + step, axis) for step, weight in weights.items()))
    return grid


def noise(seed: int, name: str, window: Window, largest: float, smallest: float = 1) -> Array:
    """Octaves of noise, with features of so many cells. The first has a deviation of about 1.

    Their weights are fitted to the differences between neighbours in the Rhine's basin at 30 arcseconds.
    """
    total, size, weight = np.zeros((len(window.rows), len(window.columns)), "f4"), max(largest, 1), 1.5
    while size >= smallest:
        rows, columns = (np.array(span) / size + 0.5 for span in (window.rows, window.columns))
        lattice = [range(int(places[0]), int(places[-1]) + 2) for places in (rows, columns)]
        dice = Basin(1, seed).dice(zlib.crc32(f"{name} {size:.3f}".encode()), *lattice)
        normal = special.ndtri(np.maximum(dice, 1e-16)).astype("f4")
        total += weight * resample(normal, rows - lattice[0].start, columns - lattice[1].start)
        size, weight = size / 2, weight * (0.85 if size > largest / 6 else 0.55)
    return total
