# D13 A job that was moved to a reloaded model stays paused, though every copy is back

Status: open

Tests: `tests/test_reloads.py::test_a_job_with_its_own_vector_resumes_when_its_site_returns_after_a_reload`

**How it showed.** A job with an uploaded right-hand side is running when a site is switched off. Somebody loads the model again. The site comes back with all its disks, and the job stays paused. So do the members of a batch, as the check of the promises found (P1).

**Cause.** `coordinator/relocation.rs` moves a job whose own vectors lie at the absent site. Their blocks are then sought at another site, and copies never cross sites.

**Proposed fix.** Move such a job only once its vectors have been sent again, or move it back when its first model's sites are all present.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
