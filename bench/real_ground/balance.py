"""A check of heads on real ground by a water balance, which shares no code with the solver and forms no matrix.

Its measure is the certificate's: the cells' imbalance over their outer flows, both as 2-norms. The equations are those of
MODFLOW 6's Newton formulation. Heads are indexed by [row, column, layer], and those of inactive cells are ignored.
"""

import math
from typing import NamedTuple

import numpy as np

from basin import Window
from cores import on_all_cores
from faces import SEALED

from .fields import Array
from .model import RealGround, overlap, squares
from .recipes import Variables

FAILING = 1e-3
"""A well takes less over this lowest part of a convertible cell."""
TILES_AT_ONCE = 8
"""Each way. Their variables take about 2 GB."""
ELASTICITY = np.float32(1e-5)
"""The specific storage of all but a confined model's highest cells."""


class Past(NamedTuple):
    """The heads that a time step goes on from, so many days before its end."""

    heads: Array
    days: float


def specific_storage(model: RealGround, variables: Variables) -> Array:
    """A confined model's highest cells store what a water table would, as GLOBGM's do."""
    thickness = -np.diff(variables["bottom"], axis=0, prepend=variables["top"][None])
    is_highest = variables["active"].cumsum(axis=0) == 1
    return np.where(is_highest & model.confined, variables["specific_yield"] / np.maximum(thickness, 1), ELASTICITY)


def gains(model: RealGround, variables: Variables, heads: Array, past: Past | None = None) -> tuple[Array, Array]:
    """Each free cell's net gain, and the part of it that comes from outside. Here all is by [layer, row, column]."""

    def of(name: str) -> Array:
        return np.asarray(variables.get(name, np.nan), "f8")

    dx, dy, is_active, bottom = model.sheet.dx, model.sheet.dy, variables["active"] > 0, of("bottom")
    thickness = np.where(is_active, -np.diff(bottom, axis=0, prepend=of("top")[None]), 1)
    is_fixed, heads = is_active & np.isfinite(of("fixed_head")), np.where(is_active, heads, 0)
    filled = np.ones_like(heads) if model.confined else (heads - bottom) / thickness

    inner, outer, resistivity = np.zeros_like(heads), np.zeros_like(heads), 1 / (2 * of("k") * thickness)
    halves = thickness / (2 * of("k_vertical") * dx * dy), resistivity * dy / dx, resistivity * dx / dy
    for axis, half in enumerate(halves):
        near, far = ((slice(None),) * axis + (part,) for part in (slice(None, -1), slice(1, None)))
        flow = (is_active[near] & is_active[far]) * (heads[near] - heads[far]) / (half[near] + half[far])
        if axis > 0:
            flow *= np.clip(np.where(flow > 0, filled[near], filled[far]), SEALED, 1)
        for side, other, gain in ((near, far, -flow), (far, near, flow)):
            inner[side] += gain * ~is_fixed[other]
            outer[side] += gain * is_fixed[other]

    depth = (of("evapotranspiration_surface") - heads) / of("evapotranspiration_depth")
    taken = _or_zero(of("evapotranspiration_rate") * np.clip(1 - depth, 0, 1))
    outer += (is_active.cumsum(axis=0) == 1) * (of("recharge") - taken) * dx * dy
    outer += _or_zero(of("general_head_conductance") * (of("general_head") - heads))
    outer += _or_zero(of("river_conductance") * (of("river_stage") - np.maximum(heads, of("river_bottom"))))
    outer += _or_zero(of("drain_conductance") * np.minimum(of("drain_elevation") - heads, 0)).sum(axis=0)
    pumped = model.recipe.pumped_layer
    outer[pumped] += of("well_rate") * np.clip(filled[pumped] / FAILING, 0, 1)

    if past is not None:
        before = np.where(is_active, past.heads, 0)
        released = specific_storage(model, variables) * (before - heads)
        if not model.confined:
            was, wet = (np.clip((it - bottom) / thickness, 0, 1) for it in (before, heads))
            pressed = was * (before - bottom - was * thickness / 2) - wet * (heads - bottom - wet * thickness / 2)
            released = specific_storage(model, variables) * pressed + of("specific_yield") * (was - wet)
        outer += released * thickness * dx * dy / past.days

    is_free, is_wrong = is_active & ~is_fixed, ~np.isfinite(heads) | (abs(heads - of("fixed_head")) > 1e-6) & is_active
    return np.where(is_wrong, np.inf, np.where(is_free, inner + outer, 0)), np.where(is_free, outer, 0)


def _or_zero(gain: Array) -> Array:
    return np.where(np.isnan(gain), 0, gain)


def squared_norms(
    model: RealGround, heads: Array, window: Window, held: Window, past: Past | None = None
) -> tuple[float, float]:
    """Of the imbalances and of the outer flows in a window. `heads` are those of `held`, which is at least a cell wider."""
    wider = model.around(window)
    variables = model.variables(wider)

    def by_layer(values: Array, part: Window) -> Array:
        return np.asarray(np.moveaxis(values.reshape(len(held.rows), len(held.columns), -1)[part.within(held)], -1, 0))

    def of_square(square: Window) -> list[float]:
        around = model.around(inside := overlap(square, window))
        here = {name: values[..., *around.within(wider)] for name, values in variables.items()}
        found = gains(model, here, by_layer(heads, around), past and Past(by_layer(past.heads, around), past.days))
        return [float(np.square(it[:, *inside.within(around)]).sum()) for it in found]

    imbalance, outer_flows = np.sum(on_all_cores(of_square, squares(window, 128)), axis=0)
    return float(imbalance), float(outer_flows)


def relative_residual(model: RealGround, heads: Array, past: Past | None = None) -> float:
    parts = (overlap(square, model.whole) for square in squares(model.whole, TILES_AT_ONCE * model.tile))
    imbalance, outer_flows = np.sum([squared_norms(model, heads, part, model.whole, past) for part in parts], axis=0)
    return math.sqrt(imbalance / outer_flows)
