# N335 A moved job's first upload is kept

Status: open

Found by: the simulator, in 1 of 200 seeds (`--lost-site`, 2710901010).

Tests: `crates/simulator/tests/seeds.rs::the_first_upload_of_a_job_that_was_moved_is_collected`

**How it showed.** A job with an uploaded right-hand side was moved off a lost site, and certified. Its first upload was still on the disks when the story's 90 s for tidying were up. Nothing was lost or answered wrongly.

**Cause.** Not traced. The workers' last briefing still lists the dataset as live, while the auditor finds no record that needs it. Either may be wrong.
