# O3 Variables outranked `--cluster`

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_which_cluster.py::test_a_flag_outranks_every_variable`, `tests/test_which_cluster.py::test_two_clusters_that_are_named_at_one_rank_are_refused`

**How it showed.** With production's variables exported, `delete --model m --cluster test.toml` deleted production's model.

**Cause.** Flags and variables were merged before `Connection` saw them.

**Fix.** Flags come first, then variables, then what `cluster up` left, and each fills only what is still open. Two clusters at one rank are refused. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review tried ten mixtures of flags and variables of two clusters, most with only half a cluster named. Each reached the one that was meant, or was refused.
