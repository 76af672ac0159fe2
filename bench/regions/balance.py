"""A check of a regional model's heads by a water balance, which shares no code with the solver and forms no matrix.

Its measure is the certificate's: the cells' imbalance over their outer flows, both as 2-norms. Sums are in extended
precision. Heads are indexed by [row, column, layer] over the whole box, and those of inactive cells are ignored.
"""

import math

import numpy as np

from basin import Window
from cores import on_all_cores
from faces import SEALED, capped_flow

from .families import areas, thicknesses
from .region import Array, Region, Variables, season

FAILING = 1e-3
"""A well takes less over this lowest part of a convertible cell."""


def upstream_flow(one: list[Array], other: list[Array], wall: Array) -> Array:
    """Each side is as for `capped_flow`."""
    (head, _, thickness, half), (other_head, _, other_thickness, other_half) = one, other
    resistance = half / thickness + other_half / other_thickness + 2 * wall / (thickness + other_thickness)
    high, bottom, full, _ = np.where(head > other_head, one, other)
    return np.asarray((head - other_head) / resistance * np.clip((high - bottom) / full, SEALED, 1))


def sideways_gains(region: Region, window: Window, aquifer: Variables, heads: Array) -> Array:
    gains, is_active, thickness = np.zeros_like(heads), aquifer["active"] > 0, thicknesses(aquifer)
    bottom = np.where(region.convertible, aquifer["bottom"], -np.inf)
    widths = region.widths[window.rows][:, None, None], region.widths[window.columns][None, :, None]
    for axis, barrier in enumerate(("barrier_y", "barrier_x")):
        near, far = ((slice(None),) * axis + (part,) for part in (slice(None, -1), slice(1, None)))
        is_open, cells = is_active[near] & is_active[far], (heads, bottom, thickness, widths[axis] / 2 / aquifer["k"])
        one, other = ([values[side][is_open] for values in cells] for side in (near, far))
        walls = np.nan_to_num(1 / aquifer[barrier])[..., None] if barrier in aquifer else 0.0
        wall, width = (np.broadcast_to(it, heads.shape)[near][is_open] for it in (walls, widths[1 - axis]))
        flow = width * (upstream_flow if region.upstream_weighting else capped_flow)(one, other, wall)
        gains[near][is_open] -= flow
        gains[far][is_open] += flow
    return gains


def vertical_gains(aquifer: Variables, heads: Array) -> Array:
    """For a unit of area."""
    gains, active, half = np.zeros_like(heads), aquifer["active"], thicknesses(aquifer) / 2 / aquifer["k_vertical"]
    above = np.full(heads.shape[:2], -1)
    for layer in range(heads.shape[2]):
        rows, columns = np.nonzero((active[..., layer] > 0) & (above >= 0))
        upper, lower = (rows, columns, above[rows, columns]), (rows, columns, layer)
        flow = (heads[upper] - heads[lower]) / (half[upper] + half[lower])
        gains[upper] -= flow
        gains[lower] += flow
        above = np.select([active[..., layer] > 0, active[..., layer] < 0], [layer, above], -1)
    return gains


def boundary_gains(aquifer: Variables, area: Array, head: Array) -> Array:
    """Of the first layer, which has every boundary."""

    def of(name: str) -> Array:
        return aquifer.get(name, np.array(np.nan))

    depth = (of("evapotranspiration_surface") - head) / of("evapotranspiration_depth")
    gains = [
        of("general_head_conductance") * (of("general_head") - head),
        of("river_conductance") * (of("river_stage") - np.maximum(head, of("river_bottom"))),
        of("drain_conductance") * np.minimum(of("drain_elevation") - head, 0),
        -of("evapotranspiration_rate") * area * np.clip(1 - depth, 0, 1),
    ]
    return np.asarray(np.nansum(gains, axis=0))


def stored_depth(region: Region, aquifer: Variables, heads: Array) -> Array:
    """The water in each cell, but for a constant. Under a water table, only the wet part is compressed."""
    thickness, height = thicknesses(aquifer), heads - aquifer["bottom"]
    wet = np.where(region.convertible, np.clip(height, 0, thickness), thickness)
    return np.asarray(
        wet * (region.storage["specific_yield"] + region.storage["specific_storage"] * (height - wet / 2))
    )


def relative_residual(
    region: Region, heads: Array, step: int | None = None, before: Array | None = None, processes: int | None = None
) -> float:
    """When steady, or in a time step that starts from the heads `before`. The first starts from the initial heads."""

    def squares(strip: Window) -> list[float]:
        window = region.box.around(strip)
        aquifer, area = region.aquifer(window), areas(region, window)
        is_active = aquifer["active"] > 0

        def here(values: Array) -> Array:
            values = values.reshape(region.side, region.side, -1)[window.within(region.box.whole)]
            return np.where(is_active, values, 0).astype(np.longdouble)

        now, (recharge, pumping) = here(heads), region.stresses(window, aquifer)
        wet_part = (now - aquifer["bottom"]) / np.where(is_active, thicknesses(aquifer), 1)
        outer = -pumping * np.where(region.convertible, np.clip(wet_part / FAILING, 0, 1), 1)
        outer[..., 0] += boundary_gains(aquifer, area, now[..., 0])
        outer[..., 0] += area * (recharge if step is None else recharge * season(step))
        if step is not None:
            past = region.initial_head(aquifer)[..., None].astype(np.longdouble) if before is None else here(before)
            released = stored_depth(region, aquifer, past) - stored_depth(region, aquifer, now)
            outer += area[..., None] * released / region.step_days
        total = outer + sideways_gains(region, window, aquifer, now) + area[..., None] * vertical_gains(aquifer, now)
        return [float(np.square(gains * is_active)[strip.within(window)].sum()) for gains in (total, outer)]

    imbalance, outer_flows = np.sum(on_all_cores(squares, region.box.whole.strips(), processes), axis=0)
    return math.sqrt(imbalance / outer_flows)
