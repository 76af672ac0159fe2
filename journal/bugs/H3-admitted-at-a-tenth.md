# H3 A job is admitted at a tenth of its size, and has workers killed

Status: fixed

Found by: the independent review of hangs and crashes at `9350df9`.

Tests: `tests/test_memory_limits.py::test_a_job_that_takes_ten_times_its_estimate_has_no_worker_killed`, `tests/test_outgrowing.py::test_a_job_that_outgrows_every_worker_ends_with_that_reason_and_one_beside_it_is_certified`, `tests/test_outgrowing.py::test_a_job_that_outgrows_some_workers_is_finished_by_the_others`, `tests/test_outgrowing.py::test_a_set_up_makes_way_for_a_large_chunk`, `tests/test_outgrowing.py::test_on_a_machine_that_is_short_of_memory_only_the_work_that_is_over_its_estimate_gives_way`, `tests/test_outgrowing.py::test_a_large_machine_is_not_short_of_memory_while_plenty_is_left`, `tests/test_outgrowing.py::test_a_job_that_fits_is_not_ended_for_the_memory_of_a_model_that_is_loaded_beside_it`, `crates/node/src/runtime/allowance.rs::all_that_a_lead_may_plan_is_within_the_allowance_and_only_what_is_over_its_plan_meets_the_whole_reserve`

**How it showed.** A Poisson problem of 490,000 unknowns, in which one cell in fifty is also joined to a far one, takes ten times its estimate by `tiers`. Nine workers that were told of their 200 MB were killed 21 to 57 times. A cube in random order, and eight convertible layers by `grid-tiers`, take twice theirs.

**Cause.** `protocol/src/footprint.rs` goes by the layout alone. A worker knew its limit and sampled its size, but did nothing as it neared that limit.

**Fix.** A worker holds its real size against its limits as a set-up grows, between tasks, and before a request takes a large array. Near one it gives freed memory back, then the rows that it had read ahead, and then [drops its set-ups](../room.md#dropping-work-before-it-kills) and says so.
When memory that workers share runs short, those do so that are far over their estimates. That was tested with a stand-in for the kernel's figures; no real control group was used.
The job is set up anew with less on that worker. If its site cannot hold it alone, with nobody down, it ends with that reason. The estimates of fill and of convertible layers are as they were.
The tests fail without the fix. In the review's reproduction the job now ends with no kill.
A first try kept only a tenth of a small limit in reserve, and workers of 35 MB passed that limit between two looks. The reserve is now 8 MB there.
That was too little for workers of 80 MB: the first test failed once in a full run under load, and in 1 of 12 more a worker reached 81 MB unseen. A fifth of the limit is now kept, up to 16 MB. That was more than a lead sets aside, and ended a job that kept to its estimate: a basin on three workers of 66 MB in 8 runs of 8, and of 69 MB in 1 of 8. On 73 MB it failed `test_a_job_that_fits_is_not_called_too_large_while_a_worker_is_down` once.
So the larger reserve now gives way to what the lead has planned, and the earlier one holds for that. The same 16 runs are certified with nothing dropped. It is a margin and no proof: one array that is larger than the reserve can still pass a limit.
A limit that nobody has told the worker of can still be learnt only from kills, and for a very low one see [N31](N31-untold-limit-too-low-to-store-data.md).

**Cost.** A job that passed a `--memory-mb` which nothing enforced now ends. Other jobs on a worker that sheds go back to their checkpoints. A job is not stepped down for memory, though its message names `plain`.
A worker that has once been over half of its limit, or has a ulimit, keeps no freed memory for reuse, and one with under a gigabyte has one heap for all its threads. Neither was timed. Workers' notices have new fields.

**Attempt to break it.** An independent review found two ways in which the fix ended jobs that fit, both now closed, with tests that fail without that.
A job of 55 MB on workers of 90 MB was ended because another model was being made beside it, and later jobs were ended untried. A set-up that is dropped while blocks are made, or a request takes bulk, now teaches nothing, and later jobs do not prolong a lesson (no test shows that part).
And a job of 140 MB a worker was ended on a machine that showed 40 GB left of a terabyte. Shared memory is now short only when less than four times the worker's size is left.
Jobs under `ulimit -v` of 0.6 to 1.5 GB, and beside uploads, were certified, and residuals recomputed after a set-up had been dropped were within the tolerance. No real control group was made. Copies for a repair can still be taken for a job's memory, by reading.
A second review gave two workers 1.13 and 1.25 times the estimate of seven models, where that came to 170 to 355 MB each. All that `9350df9` solved were solved twice, with nothing dropped. Three smaller models, on workers of 24 to 61 MB, are now refused, which is [P8](P8-more-memory-than-told.md)'s cost.
A third review read the larger reserve, for which no test was changed. Between about 50 and 100 MB it exceeds what a lead sets aside. Even so, basins at the edge of admission on workers of 60 and 80 MB were certified with nothing dropped. Another was not, as told above.
A fourth review tried eight kinds of model, on workers of 50, 80 and 100 MB. All but `transport` were certified with nothing dropped, though three of them were not at the edge.
`transport` by `tiers` takes over twice its estimate, which no reserve makes up, and ended with that reason and no kill.
A fifth review measured the reserve that gives way, with the largest basins and cubes that three workers of 50, 66, 80, 110 and 160 MB would load in 24 blocks. In nine jobs no worker passed 85% of its limit. Seven were certified with nothing dropped, one ran out of its 30 s, and the cube on 50 MB ended as taking more than its estimate.
