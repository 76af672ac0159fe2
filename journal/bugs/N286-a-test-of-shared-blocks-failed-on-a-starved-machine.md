# N286 A test of shared blocks failed on a starved machine

Status: fixed

Found by: the process suite, on a machine with more work than cores.

Tests: `tests/test_series.py::test_edits_by_http_store_only_the_blocks_that_they_change_and_survive_a_machine`

**How it showed.** An edit to one block of 36 raised the stored bytes from 43.5 to 58.4 MB, where the test allowed 30% more. It is usually 3%.

**Cause.** The test was wrong. The failed run's logs show that each site's lead had set one starved worker aside, and its disks show that the surplus was unchanged blocks whose earlier copy lay on those workers.
Such a worker is sent nothing, so another had to store the block, and could not link it. That is as designed: waiting for a sick worker to save a link would put it back on the critical path.

**Wrong guesses.** That edited tiles were stored as fat stencils, and that the job's snapshots were being counted. The failed run had neither.

**The fix.** The test now demands, always, that only the edited block has new contents and that no worker stores the same contents twice. The limit of 30% stays, and leaves out only the new copies of what lay on a worker that was set aside.
A first version waived it for the whole run if any worker was. An independent review found that weaker, and asked for this form.
