"""Describes an aquifer on any grid to the solver, whose assembler makes the equations (docs/groundwater.md)."""

from .aquifer import Aquifer, Faces, Storage
from .plan import Plan
from .settling import Flow, Solver, State
from .stresses import Barriers, Stresses
from .tables import save

__all__ = ["Aquifer", "Barriers", "Faces", "Flow", "Plan", "Solver", "State", "Storage", "Stresses", "save"]
