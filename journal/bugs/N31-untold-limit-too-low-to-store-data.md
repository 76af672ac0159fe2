# N31 Under a very low limit that nobody has told of, a job is neither refused nor ended

Status: open

Tests: `tests/test_untold_limit.py::test_a_job_is_refused_or_ended_although_its_workers_are_killed_for_storing_it`

**How it showed.** An independent review's trial kills workers at a fifth of what its job needs, about 14 MB, and does not tell them of that limit. Copying blocks alone takes more.
In three runs on a loaded machine the job had no answer after 50 s and 115 to 123 kills. A small job was certified afterwards, in the two runs where that was looked at.
Before [H4](H4-ended-for-anothers-kills.md) was fixed, one run refused it after 35 s, though [not every earlier run did](../room.md#a-limit-that-does-not-depend-on-the-estimate). So that fix has probably made this worse.

**Cause.** By reading, and not proved: the job is lost with each coordinator before it is acknowledged, so its workers die in turn under it and under the model that they read ahead.
A death under other work now begins the count of deaths again (`node/src/runtime/growth.rs`), so they seldom reach three.

**Proposed fix.** Count deaths for each workload, and keep a count through deaths under others. No fix can avoid the first kills, since only they show the limit.

**So far.** A job is refused once all of a site's workers have learnt that it kills them (`coordinator/fit.rs`). That did not help in this trial. H4's fix stays, since the bug before it ended sound jobs.
