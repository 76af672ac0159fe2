# C2 `series` solved `M x = c` when given `FixedPoint(M)`

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_fixed_points.py::test_a_series_solves_the_form_that_it_was_given`

**How it showed.** A certified 1.79 where `freewheel.solve` gives 2.27. `PageRank` was refused.

**Cause.** `Files.matrix` unwrapped the form, and its flags came from another function, which `series` never called. `series --here` had no such flags.

**Fix.** `Files.problem` returns the path with its flags, and `series --here` opens its input as `solve` does. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review gave a fixed point to `batch`, `steps` and a cluster, and a damped `PageRank` to `scenarios`. Each agreed with `solve`. `Solver` refuses the form, and so does `series --fixed-point` on a stored model.
