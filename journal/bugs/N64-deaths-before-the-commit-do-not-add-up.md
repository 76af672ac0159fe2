# N64 The deaths of a job that was not yet committed did not add up

Status: fixed

Found by: an independent review of the fix of [H2](H2-a-panic-crashed-every-worker.md).

Tests: `tests/test_containment.py::test_the_deaths_of_a_job_that_cannot_be_committed_add_up_and_its_key_is_clean_after_a_deletion`, `tests/test_containment.py::test_an_abort_in_a_unit_ends_its_job_after_a_few_deaths_and_for_good`

**How it showed.** On a loaded machine, a job with an abort planted in its set-up killed three workers 8 times, where the test allows 6, in 2 runs of 13. It still ended with the reason, and a sound job then converged.

**Cause.** Deaths were counted by the job's number ([H2](H2-a-panic-crashed-every-worker.md)), and a job is set up while it is still being committed. If it killed the coordinator first, the client's repeat got a new number.

**Fix.** Deaths are held against a digest of the submission: its key, the deleted job that it replaces, its model, options and right-hand side (`protocol/src/defect.rs`). Panics kill no coordinator, and are still held against the number.
The first test keeps the job from ever being committed. It failed twice of two on `a75dfef3`, once by getting no answer for two minutes. It now passed 12 times of 12, and the second 20 of 20, with 4 deaths at most. The second's bound is a plain assertion again.

**Attempts that failed.** The coordinator started no job before its commit while any site reported a defect. One run in 24 still had 9 deaths, under three numbers, probably since the new coordinator had not yet heard from the worker that died.
Then it started no job at all before its commit. In the lab a night of about 1 s took 0.1 to 0.3 s longer, and `blocks_iterate_on_while_nobody_can_reach_a_majority` failed. Both were taken out.

**Cost.** A job's record has a new field (format 4), and so has the order for its run (wire 5). An earlier record is counted by its number.
The very same submission, under the same key, is not tried again by workers that remember two deaths of it, unless it names the deleted job that it replaces. The command does that for six hours after a deletion. Another key always has a clean slate.

**Attempt to break it.** An independent review upgraded clusters of `9350df9` and `6d137ec4`, with 88 archived jobs, 6 running, 8 queued and a running batch. All converged, and their keys still found them.
It killed every worker eight times from outside, by `SIGKILL`, `SIGABRT` and `SIGSEGV`, under a job whose key was used again, one with no key and a batch. All were certified.
After a planted abort had been taken out, the same work converged at once with no key, as a batch that was run again, and under its key after a deletion. The first test passed 40 times of 40 on a loaded machine.
A second review checked the changes to the tests. The second is stricter: the same bounds, of which the upper is no longer an expected failure.
The first had been made to repeat its submission until two workers have died, which can only add deaths. But it then passed over a first answer that was not the refusal. That is required again.
