# K3 The second job on a model cannot prove what the first did

Status: open

Tests: `tests/test_witnesses.py::test_a_second_job_proves_what_the_first_did`

**How it showed.** `submit --method tiers --max-error 0.003` on `contrast:side=60` is certified in 0.5 s. The very same job, with no fault, then ends `not-certified`, or runs past 40 s. These are the seeds `--crowd` 440, 52721040 and 72004260.

**Cause.** A job adopts the model's amplification, and then never tailors a witness (`strategy/src/enclosing.rs`), which is 100 to 1,000 times tighter. If it named a method it is not polished either.

**Proposed fix.** Before a job with `max_error` steps down or gives up at the floor, let it tailor a witness to its best vector, and polish whatever method was named.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
