"""The surface of a region, a tile at a time: its relief, its rivers and its weather.

A sheet is the whole region at one size of cell. A model that is larger than a sheet has several, each the mirror image of
its neighbours, so that the real relief is continuous. All that is drawn differs from sheet to sheet.

A river's catchment can be most of a sheet, so the sheet is first drained on a coarse grid. Each tile is then drained in
full, with a margin, and the coarse grid says where rivers enter it, how large they are, and where they may leave.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy import ndimage

from basin import Window

from .drainage import Drainage
from .fields import Array, noise
from .maps import CORNERS, DAYS, HEIGHT, WIDTH, Map, Maps, maps_of

COARSE = 8
"""Cells along the side of a coarse cell. Sheets, tiles and margins are multiples of it."""
MARGIN = 48
METRES_A_DEGREE = 111_200
SECONDS_A_DAY = 86_400


@dataclass(frozen=True)
class Sheet:
    region: str
    rows: int
    columns: int

    @property
    def maps(self) -> Maps:
        return maps_of(self.region)

    @property
    def dy(self) -> float:
        return float(round(METRES_A_DEGREE * HEIGHT / self.rows))

    @property
    def dx(self) -> float:
        """That of the region's middle latitude, in every row."""
        middle = math.radians(CORNERS[self.region].north - HEIGHT / 2)
        return float(round(METRES_A_DEGREE * math.cos(middle) * WIDTH / self.columns))

    def degrees(self, rows: Array, columns: Array) -> tuple[Array, Array]:
        north, west = CORNERS[self.region]
        return north - HEIGHT * (rows + 0.5) / self.rows, west + WIDTH * (columns + 0.5) / self.columns

    def surplus(self, places: tuple[Array, Array], month: int | None) -> Array:
        return of_month(self.maps.surplus, month).at(*places)

    def relief(self, places: tuple[Array, Array], deviations: Array | float) -> Array:
        """The real elevation, and so many deviations of the relief that is finer than its map."""
        fine = (0.3 + 1.05 * self.maps.roughness.at(*places)) * deviations
        lowest = np.minimum(self.maps.elevation.at(*places), 0.5)  # Only real polders lie under the sea.
        return np.asarray(np.maximum(self.maps.spline.at(*places, cubic=True) + fine, lowest))

    @cached_property
    def coarse(self) -> "CoarseRivers":
        return CoarseRivers(self)


class CoarseRivers:
    def __init__(self, sheet: Sheet):
        self._sheet = sheet
        self._places = sheet.degrees(*(np.arange(COARSE / 2 - 0.5, it, COARSE) for it in (sheet.rows, sheet.columns)))
        self._land = sheet.maps.land.nearest(*self._places)
        floors = np.where(self._land, sheet.relief(self._places, -1.5), 0)
        self.drainage = Drainage(floors, ~ndimage.binary_erosion(self._land))
        self.valley = self.drainage.least_upstream(floors)
        self.mean_flow = self.flow(None)
        usual = np.median(sheet.surplus(self._places, None)[self._land]) * sheet.dx * sheet.dy / SECONDS_A_DAY
        self.least_stream = max(0.1, 6 * float(usual))
        """In m3/s, as are all flows of rivers."""

    def flow(self, month: int | None) -> Array:
        area = COARSE**2 * self._sheet.dx * self._sheet.dy
        return self.drainage.sum_upstream(self._sheet.surplus(self._places, month) * self._land * area / SECONDS_A_DAY)


def of_month(months: Map, month: int | None) -> Map:
    """January is 1, and None is the mean of the year."""
    values = np.average(months.values, 0, DAYS).astype("f4") if month is None else months.values[month - 1]
    return replace(months, values=values)


class Terrain:
    """A tile and its margin, which ends where its sheet does. Arrays are along the rows and columns of `window`."""

    def __init__(self, sheet: Sheet, tile: Window, seed: int, night: int, month: int | None):
        self.sheet, self.seed, self.month = sheet, seed, month
        margin = min(MARGIN, len(tile.rows) // 2 // COARSE * COARSE)
        (rows, self._rows), (columns, self._columns) = (
            _with_margin(span, margin, side) for span, side in ((tile.rows, sheet.rows), (tile.columns, sheet.columns))
        )
        self.window, self.places = Window(rows, columns), sheet.degrees(self._rows, self._columns)
        self.area, self.cells_a_km = sheet.dx * sheet.dy, 1000 / sheet.dy

        self.land = sheet.maps.land.nearest(*self.places)
        self.sea = ~self.land & ndimage.binary_dilation(self.land)
        """Only along the coast."""
        drawn = noise(seed, "relief", self.window, sheet.columns / WIDTH / 12)
        heights = np.where(self.land, sheet.relief(self.places, drawn), 0)
        self._drain(heights)

        mean = sheet.surplus(self.places, None)
        weather = np.exp(0.1 * self._noise(f"night {night}", 200, 50)) if night else 1
        self.surplus = sheet.surplus(self.places, month) * weather
        self.mean_flow = self._flow(mean, sheet.coarse.mean_flow)
        self.flow = (self.mean_flow + self._flow(self.surplus, sheet.coarse.flow(month))) / 2
        """Half of a river's water is that of this night or month."""

        floors = heights.copy()
        np.minimum.at(floors.reshape(-1), self._inlets, sheet.coarse.valley.ravel()[self._feeders])
        self.valley = self._drainage.least_upstream(floors)
        """The level to which a river has cut down, so that it never runs uphill."""
        self.stream = self.land & (self.mean_flow > sheet.coarse.least_stream)
        self.top = np.where(self.stream, (heights + 3 * self.valley) / 4, heights)
        self.plain = np.minimum(self._drainage.at_first(self.stream, self.valley), self.top)
        """The level of the flood plain that each cell drains to."""
        self.relief = ndimage.gaussian_filter((self.top - self.plain) * self.land, max(self.cells_a_km, 0.5))

    def field(self, name: str, kilometres: float) -> Array:
        """Of about unit variance."""
        return self._noise(name, kilometres, kilometres / 8) / 1.3

    def _noise(self, name: str, largest_km: float, smallest_km: float) -> Array:
        return noise(self.seed, name, self.window, largest_km * self.cells_a_km, max(smallest_km * self.cells_a_km, 1))

    def _drain(self, heights: Array) -> None:
        coarse = self.sheet.coarse
        rows, columns = self._rows // COARSE, self._columns // COARSE
        ours = np.ravel_multi_index(np.ix_(rows[::COARSE], columns[::COARSE]), coarse.valley.shape)
        place = np.full(coarse.valley.size + 1, -1)  # The last is for the -1 of outlets.
        place[ours] = np.arange(ours.size).reshape(ours.shape)
        is_left = (place[coarse.drainage.next[ours]] < 0).repeat(COARSE, 0).repeat(COARSE, 1)
        is_left[1:-1, 1:-1] = False
        is_outlet = ~self.land | is_left
        # With no such cell, the coarse rivers end in a sea or at an edge that the tile must have too.
        self._drainage = Drainage(heights, is_outlet if is_outlet.any() else heights == heights.min())

        # Each river from outside enters at the lowest cell of the coarse cell that it runs into.
        self._feeders = np.flatnonzero((place[:-1] < 0) & (place[coarse.drainage.next] >= 0))
        row, column = np.unravel_index(place[coarse.drainage.next[self._feeders]], ours.shape)
        blocks = heights.reshape(ours.shape[0], COARSE, ours.shape[1], COARSE)[row, :, column]
        down, across = np.divmod(blocks.reshape(-1, COARSE**2).argmin(axis=1), COARSE)
        self._inlets = np.ravel_multi_index((COARSE * row + down, COARSE * column + across), heights.shape)

    def _flow(self, surplus: Array, coarse_flow: Array) -> Array:
        gains = (surplus * self.land * self.area / SECONDS_A_DAY).ravel()
        np.add.at(gains, self._inlets, coarse_flow.ravel()[self._feeders])
        return self._drainage.sum_upstream(gains)


def _with_margin(span: range, margin: int, side: int) -> tuple[range, Array]:
    """The wider span, and its places in its sheet."""
    sheet = span.start // side
    wider = range(max(span.start - margin, sheet * side), min(span.stop + margin, (sheet + 1) * side))
    places = np.array(wider) % side
    return wider, side - 1 - places if sheet % 2 else places
