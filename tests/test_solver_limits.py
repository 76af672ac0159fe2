"""The solver object returns, within its limits, whatever it is given. It runs in a process of its own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import freewheel
from lab import wait_until

PRELUDE = "import numpy as np, freewheel\nfrom scipy import sparse\n"


@pytest.fixture
def python():
    """Starts a script, which is killed when the test ends."""
    environment, started = os.environ | {"PYTHONPATH": str(Path(freewheel.__file__).parents[1])}, []

    def start(script):
        command = [sys.executable, "-u", "-c", PRELUDE + script]
        started.append(subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True))
        return started[-1]

    yield start
    for child in started:
        child.kill()
        child.communicate()


def resident_mb(child):
    return int(Path(f"/proc/{child.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 1e6


def test_a_solver_does_not_turn_to_a_factorisation_that_is_far_too_large(python):
    """400 unknowns each appear in 150 rows. Multigrid takes some megabytes, and an LU over 5 GB."""
    child = python("""
n, random = 40_000, np.random.default_rng(0)
i = np.concatenate([random.choice(n, 150, replace=False) for _ in range(400)])
j = np.repeat(random.choice(n, 400, replace=False), 150)
w = sparse.diags([1.0, 2.0], [-1, 1], (n, n)) + sparse.csr_matrix((0.01 * random.random(i.size), (i, j)), (n, n))
w = w - sparse.diags(w.diagonal())
solver = freewheel.Solver(sparse.diags(1.001 * np.ravel(w.sum(axis=1))) - w)
for _ in range(40):
    print(solver.solve(random.normal(size=n)).job.method)
""")
    assert child.stdout.readline() == "multigrid\n"
    wait_until(lambda: child.poll() is not None or resident_mb(child) > 600, "40 solves", pause=0.01)
    assert child.returncode == 0, f"it has taken {resident_mb(child):.0f} MB"


@pytest.mark.parametrize("time_limit_s", [None, 0.5])
def test_a_bound_on_the_error_of_a_singular_system_is_given_up(python, time_limit_s):
    child = python(f"""
a = [[11000.0, 0.0, -11000.0], [0.0, 6e-07, -0.0006], [-0.011, -6e-06, 0.017]]
print("begun")
try:
    freewheel.solve(a, np.ones(3), max_error=1e-6, time_limit_s={time_limit_s})
except freewheel.NotCertified:
    print("given up", flush=True)
""")
    assert child.stdout.readline() == "begun\n"
    child.wait(60)
    assert child.stdout.read() == "given up\n"


def test_every_hostile_system_is_given_up_or_has_a_true_bound(python):
    child = python(f"""
import sys
sys.path.append({str(Path(__file__).parent)!r})
from random_hostile import is_certified
print(sum(map(is_certified, range(3000))))
""")
    assert child.wait() == 0 and int(child.stdout.read()) > 100
