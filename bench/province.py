#!/usr/bin/env python3
"""The province: the basin as a hydrologist would really hold it, and a check of its heads by a water balance.

It has a ragged coast with islands, deep layers that end, clays that thin to nothing, hills, and rivers. Its `physics` is
`linear` (confined, with the sea and the rivers as general heads), `drains` (rivers lose contact, and all land has a drain)
or `table` (those, and a water table in the top layer). Another `outline` or `geology` makes it harder in one way.
As in the basin, every property is a function of position and seed, and a night changes only recharge and pumping.

    province.py write STORE.zarr --side 2340 [--seed 1] [--physics linear] [--night 0] [--months 0]
    freewheel seal STORE.zarr
    province.py check X.npy      --side 2340 [...] [--rtol 1e-8]

The check shares no code with the solver and forms no matrix. Its measure is the cells' imbalance over their *outer flows*:
what each gains from boundaries, wells and recharge. Both are 2-norms, in extended precision. Heads are indexed by
[row, column, layer] over the whole box, and those of inactive cells are ignored. Units are metres and days.
"""

import argparse
import json
import math
import sys
from dataclasses import dataclass

import numpy as np

from basin import CELL_AREA, LAYERS, RIVER_BED_CONDUCTANCE, THICKNESS, Basin, Window
from cores import on_all_cores
from faces import capped_flow

PHYSICS = ("linear", "drains", "table")
OUTLINES = ("coast", "sparse", "box")
"""`sparse` draws the same area out into a winding land, in a box twice as wide that is 85% inactive. `box` is all land."""
GEOLOGIES = ("layers", "channels")
"""`channels` are threads of gravel in clay, a million times less permeable, cut by faults that seal every layer."""

REACH = np.repeat([1.02, 0.95, 0.78, 0.58], 2)
"""How far from the middle each layer extends, where the edge of the box is at 1."""
TOP_THICKNESS = 90.0
CLAYS = (2, 4, 6)
PUMPED_LAYER = 1
ANISOTROPY = 0.1
DRAIN_CONDUCTANCE = CELL_AREA / 10
MONTH, SPECIFIC_STORAGE, SPECIFIC_YIELD, INITIAL_DEPTH = 30.0, 1e-5, 0.15, 3.0
GRAVEL, CLAY, FAULT = 1e3, 1e-3, 1e-5
CLAY_FORCING = 1e-2
"""Clay takes in little. With the usual recharge its heads would rise by kilometres, and rounding would hide 1e-8."""


def season(month):
    """The factor of the recharge in a month, counted from 0."""
    return 1 + 0.8 * np.sin(MONTH * (month + 1) / 58)


@dataclass(frozen=True)
class Province:
    side: int
    seed: int = 1
    night: int = 0
    physics: str = "linear"
    outline: str = "coast"
    geology: str = "layers"

    @property
    def basin(self):
        """It lends its box, its random fields and its conductivities."""
        return Basin(self.side * (2 if self.outline == "sparse" else 1), self.seed)

    def remoteness(self, window):
        """About 0 in the middle of the land and 1 at its coast, with bays and islands at every scale."""
        side, box = self.side, self.basin.side
        down, along = ((2 * np.array(span) - box) / side for span in (window.rows, window.columns))
        down = down[:, None]
        if self.outline == "box":
            return 0 * down * along
        if self.outline == "sparse":
            # A turn, a bend and a stretch, none of which changes the area.
            down, along = (down + along) / math.sqrt(2), (down - along) / math.sqrt(2)
            down, along = down / 2.1, (along - 0.5 * np.sin(2.2 * down)) * 2.1
        # One cell on, since the fields start at 0 and a coast is found by looking one cell beyond the box.
        moved = Window(*(range(span.start + 1, span.stop + 1) for span in (window.rows, window.columns)))
        bays = self.basin.field(30, moved, side // 5 + 1, side // 17 + 1)
        return np.hypot(down, along) - (0.1 * bays + 20 / side * self.basin.field(31, moved, 5, 19, 71))

    def active(self, window):
        return self.remoteness(window)[..., None] < REACH

    def coast(self, window):
        """The land that touches the sea, or the edge of the box."""
        around = self.basin.around(window)
        land = np.pad(self.active(around)[..., 0], 1)
        inland = land[:-2, 1:-1] & land[2:, 1:-1] & land[1:-1, :-2] & land[1:-1, 2:]
        return (land[1:-1, 1:-1] & ~inland)[window.within(around)]

    def thickness(self, window):
        usual = [TOP_THICKNESS, *THICKNESS[1:]]
        sheets = [it * np.exp(0.2 * self.basin.field(40 + layer, window, 83, 347)) for layer, it in enumerate(usual)]
        for clay in CLAYS:
            sheets[clay] *= np.clip(1 + self.basin.field(50 + clay, window, 43, 181), 0.01, 1)
        return np.stack(sheets, axis=-1)

    def conductivity(self, window):
        if self.geology == "layers":
            return self.basin.conductivity(window)
        conductivity = np.stack([self._gravel(layer, window) for layer in range(LAYERS)], axis=-1)
        conductivity = np.where(conductivity, GRAVEL, CLAY)
        conductivity[self._faults(window)] = FAULT
        return conductivity

    def _gravel(self, layer, window):
        """A cell or a few wide, along the zeros of a smooth field."""
        return abs(self.basin.field(60 + layer, window, 31, 113)) < 0.04

    def _faults(self, window):
        return abs(self.basin.field(20, window, 701)) < 0.004

    def stresses(self, window):
        """Recharge as a depth a day, and the volume that is pumped from each cell of the pumped layer."""
        active, dice = self.active(window), self.basin.dice
        recharge = 3e-4 * np.exp(0.6 * self.basin.field(100 + 3 * self.night, window, 37, 307))
        wells = active[..., PUMPED_LAYER] & (dice(16 * 23, window.rows, window.columns) < 2e-4)
        demand = 4 / (0.002 + dice(16 * (101 + 3 * self.night), window.rows, window.columns))
        if self.geology == "channels":
            wells &= self._gravel(PUMPED_LAYER, window) & ~self._faults(window)
            recharge, demand = CLAY_FORCING * recharge, CLAY_FORCING * demand
        return np.where(active[..., 0], recharge, 0), np.where(wells, demand, 0)

    def aquifer(self, window):
        """What no night changes, by the names of a layered model. Boundaries are in the top layer, and NaN where absent."""
        field, remoteness, coast = self.basin.field, self.remoteness(window), self.coast(window)
        active, valley = remoteness[..., None] < REACH, abs(field(21, window, 157, 613))
        inland = active[..., 0] & ~coast
        river = inland & (valley < 0.01)
        hills = 40 + 10 * field(22, window, 409, 1601) + 14 * valley
        rise = np.clip((REACH[0] - remoteness) * self.side / 300, 0, 1)
        top = 2 + rise * hills + 0.3 * field(24, window, 7, 29) ** 2
        bottom = top[..., None] - self.thickness(window).cumsum(axis=-1)
        sea, stage = np.where(coast, 0.0, np.nan), np.where(river, top - 1, np.nan)
        variables = {"active": active, "top": top, "bottom": bottom, "k": self.conductivity(window)}
        if self.physics == "linear":
            return variables | {"general_head": np.where(coast, sea, stage)}
        rivers = {"river_stage": stage, "river_bottom": np.where(river, top - 3, np.nan)}
        return variables | rivers | {"general_head": sea, "drain_elevation": np.where(inland & ~river, top, np.nan)}

    def stored_water(self, aquifer, heads):
        """The volume in each cell, but for a constant. Under a water table, only the wet part is compressed."""
        thickness = -np.diff(aquifer["bottom"], prepend=aquifer["top"][..., None])
        depth = SPECIFIC_STORAGE * thickness * heads
        if self.physics == "table":
            height = heads[..., 0] - aquifer["bottom"][..., 0]
            wet = np.clip(height, 0, thickness[..., 0])
            depth[..., 0] = SPECIFIC_YIELD * wet + SPECIFIC_STORAGE * wet * (height - wet / 2)
        return CELL_AREA * depth * aquifer["active"]

    def gains(self, heads, window, month=None, before=None, held=None):
        """What each cell of a window gains from outside the aquifer and from storage, and what it gains in all.

        The heads cover the window `held`, or else the whole box.
        """
        around, held = self.basin.around(window), held or self.basin.whole
        aquifer, (recharge, pumping) = self.aquifer(around), self.stresses(around)
        active, bottom, k = aquifer["active"], aquifer["bottom"], aquifer["k"]
        heads = np.where(active, heads[around.within(held)], 0).astype(np.longdouble)

        outer, surface = np.zeros_like(heads), heads[..., 0]
        outer[..., 0], outer[..., PUMPED_LAYER] = recharge * CELL_AREA, -pumping
        if month is not None:
            outer[..., 0] *= season(month)
            if month == 0:
                before = np.repeat(aquifer["top"][..., None] - INITIAL_DEPTH, LAYERS, axis=-1)
            else:
                before = before.reshape(-1, self.basin.side, LAYERS)[around.within(held)]
            before = np.where(active, before, 0).astype(np.longdouble)
            outer += (self.stored_water(aquifer, before) - self.stored_water(aquifer, heads)) / MONTH
        boundaries = [(aquifer["general_head"], -np.inf, RIVER_BED_CONDUCTANCE)]
        if self.physics != "linear":
            boundaries += [(aquifer["river_stage"], aquifer["river_bottom"], RIVER_BED_CONDUCTANCE)]
            boundaries += [(aquifer["drain_elevation"], aquifer["drain_elevation"], DRAIN_CONDUCTANCE)]
        for level, floor, conductance in boundaries:
            outer[..., 0] += np.where(np.isnan(level), 0, conductance * (level - np.maximum(surface, floor)))

        thickness = -np.diff(bottom, prepend=aquifer["top"][..., None])
        sideways, upwards = 1 / (k * thickness.astype(np.longdouble)), thickness / (ANISOTROPY * k * CELL_AREA)
        total = outer.copy()
        for axis, resistance in enumerate((sideways, sideways, upwards)):
            near, far = ((slice(None),) * axis + (part,) for part in (slice(None, -1), slice(1, None)))
            flow = (heads[far] - heads[near]) * (
                2 * (active[near] & active[far]) / (resistance[near] + resistance[far])
            )
            if self.physics == "table" and axis < 2:
                cells = heads, bottom, thickness, 0.5 / k.astype(np.longdouble)
                one, other = (tuple(it[side][..., 0] for it in cells) for side in (far, near))
                flow[..., 0] = (active[near] & active[far])[..., 0] * capped_flow(one, other)
            total[near] += flow
            total[far] -= flow
        return outer[window.within(around)], total[window.within(around)]

    def squared_norms(self, heads, window=None, held=None, month=None, before=None):
        """Of the cells' imbalances, and of their outer flows: when steady, or in a month that starts from the heads `before`."""
        held = held or self.basin.whole
        heads = heads.reshape(len(held.rows), len(held.columns), LAYERS)

        def squares(strip):
            return [np.square(gain).sum() for gain in reversed(self.gains(heads, strip, month, before, held))]

        strips = (window or self.basin.whole).strips()
        return tuple(float(sum(parts)) for parts in zip(*on_all_cores(squares, strips)))

    def norms(self, heads, month=None, before=None):
        return tuple(map(math.sqrt, self.squared_norms(heads, month=month, before=before)))

    def relative_residual(self, heads, month=None, before=None):
        imbalance, outer_flows = self.norms(heads, month, before)
        return imbalance / outer_flows

    def active_cells(self):
        return int(sum(on_all_cores(lambda strip: self.active(strip).sum(), self.basin.whole.strips())))


def main():
    from province_store import write

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("verb", choices=["write", "check"])
    add("path")
    add("--side", type=int, required=True)
    add("--seed", type=int, default=1)
    add("--night", type=int, default=0)
    for name, choices in {"physics": PHYSICS, "outline": OUTLINES, "geology": GEOLOGIES}.items():
        add(f"--{name}", choices=choices, default=choices[0])
    add("--months", type=int, default=0, help="write a transient model, which bench/months checks")
    add("--only-stresses", action="store_true", help="write only the night's recharge and wells")
    add("--as-formula", action="store_true", help="write no chunks, and let the workers compute them; seal it next")
    add("--rtol", type=float, default=1e-8)
    options = parser.parse_args()

    province = Province(options.side, options.seed, options.night, options.physics, options.outline, options.geology)
    if options.verb == "write":
        write(province, options.path, options.months, options.only_stresses, options.as_formula)
        return print(json.dumps({"active_cells": province.active_cells(), "cells": province.basin.unknowns}))
    relative = province.relative_residual(np.load(options.path, mmap_mode="r"))
    print(json.dumps({"relative_residual": relative, "rtol": options.rtol}))
    sys.exit(0 if relative <= options.rtol else 1)


if __name__ == "__main__":
    main()
