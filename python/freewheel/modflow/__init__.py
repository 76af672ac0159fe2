"""MODFLOW 6 simulations.

`run` runs any simulation in MODFLOW's own library, with certified linear solves. The simpler models can also be taken into
Freewheel's own equations, which are certified with their nonlinear terms: by `to_zarr`, for a cluster, or by `solve`, which
needs no MODFLOW.
"""

from .hosted import Run, Solves, run, to_zarr
from .own_equations import Solution, Step, solve

__all__ = ["Run", "Solution", "Solves", "Step", "run", "solve", "to_zarr"]
