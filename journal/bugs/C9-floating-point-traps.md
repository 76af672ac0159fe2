# C9 The library kills a host that traps floating-point exceptions

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_library_hosts.py::test_a_host_may_trap_floating_point_exceptions`

**How it showed.** A Fortran program built with `-ffpe-trap=invalid,zero,overflow` dies of SIGFPE in its first solve. So did a C host on all of eight gallery models, and `plume.c` under PETSc's `-fp_trap`.

**Cause.** The numerics make NaN and infinity on purpose, and run in the caller's floating-point environment.

**Fix.** Every call runs in the default environment, and puts the host's back for the monitor and on the way out (`c/src/floating_point.rs`). That also keeps a host's rounding mode and flush-to-zero out of the certificate. The review's reproduction now passes.

**Cost.** Two changes of environment for each call, and for each step that has a monitor.

**Attempt to break it.** An independent review ran a host that rounds upward, flushes to zero and traps all but inexact results, with a monitor, `max_error` and NaNs in `A` and `b`. Its residual and bound were a plain host's to the bit, and the monitor and the host kept their environment. PETSc's `-fp_trap` passed too.
