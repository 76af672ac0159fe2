# J89 A job that stalls does not end while faults keep coming

Status: open

Found by: an independent review of the pages of [K2](K2-faults-use-up-chances.md) and [K6](K6-one-sided-neighbour.md).

Tests: `crates/strategy/tests/jobs/faults.rs::a_job_that_stalls_ends_though_faults_keep_coming`

**How it shows.** A job whose methods stall or diverge goes on for as long as each of its attempts meets a fault. It ends once they stop, or at its time limit.
Likewise a job whose blocks never hear each other is set up anew without end, each time after twice as long. No input is known to bring that about since K6's fix.

**Cause.** Faults must never make a job give up. A sound job whose progress each fault undoes shows the same snapshots as one that stalls, and a fault that the coordinator cannot see looks like blocks that do not fit together.
So any count of attempts that ends the one ends the other.

**Tried.** Verdicts that rest on a proof no longer wait for calm ([N696](N696-faults-keep-a-hopeless-job-from-ending.md)). A limit on attempts is what K2 removed, and its tests forbid one.
