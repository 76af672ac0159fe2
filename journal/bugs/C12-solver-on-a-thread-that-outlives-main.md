# C12 `Solver.solve` failed on a thread that outlived the main one

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_solver_object.py::test_a_thread_may_solve_after_the_main_one_has_ended`

**How it showed.** It raised "cannot schedule new futures after interpreter shutdown".

**Cause.** A large solve went to a pool of threads, so that Ctrl-C could be heard.

**Fix.** Only the main thread, which alone hears Ctrl-C, does that. The test fails on 9350df9, and the review's reproduction solves.

**Cost.** None.

**Attempt to break it.** An independent review only ran the reproduction again, which is gone.
