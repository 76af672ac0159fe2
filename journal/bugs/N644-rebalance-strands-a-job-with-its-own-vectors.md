# N644 `rebalance` stranded a job with a right-hand side of its own

Status: fixed

Found by: an independent test.

Tests: `tests/test_counting_copies.py::test_so_do_jobs_with_right_hand_sides_of_their_own`

**How it showed.** A site lost its disks under a model's first job, which had `--rhs`. After `rebalance` and a new load it stayed paused on the old model.

**Cause.** [N554](N554-rebalance-strands-a-paused-job.md) moves only jobs without vectors of their own. The others got their chores only while a site was away.

**Fix.** They get them too if their model has lost blocks and has a twin that is whole.

**Cost.** None.
