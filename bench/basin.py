#!/usr/bin/env python3
"""The basin, stated as a water balance, to check heads with code that shares nothing with the solver.

No matrix is formed. A cell's residual is the water that it gains: what recharge, rivers and wells bring, plus the
flow through each of its six faces, which is the face's conductance times the difference in head. The sums are in
extended precision. Every property is a function of position and seed, so any window can be checked where it lies,
given its heads and those one cell around it.

    basin.py X.npy --side 1732 [--seed 1] [--climate arid] [--night 0] [--rtol 1e-8]
    basin.py PART.npy --side 15812 --rows 100:200 --first-row 99     prints two squared norms, to be summed

Heads are indexed by [row, column, layer].
"""

import argparse
import json
import math
import sys
from dataclasses import dataclass

import numpy as np

from cores import on_all_cores

CELL_AREA = 100.0**2
THICKNESS = np.array([15.0, 25, 8, 40, 12, 50, 20, 60])
TYPICAL_CONDUCTIVITY = [10, 25, 1e-2, 30, 1e-3, 15, 1e-4, 5]
AQUIFERS = (0, 1, 3, 5, 7)
LAYERS = 8
PUMPED_LAYER = FIRST_FAULTED_LAYER = 3
RIVER_WIDTH = {"arid": 0.002, "wet": 0.03}
RIVER_BED_CONDUCTANCE = 500.0
CELLS_AT_ONCE = 40_000


@dataclass(frozen=True)
class Window:
    rows: range
    columns: range

    def within(self, outer):
        """Indexes an array that covers `outer`."""
        pairs = ((self.rows, outer.rows), (self.columns, outer.columns))
        assert all(big.start <= small.start and small.stop <= big.stop for small, big in pairs), (self, outer)
        return tuple(slice(small.start - big.start, small.stop - big.start) for small, big in pairs)

    def strips(self):
        height = max(1, CELLS_AT_ONCE // len(self.columns))
        return [Window(self.rows[top : top + height], self.columns) for top in range(0, len(self.rows), height)]


@dataclass(frozen=True)
class Basin:
    side: int
    seed: int = 1
    climate: str = "arid"
    night: int = 0

    @property
    def unknowns(self):
        return self.side**2 * LAYERS

    @property
    def whole(self):
        return Window(range(self.side), range(self.side))

    def around(self, window):
        """The window and the cells next to it."""
        grown = (range(max(span.start - 1, 0), min(span.stop + 1, self.side)) for span in (window.rows, window.columns))
        return Window(*grown)

    def dice(self, stream, rows, columns):
        """Uniform in [0, 1) at each lattice point, by SplitMix64's output function (Steele, Lea, Flood 2014)."""
        salt = np.uint64((self.seed * 1_000_003 + stream) * 0xD6E8FEB86659FD93 & (1 << 64) - 1)
        down = np.arange(rows.start, rows.stop, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        along = np.arange(columns.start, columns.stop, dtype=np.uint64) * np.uint64(0xC2B2AE3D27D4EB4F)
        bits = np.add.outer(down + salt, along)
        for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
            bits ^= bits >> np.uint64(shift)
            bits *= np.uint64(multiplier)
        return np.ldexp((bits >> np.uint64(11)).astype(float), -53)

    def field(self, number, window, *wavelengths):
        """A random field of about unit variance: lattices of dice, interpolated along rows and then down columns."""
        field = np.zeros((len(window.rows), len(window.columns)))
        for octave, wavelength in enumerate(wavelengths):
            (i, down), (j, along) = (np.divmod(np.array(span), wavelength) for span in (window.rows, window.columns))
            lattice = self.dice(16 * number + octave, range(i[0], i[-1] + 2), range(j[0], j[-1] + 2)) - 0.5
            i, j, down, along = i - i[0], j - j[0], down[:, None] / wavelength, along / wavelength
            lines = (1 - along) * lattice[:, j] + along * lattice[:, j + 1]
            field += (1 - down) * lines[i] + down * lines[i + 1]
        return field * math.sqrt(27 / len(wavelengths))

    def conductivity(self, window):
        conductivity = np.empty((len(window.rows), len(window.columns), LAYERS))
        for layer, typical in enumerate(TYPICAL_CONDUCTIVITY):
            spread = 1.5 if layer in AQUIFERS else 2.0
            sheet = typical * np.exp(spread * self.field(layer, window, 3, 11, 47, 191))
            if layer in AQUIFERS:
                sheet[abs(self.field(10 + layer, window, 61, 233)) < 0.04] *= 50  # gravel channels
            conductivity[..., layer] = sheet
        conductivity[abs(self.field(20, window, 701)) < 0.004, FIRST_FAULTED_LAYER:] *= 1e-4
        return conductivity

    def river_bed(self, window):
        wet = abs(self.field(21, window, 157, 613)) < RIVER_WIDTH[self.climate]
        return RIVER_BED_CONDUCTANCE * (wet | (np.array(window.columns) == 0))

    def sources(self, window=None):
        """The right-hand side: what each cell would gain if all heads were zero."""
        window = window or self.whole
        sources = np.zeros((len(window.rows), len(window.columns), LAYERS))
        river_stage = 50 + 10 * self.field(22, window, 409, 1601)
        recharge = 1e-4 * CELL_AREA * np.exp(self.field(100 + 3 * self.night, window, 37, 307))
        sources[..., 0] = self.river_bed(window) * river_stage + recharge
        wells = self.dice(16 * 23, window.rows, window.columns) < 2e-4
        demand = self.dice(16 * (101 + 3 * self.night), window.rows, window.columns)
        sources[wells, PUMPED_LAYER] = -20 / (0.002 + demand[wells])
        return sources

    def inflow(self, heads, window=None, held=None):
        """-A x on a window, from `heads` that cover the window `held`. Both default to the whole basin."""
        window, held = window or self.whole, held or self.whole
        around = self.around(window)
        heads = heads.reshape(len(held.rows), len(held.columns), LAYERS)[around.within(held)].astype(np.longdouble)
        conductivity = self.conductivity(around)
        sideways, upwards = 1 / (conductivity * THICKNESS), THICKNESS / (0.1 * CELL_AREA * conductivity)
        gain = np.zeros_like(heads)
        for axis, resistance in enumerate((sideways, sideways, upwards)):
            near, far = ((slice(None),) * axis + (part,) for part in (slice(None, -1), slice(1, None)))
            flow = (heads[far] - heads[near]) * (2 / (resistance[near] + resistance[far]))
            gain[near] += flow
            gain[far] -= flow
        gain[..., 0] -= self.river_bed(around) * heads[..., 0]
        return gain[window.within(around)]

    def squared_norms(self, heads, window=None, held=None, processes=None):
        """|b - A x|² and |b|² over a window, strip by strip on all the cores that we may use."""
        strips = (window or self.whole).strips()
        parts = on_all_cores(lambda strip: self._squared_norms(heads, strip, held), strips, processes)
        return tuple(float(sum(terms)) for terms in zip(*parts))

    def _squared_norms(self, heads, strip, held):
        sources = self.sources(strip)
        return np.square(sources + self.inflow(heads, strip, held)).sum(), np.square(sources).sum()

    def relative_residual(self, heads, processes=None):
        residual, sources = self.squared_norms(heads, processes=processes)
        return math.sqrt(residual / sources)


def main():
    def span(text):
        return range(*map(int, text.split(":")))

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("heads", help="a .npy file of whole grid rows, or a tile of shape [rows, columns, 8]")
    parser.add_argument("--side", type=int, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--climate", choices=RIVER_WIDTH, default="arid")
    parser.add_argument("--night", type=int, default=0)
    parser.add_argument("--rtol", type=float, default=1e-8)
    parser.add_argument("--rows", type=span, metavar="FROM:TO", help="check only these grid rows")
    parser.add_argument("--columns", type=span, metavar="FROM:TO", help="check only these grid columns")
    parser.add_argument("--first-row", type=int, default=0, help="the grid row at which the file starts")
    parser.add_argument("--first-column", type=int, default=0, help="the grid column at which the file starts")
    options = parser.parse_args()

    basin = Basin(options.side, options.seed, options.climate, options.night)
    heads = np.load(options.heads, mmap_mode="r")
    height, width, _ = heads.shape if heads.ndim == 3 else heads.reshape(-1, basin.side, LAYERS).shape
    top, left = options.first_row, options.first_column
    held = Window(range(top, top + height), range(left, left + width))
    window = Window(options.rows or basin.whole.rows, options.columns or basin.whole.columns)
    residual, sources = basin.squared_norms(heads, window, held)
    if options.rows or options.columns:
        return print(json.dumps({"residual_squared": residual, "rhs_squared": sources}))
    relative = math.sqrt(residual / sources)
    print(json.dumps({"relative_residual": relative, "rtol": options.rtol}))
    sys.exit(0 if relative <= options.rtol else 1)


if __name__ == "__main__":
    main()
