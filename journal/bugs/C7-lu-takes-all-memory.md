# C7 The solver object turns to an LU that takes all memory

Status: open

Tests: `tests/test_solver_limits.py::test_a_solver_does_not_turn_to_a_factorisation_that_is_far_too_large`

**How it showed.** A dominant matrix of 40,000 unknowns, of which some hundreds appear in 150 rows each, is solved five times in 25 ms each. The sixth solve changes to `direct`, takes 5.5 GB, and was still running after 45 s under `time_limit_s=1`.

**Cause.** `solver/src/prices.rs` guesses LU's fill from Cholesky's and the one longest column. The real fill is that of `AᵀA`, in which every long column makes a clique. Nothing checks the real size, and no monitor is called within a factorisation.

**Proposed fix.** Price and limit LU by a count of the fill that it will really have, before any numbers are factorised.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test ends its child at 600 MB.
