# N595 A job waited for memory that a slow worker had

Status: fixed

Found by: the project's own `test_a_job_is_refused_or_waits_rather_than_be_given_to_workers_without_room`, once.

Tests: `crates/simulator/src/story/scenes/memory.rs::a_slow_worker_keeps_the_blocks_that_fit_nowhere_else_under_a_new_lead`

**How it showed.** Three workers had room for two blocks each, and one was killed. On overloaded cores, one of the other two then had no block.

**Cause.** That run's logs are gone, and it did not happen again in some 30 runs. The simulator shows the same when a worker is set aside as slow and the lead is killed. A new lead takes no units over from such a worker,
and gave it none although they fitted nowhere else. The job then waited for memory until the worker's term was over, which may be five minutes.

**Fix.** A unit that has no host and fits on no candidate goes to a worker that is set aside for its processor, if that has the room.

**Cost.** None.
