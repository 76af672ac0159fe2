# H5 One paused worker keeps a job at another site from starting

Status: fixed

Found by: the independent review of hangs and crashes at `9350df9`.

Tests: `tests/test_bystanders.py::test_a_paused_worker_keeps_no_job_at_another_site_from_starting`, `crates/simulator/src/story/scenes/queue.rs::jobs_that_cannot_store_their_results_keep_none_at_another_site_from_ending`

**How it showed.** A site has two machines, and one is stopped while 16 jobs that use that site are under way. A small job that lies wholly at a healthy site then stays `queued`, with no message, for as long as the pause lasts.

**Cause.** A job that cannot store its result is `running`, and keeps its full claim, which only a `paused` job loses (`coordinator/queue.rs`).

**Fix.** Once a site has been unable to store for two seconds, the jobs that use it have no claim, acknowledged or not (`Sites::are_stuck`). Like paused jobs, they give their tracks and memory to any job
that can end, and compute at the lowest priority. Both tests fail on `6996431`. In the review's reproduction the small job now converges after 1 s.

**Cost.** Where there is no room for both, such a job loses what it had done since its checkpoint, even to one of a lower priority.

**Attempt to break it.** An independent review reran the reproduction, which says that the bug is gone, and read when a site counts as stuck: only with too few machines, or with a sick disk that cannot be set aside.
The claim decides only who has a track, and nothing of what must be stored. Nothing was found. The test lost only its mark as an expected failure.
