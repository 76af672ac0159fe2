"""The chapters of `bench/consortium`, and the three institutions on which they are played.

A chapter is a module with `def play(trial: Trial) -> None`, and a line in `CHAPTERS`. It builds what it needs with
`trial.consortium()`, and says what it finds with `trial.check` and `trial.within`. An exception is a breach too.
"""

import importlib
import traceback
from pathlib import Path

from .consortium import Consortium
from .trial import Trial

__all__ = ["CHAPTERS", "Consortium", "Trial", "play"]

CHAPTERS = [
    "gateways",
    "gateway_cost",
    "guests",
    "lost_guests",
    "tokens",
    "upgrades",
]


def play(chapter: str, seed: int, is_slice: bool = False, keep: Path | None = None) -> list[str]:
    """The breaches."""
    trial = Trial(chapter, seed, is_slice, keep)
    try:
        importlib.import_module(f"{__name__}.{chapter}").play(trial)
    except Exception:
        trial.check(False, f"the chapter runs to its end\n{traceback.format_exc()}")
    return trial.breaches
