# N38 The check of priorities did not see jobs that ran before they were acknowledged

Status: fixed

Found by: the simulator.

Tests: `crates/simulator/tests/seeds.rs::a_job_that_is_not_yet_acknowledged_holds_a_place`

**How it showed.** In `--crowd` 93000064, job 936 started while job 1904, of a higher priority and on another model, was queued.

**Cause.** The check was wrong. A job may start before it is acknowledged, and with those that had, 1904's model had its six. The auditor read only the store, and saw room.

**Fix.** The auditor also counts the unacknowledged jobs to which the seated coordinator has given a run. A submission that has no run excuses nothing.

**Cost.** None.

**Attempt to break it.** An independent review read the change. The runs count only in the check of who starts first, and the limits and the time in the queue are judged from the store as before.
With them left out, the seed fails again at `bcbbcd86` as it first did, so its test holds the case. 150 new seeds of `--crowd` were clean.
The auditor does take the coordinator's word for which jobs have a run, so it would not see a place that was wrongly kept for a submission which is never acknowledged.
A second review read it too. It replaces a looser excuse, which counted every order that was lately sent and not yet recorded, whether it ran or not.
