# K9 Fault tests that asked less than they did, and two blind spots

Status: fixed

Found by: the independent review of failures that were already known at `9350df9`.

Tests: `crates/simulator/src/story/scenes/sickness.rs::a_cut_between_sites_holds_no_job_up_for_long_on_many_seeds`, `crates/simulator/tests/seeds.rs::and_so_do_jobs_side_by_side`, `crates/simulator/tests/seeds.rs::the_seeds_in_which_a_job_once_stepped_down_or_stalled_are_clean`, `tests/test_nonlinear.py::test_a_saved_gallery_model_is_certified_on_its_true_residual`, `crates/simulator/tests/seeds.rs::the_seeds_that_the_checks_once_misjudged_are_clean`

**How it showed.** A review compared the fault tests with those of `55860e6`.

**Cause.** Most followed from letting jobs run side by side. The cut sites missed their bound because a detour shares two links with their own traffic, which nearly filled them. Each hop then queued, and every snapshot waited in those queues.

**Fix.**

| It asked less | Now |
| --- | --- |
| Cut sites ran on two seeds. On 60, some missed the 2 s | Updates on a detour rest for an eighth of a round trip (`post/link`). The test has 60 seeds, of which two failed on `6996431`. The worst delay was 2.39 s, and is 1.10 s over 240 seeds |
| Nothing checked priorities, or the time in the queue | `audit/queue.rs` checks at every commit of every seed: at most 16 jobs and six on a model, no start before a higher priority that has room, and no job queued for 10 s of peace with room for it |
| An amplification counted only once its job was seen certified | The simulator counts it from its own commit: every later report on that model has a bound, and no later job seeks a witness. The lab's checker cannot see that commit, and is as it was |
| The user charged a job nothing under a higher priority | It charges the share that `docs/sharing.md` promises |
| The user cancelled a hard job at `gauss-seidel`, and a job that hung in peace too was excused | It cancels neither. A job that has not ended 400 s after the last fault fails its seed, in a retrial too |
| `tests/seeds.rs` left out seeds that had failed | They are in it ([K7](K7-open-seeds.md)), with those that the journal and `docs/promises.md` name |
| `scenes/newton.rs` took absolute residuals for relative | It is the same check, since the old divisor was a constant |
| `test_nonlinear.py` allowed for rounding, where it had allowed 1e-12 | The residual is found in long doubles, and must itself meet the tolerance, with no allowance. The old 1e-12 was tried, and fails: the solver's own float64 figure is off by up to 6e-11 at the floor, within its `rounding_bound` |

The check that bulk data never crosses sites excused an address's former site for ever, and now does for one second.

**Tried first.** Holding a detour's updates back only once earlier ones were overdue came a round trip too late, and left one seed of 60 over the bound.

**Cost.** On a detour, an update may be up to 25 ms older. The 60 seeds take about a minute of one core.

**Attempt to break it.** An independent review read every change to the checks and scenes. All are as strict or stricter, but for two that [have since been undone](K7-open-seeds.md). Two new seeds failed, and both times the check was wrong.
In `--crowd` 93000064 the new check of priorities did not count runs that were not yet acknowledged, which held the queued job's places. It now counts them ([N38](N38-audit-blind-to-unacknowledged-runs.md)).
In 93005847 a user repeated another's job just as that was deleted, and took the right refusal for a breach. It now accepts that one, if the job is really gone ([N37](N37-simulated-user-and-a-late-repeat.md)). Later reviews checked both changes, as those pages say.
