"""The rule of docs/free-levels.md, solved on every cell of a small layered model in 113 bits. It shares no code with Freewheel.

The model has square cells, and no barriers, rivers or evapotranspiration.
"""

import ctypes
import functools
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import xarray as xr
from numpy.typing import NDArray

Array = NDArray[np.float64]
CELLS = "y", "x", "layer"
LINEAR, UPSTREAM, STANDARD = 0, 1, 2
TRACE, FAR, PLAY = 1e-18, 300.0, 1e-6


class Unsolved(Exception):
    pass


@functools.cache
def compiled() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        source, library = Path(__file__).with_suffix(".c"), Path(folder, "reference.so")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", library, "-lquadmath", "-lm"], check=True)
        return ctypes.CDLL(str(library))


class Network:
    """Its tables are those of cascade_reference.c."""

    def __init__(self, model: xr.Dataset) -> None:
        like, area = 0 * model.y * model.x * model.layer, float(model.x[1] - model.x[0]) ** 2

        def field(name: str, otherwise: float = np.nan) -> Array:
            return np.array((like + model.get(name, otherwise)).transpose(*CELLS).values, float)

        bottom, k, is_convertible = field("bottom"), field("k"), field("convertible") > 0
        thick = np.concatenate([field("top")[..., :1], bottom[..., :-1]], axis=-1) - bottom
        number, faces, terms = np.arange(k.size).reshape(k.shape), [], []
        for axis in range(3):
            one, other = ((slice(None),) * axis + (part,) for part in (slice(None, -1), slice(1, None)))
            half = thick / 2 / k / area if axis == 2 else 0.5 / k
            kind = LINEAR if axis == 2 else UPSTREAM if model.get("upstream_weighting", False) else STANDARD
            columns = np.broadcast_arrays(number[one], number[other], kind, half[one], half[other])
            faces.append(np.stack(columns, axis=-1).reshape(-1, 5))
        source = field("recharge", 0) * area * (number % k.shape[-1] == 0)
        pumping = np.zeros(k.shape)
        wells = xr.broadcast(model.well_y, model.well_x, model.well_layer, model.well_rate)
        for y, x, layer, rate in zip(*(it.values for it in wells)):
            cell = abs(model.y.values - y).argmin(), abs(model.x.values - x).argmin(), layer - 1
            if rate < 0 and is_convertible[cell]:
                terms.append((number[cell], -rate, bottom[cell], 1e-3 * thick[cell], 0.0, 1.0))
                pumping[cell] -= rate
            else:
                source[cell] += rate
        has_drain = np.isfinite(stage := field("drain_elevation"))
        drains = zip(number[has_drain], field("drain_conductance")[has_drain], stage[has_drain])
        self.terms = terms + [(cell, conductance, level, 1.0, 0.0, np.inf) for cell, conductance, level in drains]
        dry_at = np.where(is_convertible, bottom, -np.inf)
        self.floor = np.broadcast_to(dry_at.min(axis=-1, keepdims=True), k.shape).ravel()
        self.faces, self.bottom, self.thick, self.source = (
            np.concatenate(faces),
            dry_at.ravel(),
            thick.ravel(),
            source.ravel(),
        )
        self.fixed, self.initial = field("fixed_head").ravel(), field("initial_head").ravel()
        self.is_pumped = ((pumping > 0) | (source < 0)).ravel()

    def solve(self, centre: float, floors: Array, ceilings: Array) -> Array:
        """The heads that balance every cell, given a trace that draws each towards the `centre`."""
        is_free, terms = np.isnan(self.fixed), list(self.terms)
        for levels, least, most in (self.floor, -np.inf, 0), (floors, -np.inf, 0), (ceilings, 0, np.inf):
            terms += [(it, 100, levels[it], 1, least, most) for it in np.flatnonzero(is_free & np.isfinite(levels))]
        node, base = np.where(is_free, np.cumsum(is_free) - 1, -1), np.where(is_free, self.initial, self.fixed)
        cells = np.transpose(np.broadcast_arrays(node, base, self.bottom, self.thick, self.source, TRACE / FAR, centre))
        tables, shift = [np.ascontiguousarray(it, float) for it in (cells, self.faces, terms)], np.zeros(is_free.sum())
        arguments = [word for it in tables for word in (len(it), it.ctypes)]
        if not compiled().solve(len(shift), *arguments, ctypes.c_double(FAR * 1e3 / TRACE), shift.ctypes):
            raise Unsolved
        return np.where(is_free, np.maximum(base + shift[node], self.floor), base)


def by_the_rule(model: xr.Dataset) -> Array:
    """In the order of the unknowns."""
    network = Network(model)
    datum, none = network.initial.min(), np.full(len(network.initial), np.nan)
    greatest = network.solve(datum + FAR, none, none)
    least = network.solve(
        datum - FAR, np.where(network.is_pumped, np.minimum(network.initial, greatest - PLAY), none), none
    )
    heads = network.solve(datum + FAR, none, np.maximum.reduce([network.initial, network.bottom, least + PLAY]))
    if abs(heads - datum).max() > FAR / 2:
        raise Unsolved
    return heads
