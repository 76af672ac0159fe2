# D2 Archived results were neither repaired nor deleted while a job ran

Status: fixed

Found by: the independent review of durability at `9350df9`.

Tests: `crates/simulator/tests/seeds.rs::and_repair_does_not_wait_for_quiet`,
`tests/test_archive.py::test_the_archive_is_repaired_and_collected_while_a_job_runs`,
`crates/simulator/src/story/scenes/repair.rs::a_machine_that_comes_back_empty_is_sent_the_archive`,
`crates/simulator/src/story/scenes/repair.rs::a_repair_of_the_archive_that_was_held_up_is_taken_up_again`,
`crates/simulator/src/story/scenes/repair.rs::a_result_that_is_archived_just_as_a_machine_dies_is_repaired`,
`crates/simulator/src/story/scenes/repair.rs::the_files_of_an_archived_job_go_soon_after_it_is_deleted`

**How it showed.** After a machine died, was drained or came back empty, archived results stayed at one copy for as long as any job ran, and one more disk lost them.
One that was archived just as a machine died was not even counted as short. On a full disk, deleting old jobs freed nothing.

**Cause.** Every review of the archive that was not marked urgent waited for a gap between jobs. Retries, arrivals, new entries and deletions were not so marked.

**Fix.** The rule is turned round (`lead/curator.rs`): a review may wait only if everything that is due is known to be whole, no worker is leaving and no disk is in trouble.
A dataset takes that knowledge from the working set into the archive, and loses it when any worker goes or loses a blob. Until it has been seen again the site counts as short of copies.
What is dead is collected within 5 s. A window that is given up after 12 s is due again at once, since its copies may only have been queued.
The first test fails on `9350df9`, and the scenes fail with the lead of `9350df9` put back. The review's two reproductions say that all five cases are gone (one run each).
In every story, the simulator's auditor allows a confirmed block 30 s on one machine, from the loss or from when the last fault has healed. Most stories are too short to test that hard.
So `simulate --repair` gives each seed's fleet an archive and a job that never stops, and then destroys, empties or drains a machine, or hangs or fails its disk. Within 20 s of when that could be known every copy must be back,
and after the first 5 the site may not say that they are until they are. Planted again by `bench/sabotage`, the wait for a gap was caught by seed 1, and so was the false word that all is in place.

**Cost.** Deletions and repairs in the archive now take plans and messages while jobs run, and any lost blob starts a round of the whole archive. Neither was timed.

**Attempt to break it.** An independent review ran both reproductions again, and the outside check's `archive` scenario on seed 27010817, which lost results before, and on two new seeds. All were clean.
It also drained both leads of two sites under a running batch, with an archive that `9350df9` had begun, and found every result on two other machines. It read the curator for a dataset that could go unseen, and found none.

`--repair` at first excused its endless job from the rule that no fault may make a job give up, since seed 81 had given it up as stalled after a disk hung, before [K1](K1-bad-link-steps-a-job-down.md) and K2 were fixed.
An independent review took that excuse out. Seeds 0 to 399 are clean without it, 81 among them. The play has moved since, so that does not show why it stalled then.
