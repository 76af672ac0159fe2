"""Small networks in mixed units, many of them singular, of which the solver object is asked for a bound on the error.

Every call must end, and every bound must hold in rational arithmetic. The tests run a few thousand.
For more: `PYTHONPATH=bench:python .venv/bin/python tests/random_hostile.py 0 200000`.
"""

import faulthandler
import sys

import numpy as np

import freewheel
from random_forms import exactly, judge

PATIENCE_S = 60


def system(random):
    size = random.integers(2, 7)
    links = np.triu(random.random((size, size)) < 0.5, 1) | np.eye(size, k=1, dtype=bool)
    links = links * random.integers(1, 13, (size, size))
    links = links + links.T * random.choice([1, 1, 0.5, -1])
    leaks = random.choice([0, 0, 0, 1e-15, 1e-8, 1]) * (random.random(size) < 0.4)
    rows, columns = (10.0 ** (random.choice([0, 1, 1]) * random.integers(-8, 9, size)) for _ in range(2))
    a = rows[:, None] * (np.diag(abs(links).sum(axis=1) + leaks) - links) * columns
    return a, [np.ones(size), random.normal(size=size), a @ random.normal(size=size)][random.integers(3)]


def is_certified(seed):
    """Ends the process, with a traceback, if the solver does not return."""
    random = np.random.default_rng(seed)
    (a, b), aim = system(random), {"max_error": 10.0 ** -random.integers(0, 10)}
    faulthandler.dump_traceback_later(PATIENCE_S, exit=True)
    try:
        answer = freewheel.Solver(a).solve(b, **aim, method=random.choice([None, None, "multigrid"]))
    except freewheel.NotCertified:
        return False
    finally:
        faulthandler.cancel_dump_traceback_later()
    judge(exactly(a), exactly(b), answer, aim)
    return True


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]), int(sys.argv[2]))
    print(f"{sum(map(is_certified, seeds))} of {len(seeds)} were certified, and the rest were given up")
