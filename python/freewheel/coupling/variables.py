"""The names, grids and units of what is exchanged, from the solver's description of a model."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..errors import BadInput

GRIDS = CELLS, COLUMNS, WELLS, OBSERVATIONS = ("layer", "y", "x"), ("y", "x"), ("well",), ("observation",)
"""BMI numbers them in this order."""
OF_THE_GRID = {"active": CELLS, "top": COLUMNS, "bottom": CELLS, "area": COLUMNS}
"""These outputs never change."""

LENGTHS = {"m": 1.0, "ft": 0.3048, "US_survey_foot": 1200 / 3937, "cm": 0.01, "mm": 0.001, "km": 1000.0}
TIMES = {"s": 1.0, "min": 60.0, "h": 3600.0, "d": 86400.0}


@dataclass(frozen=True)
class Variable:
    name: str
    """With its system's name after a slash."""
    base: str
    system: int | None
    axes: tuple[str, ...]
    place: int | None = None
    """Of an input, among those."""
    varies: bool = False

    @property
    def powers(self) -> tuple[int, int]:
        """Of length and of time in its unit."""
        if "flow" in self.base or self.base == "well_rate":
            return 3, -1
        if self.base.endswith("_conductance"):
            return 2, -1
        if self.base in ("recharge", "evapotranspiration_rate"):
            return 1, -1
        return {"area": 2, "specific_storage": -1, "specific_yield": 0, "active": 0, "dry": 0}.get(self.base, 1), 0


class Variables:
    def __init__(self, described: dict[str, Any]) -> None:
        self.coordinates: dict[str, list[Any]] = {axis: described[axis] for axis in CELLS + WELLS + OBSERVATIONS}
        self._units = _unit(described["metres"], LENGTHS, "m"), _unit(described["seconds"], TIMES, "s")
        inputs = []
        for place, it in enumerate(described["inputs"]):
            base, (system, label) = it["variable"], it["system"] or (None, None)
            name = base if system is None else f"{base}/{label}"
            inputs.append(Variable(name, base, system, tuple(it["axes"]), place, it["varies"]))
        outputs = []
        for it in described["outputs"]:
            base, axes = it["variable"], CELLS if it["has_layers"] else COLUMNS
            outputs.append(Variable(base, base, None, axes))
            outputs += [Variable(f"{base}/{label}", base, system, axes) for system, label in enumerate(it["systems"])]
        others = {"flow_by_well": WELLS, "observation_head": OBSERVATIONS} | OF_THE_GRID
        outputs += [Variable(name, name, None, axes) for name, axes in others.items()]
        self.inputs, self.outputs = ({it.name: it for it in some if self.size(it.axes)} for some in (inputs, outputs))

    def __getitem__(self, name: str) -> Variable:
        if found := self.inputs.get(name) or self.outputs.get(name):
            return found
        inputs, outputs = ", ".join(self.inputs), ", ".join(self.outputs)
        raise BadInput(
            f"this model has no variable {name!r}. Its inputs are the stresses and storage that it was given: {inputs}. Its outputs are {outputs}"
        )

    def shape(self, axes: tuple[str, ...]) -> tuple[int, ...]:
        return tuple(len(self.coordinates[axis]) for axis in axes)

    def size(self, axes: tuple[str, ...]) -> int:
        return math.prod(self.shape(axes))

    def place(self, variable: Variable, index: int) -> str:
        at = np.unravel_index(index, self.shape(variable.axes))
        return ", ".join(f"{axis} {self.coordinates[axis][it]}" for axis, it in zip(variable.axes, at, strict=True))

    def unit(self, powers: tuple[int, int]) -> str:
        """As UDUNITS writes it. It is empty if the model does not state it."""
        parts = [(unit, power) for unit, power in zip(self._units, powers, strict=True) if power]
        if not all(unit for unit, _ in parts):
            return ""
        return " ".join(unit if power == 1 else f"{unit}{power}" for unit, power in parts) or "1"


def _unit(size: float | None, named: dict[str, float], base: str) -> str:
    if size is None:
        return ""
    return next((name for name, it in named.items() if math.isclose(it, size, rel_tol=1e-9)), f"({size!r} {base})")
