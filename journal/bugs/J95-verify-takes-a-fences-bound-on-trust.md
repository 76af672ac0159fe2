# J95 `verify` takes a fence's bound on trust

Status: open

Found by: a review of the journal.

Tests: `tests/test_witnesses.py::test_a_bound_that_its_fences_did_not_prove_fails_to_verify`

**How it shows.** With the radius in a job's record made a million times smaller, `verify` still passes. No job is known to have recorded a false bound.

**Cause.** The fences are not kept. The second is never even stored.

**Tried.** No fix was built. Both fences would have to be stored, copied, archived and repaired with each such result, and earlier results would still lack them.
