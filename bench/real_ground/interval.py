"""A check of the statistics of a confined model's daily steps, which needs none of the steps that were never stored.

Where a cell's boundaries are linear from its lowest head to its highest, the mean of its steps' balances is an equation in
the mean heads. Weighted by time, it is one in the trends. A step that was dropped or counted twice would upset both. Other
cells, and those on the edges of tiles, are checked through their neighbours' equations.
"""

import math
from dataclasses import replace

import numpy as np
import xarray as xr

from basin import Window
from cores import on_all_cores

from . import balance
from .fields import Array
from .steps import Steps

STATISTICS = ("mean", "min", "max", "trend")
VARIABLES = ["head", *(f"{of}_{it}" for of in ("head", "depth") for it in STATISTICS)]
ROUNDING = 1e-9
"""In metres."""


def check(steps: Steps, initial_heads: Array, last: xr.Dataset, before_last: xr.Dataset) -> dict[str, float]:
    """The stores have `VARIABLES` after those two steps. The residuals are relative to the flows, as a step's is."""
    model, count = steps.model, steps.count
    lateness = np.arange(count) - (count - 1) / 2
    spread = float(lateness.std())

    def of_tile(tile: Window) -> list[float]:
        now, earlier = (_read(store, tile) for store in (last, before_last))
        first = np.moveaxis(np.nan_to_num(initial_heads.reshape(model.shape)[tile.within(model.whole)]), -1, 0)
        mean, tilted = now["head_mean"], now["head_mean"] + spread * now["head_trend"]
        low, high = np.minimum(now["head_min"], tilted) - 1e-6, np.maximum(now["head_max"], tilted) + 1e-6
        of_means, of_trends, flows, usual_drop = np.zeros_like(mean), np.zeros_like(mean), 0.0, None
        is_linear = np.zeros(mean.shape, bool)
        is_linear[:, 1:-1, 1:-1] = True
        for month in np.unique(steps.months):
            variables, is_in = replace(model, month=int(month)).variables(tile), steps.months == month
            gain, outer = balance.gains(model, variables, mean)
            at_low, at_high = (balance.gains(model, variables, _if_free(variables, it, mean))[1] for it in (low, high))
            drop = at_low - at_high
            usual_drop = drop if usual_drop is None else usual_drop
            bend = at_low - drop * (mean - low) / (high - low) - outer
            is_linear &= abs(bend) + abs(drop - usual_drop) <= 1e-12 * (abs(at_low) + abs(at_high))
            of_means += is_in.mean() * gain
            of_trends += (is_in * lateness).mean() / spread * gain
            flows += is_in.mean() * np.square(outer).sum()
        of_trends += balance.gains(model, variables, tilted)[0] - gain

        def released(fall: Array) -> Array:
            return np.asarray(balance.gains(model, variables, mean, balance.Past(mean + fall, count))[0] - gain)

        of_means += released(first - now["head"])
        of_trends += released(((count - 1) * (mean - first) + (count + 1) * (mean - now["head"])) / 2 / spread)
        is_active = variables["active"] > 0
        squares = [np.square(it[is_linear]).sum() for it in (of_means, of_trends)]
        wrong = _wrong_extremes(now, earlier, is_active) + _wrong_depths(now, variables["top"], is_active)
        return [*squares, flows, (is_linear & is_active).sum(), is_active.sum(), wrong]

    model.sheet.coarse  # Made once, before the processes fork.
    means, trends, flows, linear, active, wrong = np.sum(on_all_cores(of_tile, model.tiles(model.whole)), axis=0)
    return {
        "residual_of_means": math.sqrt(means / flows),
        "residual_of_trends": math.sqrt(trends / flows),
        "share_of_cells_with_equations": round(linear / active, 3),
        "wrong_extremes_and_depths": int(wrong),
    }


def _read(store: xr.Dataset, tile: Window) -> dict[str, Array]:
    part = store.isel(y=_slice(tile.rows), x=_slice(tile.columns))
    part = part.isel(time=0) if "time" in part.dims else part
    return {name: np.nan_to_num(part[name].transpose(..., "y", "x").values) for name in VARIABLES}


def _slice(span: range) -> slice:
    return slice(span.start, span.stop)


def _if_free(variables: dict[str, Array], heads: Array, otherwise: Array) -> Array:
    return np.where(np.isfinite(variables.get("fixed_head", np.nan)), otherwise, heads)


def _wrong_extremes(now: dict[str, Array], earlier: dict[str, Array], is_active: Array) -> int:
    """No equation holds them, so they need only enclose the mean, and follow from those of the step before."""
    is_right = (now["head_min"] - ROUNDING <= now["head_mean"]) & (now["head_mean"] <= now["head_max"] + ROUNDING)
    is_right &= now["head_min"] == np.minimum(earlier["head_min"], now["head"])
    is_right &= now["head_max"] == np.maximum(earlier["head_max"], now["head"])
    return int((is_active & ~is_right).sum())


def _wrong_depths(now: dict[str, Array], top: Array, is_active: Array) -> int:
    def highest(name: str) -> Array:
        return np.asarray((now[f"head_{name}"] * (is_active & (is_active.cumsum(axis=0) == 1))).sum(axis=0))

    wanted = top - highest("mean"), top - highest("max"), top - highest("min"), -highest("trend")
    errors = [abs(now[f"depth_{name}"] - it) for name, it in zip(STATISTICS, wanted)]
    return int((is_active.any(axis=0) & (np.max(errors, axis=0) > ROUNDING)).sum())
