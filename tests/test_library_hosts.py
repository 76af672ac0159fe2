"""The library never ends the program that it is a part of."""

import signal
import subprocess

import numpy as np
import pytest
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


LIMITED = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
#include "freewheel.h"
static void leave(long bytes) {
    long pages;
    FILE *file = fopen("/proc/self/statm", "r");
    if (fscanf(file, "%ld", &pages) != 1) exit(9);
    fclose(file);
    struct rlimit limit;
    getrlimit(RLIMIT_AS, &limit);
    limit.rlim_cur = bytes < 0 ? limit.rlim_max : pages * getpagesize() + bytes;
    setrlimit(RLIMIT_AS, &limit);
}
int main(int count, char **words) {
    int side = atoi(words[2]), layers = atoi(words[3]), n = side * side * layers, k = 0;
    int32_t *starts = calloc(n + 1, 4), *columns = calloc(n, 28);
    double *values = calloc(n, 56), *b = calloc(n, 8), *x = calloc(n, 8), skew = atof(words[4]);
    for (int i = 0; i < n; starts[++i] = k) {
        b[i] = 1, columns[k] = i, values[k++] = layers > 1 ? 6 : 4;
        for (int step = 1; step < n; step *= side) {
            if (i >= step) columns[k] = i - step, values[k++] = -1 - skew;
            if (i + step < n) columns[k] = i + step, values[k++] = -1 + skew;
        }
    }
    freewheel_solver *solver;
    freewheel_options options = {.route = atoi(words[5]), .rtol = 1e-6, .max_error = atof(words[6])};
    leave(atol(words[1]) << 20);
    if (!freewheel_new(n, starts, columns, values, 0, &solver) && !freewheel_solve(solver, b, x, &options, NULL)) return 0;
    leave(-1);
    puts(freewheel_message());
    return solver ? freewheel_solve(solver, b, x, &options, NULL) : 0;
}
"""
SYSTEMS = {
    "multigrid": (400, 1, 0, 0, 0),
    "a skew cube": (45, 45, 0.5, 0, 0),
    "a bound": (300, 1, 0, 0, 1e-3),
    "Cholesky": (300, 1, 0, 1, 0),
    "LU": (150, 1, 0.5, 1, 0),
}


@pytest.mark.parametrize("system", SYSTEMS)
def test_a_host_with_too_little_memory_gets_a_status_and_can_try_again(tmp_path, system):
    """As under `ulimit -v`, which batch systems set."""
    output("cc", "-xc", "-", *linked(), "-o", tmp_path / "host", input=LIMITED)
    for megabytes in range(2, 400, 6):
        words = [tmp_path / "host", *map(str, (megabytes, *SYSTEMS[system]))]
        ended = subprocess.run(words, capture_output=True, text=True, timeout=300, cwd=tmp_path)
        assert ended.returncode == 0, (megabytes, ended.stderr)
        if not ended.stdout:
            break
        assert "too little memory" in ended.stdout
    assert 2 < megabytes < 390
