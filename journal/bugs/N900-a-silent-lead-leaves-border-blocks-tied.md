# N900 After a lead's silence, a few blocks hold a water table's night for ten seconds

Status: fixed

Found by: the forecast.

Tests: `crates/iteration/tests/hard_ground.rs::quick_sweeps_behind_a_slow_link_are_not_taken_for_moves_that_lead_nowhere`

That holds the rule which was broken, but it was never seen to fail for this bug. Only `bench/nights --faults silence:lead:3.5` showed it, which takes 5 GB. On 12 machines the silence itself makes a night 2.7 times as long, which would hide it.

**How it showed.** It cost time only. In the forecast a night of 7.4 s took 24 s on `f0ce2ffa`, and 18.5 to 23.6 s with [standbys](../standbys.md). Before the blocks had local solves it took 10.
While no rings crossed between sites, a few blocks on their borders swept 40 times a second and gained nothing. Afterwards the same three to five blocks held nearly all of the estimate, for hundreds of sweeps, each with a discord of 0.5 beside a residual of 1e-5.

**Cause.** By reading, a block blamed those sweeps on its own ground, and its ties then held its coarse points. That was not tested.

**Fix.** None of its own: those ties were deleted for [another reason](../where-the-time-goes.md#2-what-do-those-changes-gain-and-does-real-ground-run-at-all). The same command now gives 9.3 s for a calm 7.2, in one run, and a warm night on 27 machines 7.9 for 5.8.
