# N696 Faults keep a job that is shown to be hopeless from ending

Status: fixed

Found by: reading, for the suspicion J89.

Tests: `crates/strategy/tests/jobs/faults.rs::a_tolerance_far_below_rounding_ends_a_job_though_faults_keep_coming`

**How it showed.** Only at the level of the strategy. A job that asked for a tenth of its rounding, and lost a worker before each snapshot, never ended.

**Cause.** [K2](K2-faults-use-up-chances.md)'s rule, that only a calm attempt can fail, also covered verdicts that are about the equations, in which no fault has a part.

**Fix.** An attempt that is upset now ends the job too if the system is proved inconsistent, or if a vector at the floor, with its heads in place, has a bound on rounding of over twice the tolerance. Only the second is tested.
A method that stalls still needs a calm attempt: [J89](J89-a-stalled-job-outlasts-endless-faults.md).

**Cost.** None seen.
