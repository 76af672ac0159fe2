# N164 A dead worker came back when the timeout grew

Status: fixed

Found by: the simulator, in one of 200 new seeds of `--repair`.

Tests: `crates/simulator/src/story/scenes/succession.rs::a_dead_worker_stays_lost_when_anothers_late_answer_lengthens_the_timeout`

**How it showed.** A lead twice gave units back to a machine that had been destroyed, and meanwhile said that every copy was in place while a block had only one.

**Cause.** A worker was alive whenever its silence was shorter than the timeout. Each late answer from any other worker can triple that.

**Fix.** A worker that has been given up returns only once it has answered something sent since, or has restarted (`lead/members.rs`).

**Cost.** One that wakes from a pause may be a member one beat later.
