# E5 A job recorded changes that were never made

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_a_request_cannot_set_what_the_cluster_fills_in`

**How it showed.** A job was posted by hand with `changed`. It was certified, and its record said that `k` was scaled by 10. It was not.

**Cause.** A worker posts the job that it has prepared to the route that users post to. Only three of the fields that it fills in were refused from users, and only sometimes.

**Fix.** Each is refused unless a worker sends it, and so is an `rhs` that claims to be of `stresses`. The list takes a submission apart by every name, so a new field does not compile until it is placed.

**Cost.** None. Two types, for the request and the prepared job, were not built: stored plans and the names of unfinished exports are hashes of the one.
