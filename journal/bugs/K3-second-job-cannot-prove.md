# K3 The second job on a model could not prove what the first did

Status: fixed

Tests: `tests/test_witnesses.py::test_a_second_job_proves_what_the_first_did`, `crates/strategy/tests/jobs/bounds.rs::a_later_job_tailors_a_witness_if_polishing_is_not_enough_whatever_method_was_named`

**How it showed.** `submit --method tiers --max-error 0.003` on `contrast:side=60` is certified in 0.5 s. The very same job, with no fault, then ends `not-certified`, or runs past 40 s. These are the seeds `--crowd` 440, 52721040 and 72004260.

**Cause.** A job adopts the model's amplification, and then never tailors a witness (`strategy/src/enclosing.rs`), which is 100 to 1,000 times tighter. If it named a method it is not polished either.

**Fix.** A method that was named is polished like any other. If polishing stops gaining, or the job would step down or give up with only its bound lacking, it tailors a witness to the vector that it has (`strategy/src/tailoring.rs`).
So does a first job whose first witness, made at 1e-8, was not enough. The review's script now says that every second job was certified like the first, and the three seeds pass.

**Cost.** About one more solve, for a job that would have failed or polished for long. It is an exception to "an amplification is proved once", which guarantees.md now states. Such a job says "began to tailor a witness to its answer", and all its reports still have bounds.

**Attempt to break it.** Not yet made.
