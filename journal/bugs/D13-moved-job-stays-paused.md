# D13 A job that was moved to a reloaded model stays paused, though every copy is back

Status: fixed

Found by: the independent review of durability at `9350df9`. Also by the outside check of the promises (as P1).

Tests: `tests/test_reloads.py::test_a_job_with_its_own_vector_resumes_when_its_site_returns_after_a_reload`, `tests/test_series_without_a_site.py::test_members_of_every_kind_move_with_their_batch_and_stay_the_same_jobs`, `tests/test_series_without_a_site.py::test_what_has_not_moved_goes_on_when_the_site_returns`

**How it showed.** A job with an uploaded right-hand side is running when a site is switched off. Somebody loads the model again. The site comes back with all its disks, and the job stays paused. So do the members of a batch, as the check of the promises found (P1).

**Cause.** `coordinator/relocation.rs` moves a job whose own vectors lie at the absent site. Their blocks are then sought at another site, and copies never cross sites.

**Fix.** A job moves by itself only if it needs nothing that lies at the absent site. One with a right-hand side of its own, an unmeasured guess under `reduction`, or audited vectors stays, and resumes when the site returns.
Repeating its submission on the twin moves it, in the write that pins the new copies of its vectors, so a repeat that is interrupted changes nothing. The cluster does that for the paused members of a batch.
The first step of a simulation no longer moves without the others, and a draft that waits for an absent site no longer holds its key. The tests fail without the fix, and the reproductions of D13 and P1 find the bug gone.

**Cost.** Promise O5 said that a load moves every job that has not ended. One with edits, stresses or `--rhs` now moves only when it is submitted again, since its vectors at the absent site have no other copy. So did one with audited vectors, until [N43](N43-moved-job-drops-audited-vectors.md). A job's record has a new field, `former_guess`, which older records may lack.

**Attempt to break it.** An independent review read every way in which a job moves, and reran the reproductions (gone). It found that a job could move to sites that cannot hold it: [N35](N35-job-moves-where-it-does-not-fit.md).
The test that was an expected failure now waits the usual 60 s, not 6. It asks the same, and no time is promised.
