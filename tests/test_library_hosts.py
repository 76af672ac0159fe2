"""The library never ends the program that it is a part of."""

import signal
import subprocess

import numpy as np
from scipy import sparse

from support import freewheel
from test_languages import linked, output

TRAPPING = r"""
#define _GNU_SOURCE
#include <fenv.h>
#include <stdio.h>
#include <stdlib.h>
#include "freewheel.h"
static void *take(size_t bytes) { void *it = malloc(bytes); return fread(it, 1, bytes, stdin) == bytes ? it : NULL; }
int main(void) {
    int32_t *sizes = take(8), n = sizes[0], *starts = take(4 * n + 4), *columns = take(4 * sizes[1]);
    double *values = take(8 * sizes[1]), *b = take(8 * n), *x = calloc(n, 8);
    freewheel_solver *solver;
    int traps = FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW;
    feenableexcept(traps);
    if (freewheel_new(n, starts, columns, values, 0, &solver) || freewheel_solve(solver, b, x, NULL, NULL)) return 3;
    return fegetexcept() != traps;
}
"""


def test_a_host_may_trap_floating_point_exceptions(tmp_path):
    """As `gfortran -ffpe-trap=invalid,zero,overflow` and PETSc's `-fp_trap` make it."""
    output("cc", "-xc", "-", *linked(), "-lm", "-o", tmp_path / "host", input=TRAPPING)
    freewheel("gallery", "mesh:side=60", "--out", tmp_path, "--json").json()
    a, b = sparse.load_npz(tmp_path / "A.npz"), np.load(tmp_path / "b.npy")
    given = np.r_[b.size, a.nnz, a.indptr, a.indices].astype(np.int32).tobytes() + a.data.tobytes() + b.tobytes()
    status = subprocess.run([tmp_path / "host"], input=given, timeout=60, cwd=tmp_path).returncode
    assert status != -signal.SIGFPE
    assert status == 0
