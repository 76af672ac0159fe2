# C9 The library kills a host that traps floating-point exceptions

Status: open

Tests: `tests/test_library_hosts.py::test_a_host_may_trap_floating_point_exceptions`

**How it showed.** A Fortran program built with `-ffpe-trap=invalid,zero,overflow` dies of SIGFPE in its first solve. So did a C host on all of eight gallery models, and `plume.c` under PETSc's `-fp_trap`.

**Cause.** The numerics make NaN and infinity on purpose, and run in the caller's floating-point environment.

**Proposed fix.** In `guarded` (`crates/c/src/status.rs`), save that environment, set the default one, and restore it on the way out and round the monitor.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
