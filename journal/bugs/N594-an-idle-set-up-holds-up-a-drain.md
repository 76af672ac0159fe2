# N594 An idle set-up held up a drain for ever

Status: fixed

Found by: the test of [J90](J90-a-reboot-has-a-job-refused-as-too-large.md). An independent test had seen it once.

Tests: `crates/simulator/src/story/scenes/memory.rs::a_drain_waits_for_a_job_that_needs_its_memory_and_not_for_the_set_up_that_is_left`, `tests/test_tight_memory.py::test_a_job_is_not_too_large_while_a_machine_reboots`

**How it showed.** A job had needed the memory of all three workers, and was certified. `drain` of one then gave up after a minute, and blamed the lack of two other machines.

**Cause.** The job's units stay set up for the next job. A unit that fits nowhere else stays with its host, and a worker with units is not released.

**Fix.** Between jobs such units are dropped from a leaver. While their job runs the drain still waits, since the job would otherwise wait for ever, and it says why.

**Cost.** None.
