# J95 `verify` takes a fence's bound on trust

Status: fixed

Found by: a review of the journal.

Tests: `tests/test_witnesses.py::test_a_bound_that_its_fences_did_not_prove_fails_to_verify`, `crates/simulator/src/story/scenes/newton.rs::a_result_does_not_rest_on_a_fence_that_was_lost_before_it`

**How it showed.** With the radius in a job's record made a million times smaller, `verify` still passed. No job is known to have recorded a false bound.

**Cause.** The fences were not kept. The second was never even stored.

**Fix.** Both are stored, and stay with the result as a tailored witness does. `verify` tallies each against the result and the true right-hand side, and fails if the record or the report claims less than they prove.
A job that loses a fence before it ends goes back to solving. A result of format 10 or earlier has none, nor has a job that was upgraded after its first fence. Those verify as they did.

**Cost.** Such a result takes three vectors' room, where it took one. Its job stores one more vector, and `verify` makes three passes. It cannot be verified once a fence has lost every copy.
