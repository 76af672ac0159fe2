"""Groundwater flow between cells, by MODFLOW 6's standard formulation, whatever file the model came from.

Langevin et al. (2017), Documentation for the MODFLOW 6 Groundwater Flow Model, USGS Techniques and Methods 6-A55.
"""

from .aquifer import Aquifer, Faces, Storage
from .balance import Flow
from .plan import Plan
from .settling import Solver, State
from .stresses import Barriers, Boundary, Stresses

__all__ = ["Aquifer", "Barriers", "Boundary", "Faces", "Flow", "Plan", "Solver", "State", "Storage", "Stresses"]
