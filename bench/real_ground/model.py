"""A model of real ground at a chosen size. It is made in fixed tiles, so a window has the same bits however it is cut."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from basin import Window
from cores import on_all_cores

from .fields import Array
from .maps import HEIGHT, WIDTH
from .recipes import RECIPES, Recipe, Variables
from .terrain import COARSE, Sheet, Terrain

LARGEST_SHEET = (5, 9)
"""In tiles. That is cells of about 500 m, and 10 million of them in Europe. A larger model has more land, not smaller cells."""


class Wells(NamedTuple):
    rows: Array
    columns: Array
    rates: Array


@dataclass(frozen=True)
class RealGround:
    region: str
    cells: float
    """Active ones, roughly."""
    seed: int = 1
    night: int = 0
    """After night 0, recharge differs by about 15%, each well by 5%, and the rivers with the rain."""
    month: int | None = None
    """The stresses are those of this month, from 1, and not the year's mean. Europe's drought is 8, and India's 5."""
    confined: bool = False
    period: int | None = None
    """All but the wells repeats after this even number of sheets each way, so that a store's chunks can be hard links."""
    tile: int = 512
    """Tests make it smaller, to have several tiles and sheets in a small model."""

    def __post_init__(self) -> None:
        if self.period is not None and (self.period < 2 or self.period % 2):
            raise ValueError("the period must be an even number of sheets, since every other one is mirrored")
        if self.month is not None and not 1 <= self.month <= 12:
            raise ValueError("the month must be from 1 to 12")

    @property
    def recipe(self) -> Recipe:
        return RECIPES[self.region]

    @property
    def _sheets(self) -> float:
        return self.cells / self.recipe.cells_a_column / (math.prod(LARGEST_SHEET) * self.tile**2)

    @cached_property
    def sheet(self) -> Sheet:
        if self._sheets >= 1:
            return Sheet(self.region, LARGEST_SHEET[0] * self.tile, LARGEST_SHEET[1] * self.tile)
        coarse_a_degree = math.sqrt(self.cells / self.recipe.cells_a_column / HEIGHT / WIDTH) / COARSE
        return Sheet(self.region, *(COARSE * max(round(coarse_a_degree * it), 3) for it in (HEIGHT, WIDTH)))

    @cached_property
    def whole(self) -> Window:
        """Beyond one sheet it is nearly square, with whole sheets across and whole tiles down."""
        if self._sheets < 1:
            return Window(range(self.sheet.rows), range(self.sheet.columns))
        across = round(math.sqrt(self._sheets * self.sheet.rows / self.sheet.columns))
        tiles_down = round(self._sheets / across * LARGEST_SHEET[0])
        return Window(range(tiles_down * self.tile), range(across * self.sheet.columns))

    @property
    def shape(self) -> tuple[int, int, int]:
        """Of the heads."""
        return len(self.whole.rows), len(self.whole.columns), self.recipe.layers

    def around(self, window: Window) -> Window:
        """The window and the cells next to it."""
        wider = (range(span.start - 1, span.stop + 1) for span in (window.rows, window.columns))
        return overlap(Window(*wider), self.whole)

    def tiles(self, window: Window) -> list[Window]:
        """Those that the window touches."""
        return [overlap(tile, self.whole) for tile in squares(window, self.tile)]

    def original(self, tile: Window) -> Window:
        """The first tile that has the same ground."""
        if self.period is None:
            return tile
        spans = zip((tile.rows, tile.columns), (self.period * self.sheet.rows, self.period * self.sheet.columns))
        return Window(*(range(span.start % side, span.start % side + len(span)) for span, side in spans))

    def ground(self, tile: Window) -> Variables:
        tile = self.original(tile)
        terrain = Terrain(self.sheet, tile, self.seed, self.night, self.month)
        return {
            name: values[..., *tile.within(terrain.window)].astype("i1" if name == "active" else "f4")
            for name, values in self.recipe.variables(terrain, self.confined).items()
        }

    def wells(self, tile: Window, ground: Variables) -> Wells:
        """A few take most of the water. Their rows and columns are the model's, and their rates are negative."""
        recipe, yields, place = self.recipe, ground["well_yield"], [self.seed, tile.rows.start, tile.columns.start]
        usual, tonight = (np.random.default_rng([*place, night]) for night in (0, self.night))
        is_drawn = usual.random(yields.shape, "f4") < recipe.well_chance(self.sheet.dy)
        rows, columns = np.nonzero(is_drawn & (yields > 0))
        median = 2e-5 * recipe.columns_a_well * self.sheet.dx * self.sheet.dy
        rates = np.minimum(median * usual.lognormal(0, 1.2, len(rows)), yields[rows, columns])
        if self.night:
            rates *= tonight.lognormal(0, 0.05, len(rates))
        if self.month:
            rates *= 1 + 0.5 * math.cos(2 * math.pi * (self.month - recipe.busiest_month) / 12)
        return Wells(rows + tile.rows.start, columns + tile.columns.start, -rates.astype("f4"))

    def variables(self, window: Window) -> Variables:
        """With each column's `well_rate`, or 0."""

        def part(tile: Window) -> Variables:
            found = self.ground(tile)
            rows, columns, rates = self.wells(tile, found)
            found["well_rate"] = np.zeros_like(found.pop("well_yield"))
            found["well_rate"][rows - tile.rows.start, columns - tile.columns.start] = rates
            return {name: values[..., *overlap(tile, window).within(tile)] for name, values in found.items()}

        self.sheet.coarse  # Made once, before the processes fork.
        tiles, shape = self.tiles(window), (len(window.rows), len(window.columns))
        parts = on_all_cores(part, tiles)
        joined = {name: np.empty((*values.shape[:-2], *shape), values.dtype) for name, values in parts[0].items()}
        for tile, found in zip(tiles, parts):
            for name, values in found.items():
                joined[name][..., *overlap(tile, window).within(window)] = values
        return joined


def overlap(one: Window, other: Window) -> Window:
    pairs = ((one.rows, other.rows), (one.columns, other.columns))
    return Window(*(range(max(a.start, b.start), min(a.stop, b.stop)) for a, b in pairs))


def squares(window: Window, side: int) -> list[Window]:
    """Of a lattice that starts at the model's first cell: those that the window touches."""
    rows, columns = (range(span.start // side * side, span.stop, side) for span in (window.rows, window.columns))
    return [Window(range(row, row + side), range(column, column + side)) for row in rows for column in columns]
