"""MODFLOW 6 simulations.

`run` runs any simulation in MODFLOW's own library, with certified linear solves. `solve` needs no MODFLOW: it takes the
simpler models into Freewheel's own equations, and certifies those, nonlinear terms included.
"""

from .hosted import Run, Solves, run
from .own_equations import Solution, Step, solve

__all__ = ["Run", "Solution", "Solves", "Step", "run", "solve"]
