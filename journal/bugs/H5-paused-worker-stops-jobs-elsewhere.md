# H5 One paused worker keeps a job at another site from starting

Status: open

Tests: `tests/test_bystanders.py::test_a_paused_worker_keeps_no_job_at_another_site_from_starting`

**How it showed.** A site has two machines, and one is stopped while 16 jobs that use that site are under way. A small job that lies wholly at a healthy site then stays `queued`, with no message, for as long as the pause lasts.

**Cause.** A job that cannot store its result is `running`, and keeps its full claim, which only a `paused` job loses (`coordinator/queue.rs`).

**Proposed fix.** Let a job that cannot end as things stand have no claim, acknowledged or not.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
