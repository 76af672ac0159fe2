# B4 A job moved to another user's model, and its `--keep-last` deleted their results

Status: fixed

Found by: the independent review of machines of several slots and races between users at `9350df9`.

Tests: `tests/test_tidying.py::test_a_job_does_not_move_to_the_same_data_under_another_name`

**How it showed.** Two users had the same small model under two names, at two sites. One's site went away, its job moved to the other's model, and its rule deleted five
results there.

**Cause.** Two models counted as twins by their hashes and layouts alone.

**Fix.** Twins must also have one name. Derived models must stem from models of one name, and have one owner. The test fails on `9350df9`. In the review's reproduction
the job is now paused on its own model, and nothing is gone.

**Cost.** Such a job waits until its site returns or its model is loaded again, as the documents say.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. It read every use of twins, and found none by which a job moves to another name. Keys of jobs with edits or a
conductivity were repeated after a site was away and the model loaded again, and gave their jobs, but for the case on [P11's page](P11-night-repeated-after-a-reload.md).
