"""How much of a wide test is run. CI runs a slice, and `FREEWHEEL_SEEDS=0..200` runs more."""

import os
import random


def seeds(usual):
    given = os.environ.get("FREEWHEEL_SEEDS")
    return range(*map(int, given.split(".."))) if given else usual


def some(cases, count):
    """So many of them for each seed, and other ones for the next. Enough seeds from 0 take them all."""
    chosen = seeds(range(1))
    return random.Random(0).sample(cases, len(cases))[count * chosen.start : count * chosen.stop]
