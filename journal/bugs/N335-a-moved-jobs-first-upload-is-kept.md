# N335 A moved job's first upload is kept

Status: fixed

Found by: the simulator, in 1 of 200 seeds (`--lost-site`, 2710901010).

Tests: `crates/simulator/tests/seeds.rs::a_job_that_was_moved_keeps_only_what_its_audited_reports_need`

**How it showed.** A job with an uploaded right-hand side was moved off a lost site, and certified. Its first upload was still on the disks when the story's 90 s for tidying were up. Nothing was lost or answered wrongly.

**Cause.** The simulator's auditor was wrong, and the cluster right. The job had `audit` and had stored a report's vector before it moved. That vector stays with the old model, and `verify` needs the right-hand side that lies there too.
The auditor's own list of what is needed lacked it.

**Fix.** The list has it. So the auditor now also demands two copies of it. It goes with the job, or with the last such report.
