"""Certified solutions of sparse linear systems, on this machine or on a cluster.

    result = freewheel.solve(A, b, rtol=1e-8)
    result.x, result.certificate

`Solver` keeps its set-up between solves, `connect` reaches a cluster, and `series` solves scenarios and time steps.
`freewheel.modflow` and `freewheel.layered` take groundwater models in place of matrices.
"""

from . import series
from .cluster import Cluster, connect
from .embedded import solve
from .errors import BadInput, Error, NotCertified, Unavailable
from .forms import FixedPoint, PageRank
from .inspection import Inspection, inspect
from .nonlinear import DecisionProcess, Nonlinear
from .records import Certificate, Job, Model, Result, Shortfall, Survival
from .solver import Solver

__all__ = [
    "BadInput",
    "Certificate",
    "Cluster",
    "DecisionProcess",
    "Error",
    "Inspection",
    "FixedPoint",
    "Job",
    "Model",
    "Nonlinear",
    "NotCertified",
    "PageRank",
    "Result",
    "Shortfall",
    "Solver",
    "Survival",
    "Unavailable",
    "connect",
    "inspect",
    "series",
    "solve",
]
