# N31 Under a very low limit that nobody has told of, a job is neither refused nor ended

Status: fixed

Found by: an independent review's trial of workers with too little memory.

Tests: `tests/test_untold_limit.py::test_a_job_is_refused_or_ended_although_its_workers_are_killed_for_storing_it`, `crates/node/src/runtime/growth.rs::deaths_under_other_work_do_not_put_off_a_lesson`, `crates/node/src/runtime/growth.rs::a_while_without_work_does_not_put_off_a_lesson`, `crates/simulator/src/story/scenes/memory.rs::a_job_that_cannot_be_stored_for_its_kills_is_refused_for_memory_also_when_it_is_repeated`, `crates/simulator/src/story/scenes/memory.rs::a_job_that_has_had_a_whole_site_killed_is_ended_although_the_kills_go_on`, `crates/simulator/src/story/scenes/memory.rs::a_job_that_has_had_half_of_a_site_killed_is_left_to_the_others_while_they_can_store_it`

**How it showed.** An independent review's trial kills workers at a fifth of what its job needs, about 14 MB, and does not tell them of that limit. Copying blocks alone takes more.
In three runs on a loaded machine the job had no answer after 50 s and 115 to 123 kills. Before [H4](H4-ended-for-anothers-kills.md) was fixed, one run refused it after 35 s, though [not every earlier run did](../room.md#a-limit-that-does-not-depend-on-the-estimate).

**Cause.** A worker's count of deaths began again after a death under other work, and after ten seconds with no work, which is what one that dies often is given (`node/src/runtime/growth.rs`).
A job was refused only when it was first asked for, and only if every worker of a site had learnt. And one that had been acknowledged was ended only after ten seconds under one coordinator.

**Fix.** Deaths are counted for each workload, and are forgotten only by living with that work, or after five minutes. Each repeat of a submission is checked (`coordinator/fit.rs`).
Half of a site's workers are enough to refuse it while its data cannot be stored. A job ends at once when a whole site has learnt that it does not fit.
A first try, with only the counts for each workload, still had no answer in 50 s. The trial's job is now refused after 22 and 25 s, and with one and a half times its need it converges. The test was an expected failure, and took 10 to 31 s and 43 to 179 kills in five runs on a loaded machine.

**Cost.** A sound job may be refused if faults kill half of a site's workers three times each while it is set up, and leave its data out of reach. A worker that is restarted at rest must be killed once more to have its lesson back.
Three such faults need no longer be in a row, only within minutes and with no ten seconds of that work in peace. Workers that are killed for copying blocks go on being killed, with or without a job.

**Attempt to break it.** An independent review read the fix, and found no fault beyond those costs. It ran the test's case ten times on each build, under a load of over 100 on 32 cores.
With the fix, all ten were refused or ended for memory, in 9 to 30 s and 52 to 199 kills. Just before it, nine were, in 15 to 37 s and 85 to 178 kills, and one was refused for want of machines.
**The first test is less strict than the expected failure was, and does not hold the fix.** It waits 180 s where that waited 35, and it passed 3 times in 3 on the code before the fix. Neither time nor kills tell the two builds apart in one run.
It stays as a check of the whole, and the other tests hold the fix.
Two assertions in `growth.rs` used to expect no lesson after a death under other work, and now expect the earlier lesson. That is the fix itself. They still fail if the other work is blamed, since they look at the latest lesson.
A second review gave `coordinator/fit.rs` three scenes in simulated time, in which workers are told their lessons. Each of the fix's three changes to the coordinator, taken out by itself, fails one of the first two. The third holds that a job which the others can take is not refused.
