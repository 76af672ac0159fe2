# N89 The nightly command was refused now and then beside a batch

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_repeats.py::test_a_night_finds_another_start_if_the_last_job_is_deleted_while_its_stresses_are_read`, `tests/test_tidying.py::test_a_series_does_not_start_from_a_member_of_a_batch_that_may_yet_delete_it`, `tests/test_tidying.py::test_a_series_does_not_start_from_a_step_that_a_simulation_may_yet_delete`

**How it showed.** Beside a batch with `keep_only_observed`, up to 7 of 40 nights with `--from-job last` ended with status 2.

**Cause.** The newest certified job was a member, which the cluster deleted while the night's data was being stored.

**Fix.** If that job has gone, `submit` seeks another, passes over the members of running batches, and submits again. A matrix of right-hand sides needs its start for long, and passes over them from the first. The test fails on `dd2d9d99`.

**Cost.** In that race the night's data is made twice.

**Attempt to break it.** An independent tester ran the first case again, with none of 100 nights refused, nor any of 60 submissions with edits, a right-hand side or a matrix of them. But `series --from-job last` beside such a batch was refused in 48 runs of 60, and in none of 51 beside a batch that keeps its results.
So `series` now passes over such members too, unless they are its own. The second test fails without that. For `series` and for a matrix of right-hand sides, `last` is therefore no longer the very newest job while a batch runs.
Another independent tester ran that case again, and none of 60 series was refused, nor any of 60 submissions. But beside a running simulation that deletes its steps, 30 of 40 series were refused, and none of 20 beside one that keeps them. A batch that had ended, and was run again while another ran, started from a member of its own in 2 runs of 2.
So a running simulation's steps are passed over too, which the last test shows, and a batch is known as its own whichever job was found.
A third independent tester ran both cases again. Beside such a simulation none of 20 series was refused, nor any of 10 matrices, and the batch that was run again gave the same jobs in 2 runs of 2.
