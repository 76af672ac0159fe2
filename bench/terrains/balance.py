"""Each cell's water balance in extended precision, from docs/groundwater.md. It has no supports and no pins, so it sees any water that they carry."""

import numpy as np
import xarray as xr
from scipy import sparse
from scipy.sparse.linalg import spsolve

from .families import AXES, Array


class Aquifer:
    """A steady model, or one time step of a transient one."""

    def __init__(self, model: xr.Dataset, step: int = 0) -> None:
        self.duration = np.diff(model.time, prepend=0)[step] if "time" in model.dims else None
        self.fields: dict[str, Array] = {}
        self.model = model.isel(time=step, missing_dims="ignore")
        self.bottom, self.is_active, self.is_convertible = self["bottom"], self["active"] > 0, self["convertible"] > 0
        self.thickness = np.concatenate([self["top"][..., :1], self.bottom[..., :-1]], -1) - self.bottom
        self.is_free, self.area = self.is_active & np.isnan(self["fixed_head"]), self["dy"] * self["dx"]

    def __getitem__(self, name: str) -> Array:
        if name not in self.fields:
            values = self.model.get(name, xr.DataArray(np.nan)).broadcast_like(self.model.bottom)
            self.fields[name] = np.asarray(values.transpose(*AXES), np.longdouble, order="C")
        return self.fields[name]

    def sideways(self, heads: Array, axis: int, one: Array, other: Array) -> Array:
        """The flow from one cell to the other. The peak is found by comparing flows alone, with no derivative."""
        width = self["d" + AXES[1 - axis]].take(one)
        wall = np.nan_to_num(1 / self["barrier_" + AXES[axis]].take(one))
        is_downhill = heads.take(one) >= heads.take(other)
        pair = np.where(is_downhill, [one, other], [other, one])
        (high, low), (near, far) = heads.take(pair), (self["d" + AXES[axis]] / 2 / self["k"]).take(pair)
        floors, full = np.where(self.is_convertible, self.bottom, -np.inf).take(pair), self.thickness.take(pair)
        wet = np.clip(high - floors[0], 1e-14 * full[0], full[0])

        def standard(level: Array, at: Array | slice) -> Array:
            depth = np.clip(level - floors[1, at], 1e-14 * full[1, at], full[1, at])
            return np.asarray(
                (high[at] - level) / (near[at] / wet[at] + far[at] / depth + 2 * wall[at] / (wet[at] + depth))
            )

        if self.model.upstream_weighting:
            flow = (high - low) * wet / full[0] / (near / full[0] + far / full[1] + 2 * wall / full.sum(0))
        else:
            flow, thin = standard(low, slice(None)), np.flatnonzero((low < floors[1] + full[1]) & (high > floors[1]))
            least, most = np.maximum(low, floors[1])[thin], high[thin]
            for _ in range(60):
                left, right = 0.55 * least + 0.45 * most, 0.45 * least + 0.55 * most
                rises = standard(left, thin) < standard(right, thin)
                least, most = np.where(rises, left, least), np.where(rises, most, right)
            flow[thin] = np.maximum(flow[thin], standard(least, thin))
        return np.asarray(np.where(is_downhill, flow, -flow) * width)

    def stored(self, heads: Array) -> Array:
        wet, elastic = np.clip(heads - self.bottom, 0, self.thickness), self["specific_storage"]
        table = wet * (self["specific_yield"] + elastic * (heads - self.bottom - wet / 2))
        return np.asarray(self.area * np.where(self.is_convertible, table, elastic * self.thickness * heads))

    def stresses(self, heads: Array, past: Array | None) -> Array:
        highest, wells = self.is_active & (self.is_active.cumsum(-1) == 1), np.zeros_like(heads)
        if "well_rate" in self.model:
            places = tuple(abs(self.model[it] - self.model["well_" + it]).values.argmin(0) for it in AXES)
            np.add.at(wells, places, self.model.well_rate.values)
        rate, surface, depth = (self["evapotranspiration_" + it] for it in ("rate", "surface", "depth"))
        ramp = (heads - surface + depth) / np.where(depth == 0, 1e-5 * self.thickness, depth)
        yields = np.clip((heads - self.bottom) / (1e-3 * self.thickness), 0, 1)
        gains = [
            highest * self.area * self["recharge"],
            highest * self.area * -rate * np.clip(ramp, 0, 1),
            wells * np.where(self.is_convertible & (wells < 0), yields, 1),
            self["general_head_conductance"] * (self["general_head"] - heads),
            self["river_conductance"] * (self["river_stage"] - np.maximum(heads, self["river_bottom"])),
            self["drain_conductance"] * np.minimum(self["drain_elevation"] - heads, 0),
        ]
        if self.duration:
            before = self["initial_head"] if past is None else past.reshape(heads.shape)
            gains.append((self.stored(before) - self.stored(heads)) / self.duration)
        return np.asarray(np.nansum(gains, 0))

    def balance(self, heads: Array, past: Array | None = None) -> tuple[Array, Array]:
        """What each free cell gains in all, and from outside."""
        heads = np.nan_to_num(heads).reshape(self.bottom.shape).astype(np.longdouble)
        cells, is_free = np.arange(heads.size).reshape(heads.shape), self.is_free.ravel()
        outer, inner = self.stresses(heads, past).ravel(), np.zeros(heads.size, np.longdouble)
        for axis in range(3):
            if axis < 2:
                pairs = np.array([np.delete(cells, end, axis).ravel() for end in (-1, 0)])
                one, other = pairs[:, self.is_active.take(pairs).all(0)]
                flow = self.sideways(heads, axis, one, other)
            else:
                solid = cells[self["active"] >= 0]
                pairs = np.array([solid[:-1], solid[1:]])
                is_one_column = np.diff(solid // self.bottom.shape[2]) == 0
                one, other = pairs[:, self.is_active.take(pairs).all(0) & is_one_column]
                half = self.thickness / 2 / self["k_vertical"] / self.area
                flow = (heads.take(one) - heads.take(other)) / (half.take(one) + half.take(other))
            for cell, beyond, gain in ((one, other, -flow), (other, one, flow)):
                np.add.at(inner, cell, gain * is_free[beyond])
                np.add.at(outer, cell, gain * ~is_free[beyond])
        return (inner + outer) * is_free, outer * is_free

    def error(self, heads: Array) -> float:
        """How far steady heads are from the exact ones, by one of Newton's steps with differences for derivatives."""
        (y, x, layer), cells = np.indices(heads.shape), np.arange(heads.size)
        heads, nudge = heads.astype(np.longdouble), 2.0**-30
        gains, parts = self.balance(heads)[0], []
        # Columns of one colour share no neighbour. These lead from a column to the nearest of a colour that is 0 to 4 further on.
        leads = np.array([0, heads.shape[1], 1, -1, -heads.shape[1]]) * heads.shape[2]
        for colour, moved in np.ndindex(5, heads.shape[2]):
            further = (colour - y - 2 * x) % 5
            change = self.balance(heads + nudge * (self.is_free & (further == 0) & (layer == moved)))[0] - gains
            columns = cells + (leads[further] + moved - layer).ravel()
            parts.append([it[change != 0] for it in ((change / nudge).astype(float), cells, columns)])
        slopes, rows, columns = map(np.concatenate, zip(*parts, strict=True))
        is_wet = (self.is_free & (~self.is_convertible | (heads > self.bottom + 1e-6 * self.thickness))).any(-1)
        kept = np.flatnonzero(self.is_free & is_wet[..., None])
        matrix = sparse.csc_array((slopes, (rows, columns)), (heads.size, heads.size))[np.ix_(kept, kept)]
        return float(abs(spsolve(matrix, gains[kept].astype(float))).max())
