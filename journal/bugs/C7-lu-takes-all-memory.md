# C7 The solver object turns to an LU that takes all memory

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_solver_limits.py::test_a_solver_does_not_turn_to_a_factorisation_that_is_far_too_large`

**How it showed.** A dominant matrix of 40,000 unknowns, of which some hundreds appear in 150 rows each, is solved five times in 25 ms each. The sixth solve changes to `direct`, takes 5.5 GB, and was still running after 45 s under `time_limit_s=1`.

**Cause.** `solver/src/prices.rs` guesses LU's fill from Cholesky's and the one longest column. The real fill is that of `AᵀA`, in which every long column makes a clique. Nothing checks the real size, and no monitor is called within a factorisation.

**Fix.** LU is priced and limited by a count of the fill of that product, in `faer`'s own order (`crates/direct/src/pivoted_fill.rs`). On a square, a cube and a smaller matrix of this kind,
LU took 20 bytes for each entry counted, so the limit of 2 GB is 1e8 entries. The test was an expected failure before, and the review's reproduction now makes 40 solves by multigrid.

**Cost.** One more ordering, the first time that LU is considered. An LU of over 2 GB, which the old guess could let through, is no longer made. A factorisation within the limit still cannot be interrupted.

**Attempt to break it.** An independent review only ran the reproduction again, which is gone, and read the test. That is as strict as the expected failure that it was.
