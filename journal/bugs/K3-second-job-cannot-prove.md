# K3 The second job on a model could not prove what the first did

Status: fixed

Found by: the simulator. Its failing seeds were traced by the independent review of failures that were already known at `9350df9`.

Tests: `tests/test_witnesses.py::test_a_second_job_proves_what_the_first_did`, `crates/strategy/tests/jobs/bounds.rs::a_later_job_tailors_a_witness_if_polishing_is_not_enough_whatever_method_was_named`, `crates/strategy/tests/jobs/bounds.rs::a_polishing_that_drifts_off_the_floor_is_no_reason_to_fail_without_a_witness`

**How it showed.** `submit --method tiers --max-error 0.003` on `contrast:side=60` is certified in 0.5 s. The very same job, with no fault, then ends `not-certified`, or runs past 40 s. These are the seeds `--crowd` 440, 52721040 and 72004260.

**Cause.** A job adopts the model's amplification, and then never tailors a witness (`strategy/src/enclosing.rs`), which is 100 to 1,000 times tighter. If it named a method it is not polished either.

**Fix.** A method that was named is polished like any other. If polishing stops gaining, or the job would step down or give up with only its bound lacking, it tailors a witness to the vector that it has (`strategy/src/tailoring.rs`).
So does a first job whose first witness, made at 1e-8, was not enough. The review's script now says that every second job was certified like the first, and the three seeds pass.

**Cost.** About one more solve, for a job that would have failed or polished for long. Such a job says "began to tailor a witness to its answer", and all its reports still have bounds.

**It weakens a promise.** At `9350df9` no later job solved for a witness at all (G26). That and this mend cannot both hold. A witness is tight only for the residual that it was made for,
so a job with another right-hand side or a smaller `max_error` must either solve for its own, or fail where the same job on a fresh model would not. Applying the stored witness row by row would spare only jobs like the first, and was not built.
The model's amplification is still proved once, and is never replaced. Our checker of G26 looks for the other event, and does not judge this one. The outside check would call it a breach, but none of its runs has met it.

**Attempt to break it.** An independent review found the bug still there on stiff grids with `--method tiers`: the first job proved 1e-5, and the second ended "stalled" with no witness tried.
Polishing had drifted a thousandfold off the floor, where no vector can be a centre. The job's own method now takes the best vector back, once, and tailors there. Five such second jobs are now certified, and the test failed before.
Against exact residuals none of 176 bounds was false, eight of them by a later job's own witness, which was fetched and checked. Of 19 later jobs on three models, none tailored a witness where `9350df9` had certified without one.
`test_witnesses.py` is stricter than it was, though its time limits are longer: both jobs must now be certified, and both changed tests fail on `6996431` well within those limits.
