"""What the families of regional models share. Units are metres and days.

Every property is a function of position and seed, so any window can be made by itself. A seed also draws the model's
coefficients, such as its recharge and its formulation. A night changes only recharge and pumping.
"""

import math
import zlib
from dataclasses import dataclass
from typing import Any, ClassVar, Self

import numpy as np
from numpy.typing import NDArray

from basin import Basin, Window

Array = NDArray[Any]
Variables = dict[str, Array]
"""By the names of a layered model, along y, x and perhaps the layer."""


@dataclass(frozen=True)
class Region:
    side: int
    seed: int
    night: int = 0

    ACTIVE_PART: ClassVar[float] = 1.0
    """Roughly, of the cells of the box."""

    @classmethod
    def of_size(cls, active_cells: float, seed: int) -> Self:
        return cls(round(math.sqrt(active_cells / cls.ACTIVE_PART / cls(1, seed).layers)), seed)

    @property
    def convertible(self) -> list[bool]:
        """For each layer."""
        raise NotImplementedError

    @property
    def widths(self) -> Array:
        """Of the rows, and also of the columns."""
        raise NotImplementedError

    def aquifer(self, window: Window) -> Variables:
        """What no night changes. Boundaries with no dimension for the layer are in the first."""
        raise NotImplementedError

    def usual_stresses(self, window: Window, aquifer: Variables) -> tuple[Array | float, Array | float]:
        """Recharge as a depth a day, and the volume that is pumped from each cell."""
        raise NotImplementedError

    @property
    def layers(self) -> int:
        return len(self.convertible)

    @property
    def box(self) -> Basin:
        """It lends its windows and its random fields."""
        return Basin(self.side, self.seed)

    @property
    def upstream_weighting(self) -> bool:
        return self.chance("upstream weighting", 0.5)

    @property
    def storage(self) -> dict[str, float]:
        return {"specific_storage": self.draw("storage", 1e-6, 1e-3), "specific_yield": self.draw("yield", 0.01, 0.35)}

    @property
    def step_days(self) -> float:
        return float(round(self.draw("step", 1, 365)))

    def initial_head(self, aquifer: Variables) -> Array:
        return np.asarray(aquifer["top"] - self.draw("initial depth", 0.3, 10))

    def stresses(self, window: Window, aquifer: Variables) -> tuple[Array, Array]:
        """This night's recharge and pumping."""
        recharge, pumping = self.usual_stresses(window, aquifer)
        weather = np.exp(0.6 * self.field(f"weather {self.night}", window, 37, 307))
        demand = 0.7 + 0.6 * self.dice(f"demand {self.night}", window)
        is_active = aquifer["active"] > 0
        return recharge * weather * is_active[..., 0], pumping * demand[..., None] * is_active

    def uniform(self, name: str) -> float:
        return np.random.default_rng([self.seed, zlib.crc32(f"{type(self).__name__} {name}".encode())]).random()

    def draw(self, name: str, least: float, most: float) -> float:
        """A coefficient of the whole model. Each decade is as likely as any other."""
        return float(least * (most / least) ** self.uniform(name))

    def chance(self, name: str, probability: float) -> bool:
        return self.uniform(name) < probability

    def field(self, name: str, window: Window, *wavelengths: int) -> Array:
        """Of about unit variance. The wavelengths are in cells."""
        return np.asarray(self.box.field(zlib.crc32(name.encode()), window, *wavelengths))

    def fields(self, name: str, window: Window, *wavelengths: int) -> Array:
        """One for each layer."""
        return np.stack([self.field(f"{name} {layer}", window, *wavelengths) for layer in range(self.layers)], axis=-1)

    def dice(self, name: str, window: Window) -> Array:
        return np.asarray(self.box.dice(16 * zlib.crc32(name.encode()), window.rows, window.columns))

    def position(self, window: Window) -> list[Array]:
        """Down the rows and along the columns, each from -1 to 1."""
        spans = ((2 * np.array(span) + 1) / self.side - 1 for span in (window.rows, window.columns))
        return list(np.meshgrid(*spans, indexing="ij"))

    def faults(self, window: Window) -> Variables:
        """Unbroken barriers through all layers, along the zeros of a smooth field."""
        wider = Window(*(range(span.start, span.stop + 1) for span in (window.rows, window.columns)))
        side, leakance = self.field("faults", wider, 53, 211) > 0, self.draw("faults", 1e-6, 1e-2)
        beyond = {"barrier_y": side[1:, :-1], "barrier_x": side[:-1, 1:]}
        return {name: np.where(side[:-1, :-1] != other, leakance, np.nan) for name, other in beyond.items()}


def season(step: int | Array) -> Array:
    """The factor of the recharge in a time step, counted from 0."""
    return np.asarray(1 + 0.9 * np.sin(1.3 * (step + 1)))
