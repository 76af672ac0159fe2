# N68 A batch's command returned before the batch had ended

Status: fixed

Found by: CI.

Tests: `tests/test_tidying.py::test_a_batch_has_ended_when_its_command_returns`, `tests/test_tidying.py::test_discarded_members_are_told_again_by_the_cluster_and_do_not_hold_their_model`

**How it showed.** The second test failed once in CI. It runs a batch with `--discard` twice, and the second run had no job for a member that the first had deleted.

**Cause.** The command returned once it had heard every member. The batch is recorded as finished some 50 ms later. Until then it could not be deleted, nor could the job from which it measures its tolerance. And a run that had notes followed a batch that was running, without asking the cluster, which would have waited for its end and begun it again.

**Fix.** Whoever follows a batch waits for its end. A run with notes starts the batch as any other does. The first test fails on the code before. The second is unchanged.

**Cost.** `series` and `batches N` return about 50 ms later.

**Attempt to break it.** An independent review ran 393 small batches, each by two commands at once, or with `--discard`, killed and repeated at once. No command hung, no batch was left running, and every repeat after a kill succeeded.
Of two commands that both `--discard` the same batch at once, one often fails with `not-found`, since the other deletes what it is about to read. That is as before: on `a75dfef3` it happened in 20 pairs of 30.
