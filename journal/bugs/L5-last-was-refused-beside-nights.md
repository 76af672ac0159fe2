# L5 `series --from-job last` was refused beside `--keep-last`

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_origins.py::test_a_series_from_the_last_job_is_begun_beside_nights_that_delete_each_other`

**Cause.** The origin was chosen before the stores were hashed, and was deleted meanwhile.

**Fix.** That of [L2](L2-repeated-steps-started-from-a-what-if.md): the route chooses just before it begins the batch. If the job goes even then, the answer is 503, which every client repeats.
Steps seek another start if theirs goes before the first step holds on to it.
