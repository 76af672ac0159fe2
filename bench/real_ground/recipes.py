"""What lies under a region's terrain. The borders of rock types and the wells are drawn. Units are metres and days."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from scipy import special

from .fields import Array
from .terrain import Terrain, of_month

Variables = dict[str, Array]
"""By the names of a layered model, along y and x, after any layer and before that any system of drains.

`well_yield` is the most that a well could be asked for in each column, or 0 where none would be drilled.
`specific_yield` is each column's, and only time steps use it.
"""
STRESSES = ("recharge", "river_stage", "river_bottom", "river_conductance", "evapotranspiration_rate")
"""What a night or a month changes, beside the wells."""


@dataclass(frozen=True)
class Recipe:
    variables: Callable[[Terrain, bool], Variables]
    """Of a terrain, confined or not."""
    layers: int
    cells_a_column: float
    """Active ones, over the whole sheet."""
    pumped_layer: int
    well_chance: Callable[[float], float]
    """In a column where a well can be, by the cells' length in metres."""
    columns_a_well: float
    """The median well asks for 0.02 mm a day from so many."""
    busiest_month: int


def europe(land: Terrain, confined: bool) -> Variables:
    """As the global model GLOBGM (de Graaf and others 2015 and 2017; Verkaik and others 2024), which is confined.

    A cover lies on the low plains, over an aquifer that is thick near rivers and thin in mountains. Every column has a
    drain at the surface and another above its flood plain, and the sea is a fixed head.
    """
    is_basin = land.relief < 35
    sediments = 150 * np.exp(0.55 * special.ndtri(np.clip(1 - land.relief / 35, 0.02, 0.98)))
    depth = np.where(is_basin, sediments, 50) * np.exp(0.3 * land.field("depth", 40))
    cover = np.where((land.relief < 12) & (land.field("cover", 60) > -0.6), 0.1 * depth, 0)
    bottom = land.top - np.array([cover, depth])
    active = np.array([cover > 0, depth > 0]) & (land.land | land.sea)

    # GLHYMPS's fine and coarse sediments, and its shale, crystalline rock, sandstone and limestone.
    sediment, bedrock = land.field("sediment", 30), land.field("bedrock", 30)
    rock = np.where(is_basin, np.digitize(sediment, [-0.7]), 2 + np.digitize(bedrock, [-0.8, 0, 0.6]))
    aquifer = np.array([0.086, 10.9, 3e-5, 0.007, 0.27, 1.4], "f4")[rock] * np.exp(0.5 * land.field("k", 10))
    aquifer = np.maximum(aquifer, (10 if confined else 1) / depth)
    k = np.array([np.full_like(aquifer, 0.0086), aquifer])

    specific_yield = np.array([0.11, 0.3, 0.03, 0.01, 0.08, 0.14], "f4")[rock]
    recession = np.clip(np.pi**2 * aquifer * depth / (4 * specific_yield * 2000**2), 1e-4, 1)
    spring = np.maximum(land.plain + 0.25 * (land.top - land.plain), bottom[-1] + 1)
    drained = np.array([_holding(np.inf, active, bottom), _holding(spring, active, bottom)]) & land.land
    return _rivers(land, active, bottom, bed_days=1, widest_brook=10) | {
        "active": active,
        "top": land.top,
        "bottom": bottom,
        "k": k,
        "k_vertical": k / 10,
        "fixed_head": _only(active & land.sea, 0),
        "drain_elevation": _only(drained, np.array([land.top, spring])[:, None]),
        "drain_conductance": _only(
            drained, land.area * np.array([np.full_like(spring, 0.1), recession * specific_yield])[:, None]
        ),
        "recharge": np.minimum(land.surplus * np.where(is_basin, 0.6, 0.35), aquifer / 10) * land.land,
        "specific_yield": specific_yield,
        "well_yield": np.where(land.land & (rock == 1), 10 * aquifer * (depth - cover), 0),
    }


def india(land: Terrain, confined: bool) -> Variables:
    """Under the monsoon: deep alluvium with a bed of clay on the plains, and elsewhere weathered, fissured and fresh rock.

    Plants draw on a shallow water table, every river can leak, many small wells irrigate, and the sea is a general head.
    """
    low = np.clip(1.5 - land.relief / 8, 0, 1) * np.clip((350 - land.top) / 100, 0, 1)
    alluvial = low * special.expit(3 + 3 * land.field("alluvium", 80))

    def blend(name: str, rock: list[float], alluvium: list[float], spread: float, kilometres: float) -> Array:
        pairs = enumerate(zip(rock, alluvium))
        logs = [
            np.log(a) + np.log(b / a) * alluvial + spread * land.field(f"{name} {n}", kilometres) for n, (a, b) in pairs
        ]
        return np.asarray(np.exp(logs), "f4")

    thickness = blend("thickness", [15, 30, 100], [50, 15, 200], 0.3, 20)
    k = blend("k", [0.5, 1, 0.01 if not confined else 0.1], [20, 0.01, 15], 0.7, 8)
    bottom, active = land.top - thickness.cumsum(axis=0), np.array(3 * [land.land | land.sea])
    is_first = (np.arange(3) == 0)[:, None, None]
    demand = of_month(land.sheet.maps.demand, land.month).at(*land.places)
    return _rivers(land, active, bottom, bed_days=5, widest_brook=0) | {
        "active": active,
        "top": land.top,
        "bottom": bottom,
        "k": k,
        "k_vertical": k / np.array([3, 10, 20], "f4")[:, None, None],
        "general_head": _only(is_first & land.sea, 0),
        "general_head_conductance": _only(is_first & land.sea, land.area / 50),
        "drain_elevation": _only(is_first & land.land, land.top)[None],
        "drain_conductance": _only(is_first & land.land, land.area / 20)[None],
        "evapotranspiration_rate": _only(land.land, 0.5 * demand),
        "evapotranspiration_surface": _only(land.land, land.top),
        "evapotranspiration_depth": _only(land.land, 3 + 2 * alluvial),
        "recharge": (land.surplus * (0.2 + 0.25 * alluvial) + 5e-5 * alluvial) * land.land,
        "specific_yield": 0.02 + 0.1 * alluvial,
        "well_yield": np.where(land.land & (land.relief < 40), 5 * k[0] * thickness[0], 0),
    }


def _rivers(land: Terrain, active: Array, bottom: Array, bed_days: float, widest_brook: float) -> Variables:
    """Widths are by Lacey's formula. A brook only drains."""
    width = np.minimum(4.8 * np.sqrt(land.mean_flow), land.sheet.dx)
    bed = np.maximum(land.valley - 0.4 * land.mean_flow**0.35, bottom[-1] + 1)
    stage, cells = bed + 0.4 * land.flow**0.35, _holding(bed, active, bottom) & land.stream
    wetted = width * (land.flow / np.maximum(land.mean_flow, 1e-9)) ** 0.25 * np.hypot(land.sheet.dx, land.sheet.dy)
    return {
        "river_stage": _only(cells, stage),
        "river_bottom": _only(cells, np.where(width > widest_brook, bed, stage)),
        "river_conductance": _only(cells, wetted / bed_days),
    }


def _holding(level: Array | float, active: Array, bottom: Array) -> Array:
    """In each column, the highest active cell whose bottom is under the level, or else the lowest."""
    fits = active & (bottom < level)
    fits[-1] = active[-1]
    return np.asarray(fits & (fits.cumsum(axis=0, dtype="i1") == 1))


def _only(cells: Array, values: Array | float) -> Array:
    return np.where(cells, np.asarray(values, "f4"), np.float32("nan"))


RECIPES = {
    # Finer cells resolve more relief, and so less gravel. This chance keeps a well in one of 150 columns of land.
    "europe": Recipe(europe, 2, 0.795, 1, lambda dy: (521 / dy) ** 0.28 / 36, columns_a_well=131, busiest_month=7),
    "india": Recipe(india, 3, 2.33, 0, lambda _: 1 / 20, columns_a_well=40, busiest_month=3),
}
