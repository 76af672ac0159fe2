"""Runs a MODFLOW 6 simulation, as FloPy reads it. Install with `pip install '.[modflow]'`."""

from .simulation import Run, Step, run

__all__ = ["Run", "Step", "run"]
