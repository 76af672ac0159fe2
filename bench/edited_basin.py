"""The basin under edits and time steps, as a water balance that shares no code with the solver.

It keeps the whole basin's conductances, which makes each of many checks quick.
"""

import numpy as np

from basin import CELL_AREA, THICKNESS


def cells(zone):
    """Indexes an array of [row, column, layer]."""
    spans = (zone.get(axis, (0, None)) for axis in ("row", "column", "layer"))
    return tuple(slice(span, span + 1) if isinstance(span, int) else slice(*span) for span in spans)


def sides(axis):
    """The cells before and after each face across an axis."""
    return ((slice(None),) * axis + (part,) for part in (slice(None, -1), slice(1, None)))


class EditedBasin:
    def __init__(self, basin):
        conductivity = basin.conductivity(basin.whole)
        sideways, upwards = 1 / (conductivity * THICKNESS), THICKNESS / (0.1 * CELL_AREA * conductivity)
        resistances = enumerate((sideways, sideways, upwards))
        self._faces = [2 / sum(resistance[side] for side in sides(axis)) for axis, resistance in resistances]
        self._sources, self._leakage = basin.sources(), np.zeros_like(conductivity)
        self._leakage[..., 0] = basin.river_bed(basin.whole)

    def relative_residual(self, heads, edits=(), step=None):
        """A `step` is its duration, the zones of storage, and the heads before it."""
        heads = heads.reshape(self._sources.shape)
        sources, leakage = self._sources.copy(), self._leakage.copy()
        for edit in edits:
            zone = cells(edit)
            sources[zone] = edit.get("set", sources[zone] * edit.get("scale", 1) + edit.get("add", 0))
            leakage[zone] += edit.get("add_diagonal", 0)
        if step:
            duration, storage, before = step
            capacity = np.zeros_like(heads)
            for zone in storage:
                capacity[cells(zone)] = zone["capacity"]
            sources += capacity / duration * before.reshape(heads.shape)
            leakage += capacity / duration
        gain = sources - leakage * heads
        for axis, conductance in enumerate(self._faces):
            near, far = sides(axis)
            flow = conductance * (heads[far] - heads[near])
            for edit in (edit for edit in edits if "scale_couplings" in edit):
                inside = np.zeros(heads.shape, bool)
                inside[cells(edit)] = True
                flow[inside[near] & inside[far]] *= edit["scale_couplings"]
            gain[near] += flow
            gain[far] -= flow
        return float(np.sqrt(np.square(gain).sum() / np.square(sources).sum()))
