# N101 A time step certified a sound well as dry

Status: fixed

Found by: an independent tester of the core.

Tests: `tests/test_pasts.py::test_a_well_that_rising_water_can_feed_does_not_fail`, `tests/test_pasts.py::test_nor_does_a_well_under_a_dry_layer_fail_if_rising_water_can_feed_it`, `tests/test_pasts.py::test_nor_does_one_beside_a_well_that_must`, `tests/test_pasts.py::test_a_well_that_must_fail_costs_no_step_a_second_try`, `tests/test_pasts.py::test_wells_that_fail_under_dry_layers_do_not_end_the_simulation`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** Under the standard formulation, beside a lake that stood above the water table, a well that can be fed at 13.71 m was certified dry. That came in a simulation's first step by default, and in any step by `grid-tiers`.

**Cause.** Newton's steps start from the past, dry the well's cell before the water arrives, and never tried it wet again. And a first step was an ordinary job, which set the tiers' wet answer aside
to start "from above" ([G9](G9-a-night-kept-yesterdays-dry-wells.md)), which in a time step is from its past.

**Fix.** A row with a store no longer calls for that start. It says that it has *fallen*, if it is dry beside higher water and has a well or could rise alone. When Newton's steps have settled, such rows are lifted to their highest neighbours,
and the steps go on from there (`crates/strategy/src/lifting.rs`). A cell that was dry before the step calls for that only if water beside it has risen.
`nonlinear-tiers` try dry cells themselves, but their trial is blind to a well under a dry layer. For such a well alone they hand their vector to Newton's steps, and take it back if those do not settle.

The Python tests fail on `a8b15ac7`. Both builds solved 67 random drying models of one to three layers, by default and by `grid-tiers`, in 300 steps and one block.
Now 9 and 19 of the models keep more wells wet, and none fewer. In two blocks, 1,200 sound wells among as many that fail all stayed wet.

**Attempts that were not kept.** One lift of all rows left 9 of 53 models drier by `grid-tiers` than by default, and two drier than before: a well that must fail takes a sound neighbour with it. So there are up to eight lifts, and each leaves out the wells that are hardest to feed.
The store's own term cannot say whether a cell was dry before the step, since it holds the heads of time 0.

**Cost.** One lift made a step two to three times as long. By Newton's steps, that is each step in which a well fails, or water rises beside a failed one. Blocks do not have the past of a step that is sent, so each of those lifts while a well has failed beside water.
The same goes for the tiers with a well under a dry layer, even if they were named ([N69](N69-a-named-method-gives-way.md)). The twelve months of the province, at side 300 on two seeds, kept to `nonlinear-tiers` with no event. It was not run at full size.
Lifts give Newton's steps more occasions not to settle. With `grid-tiers` named, 6 of the 67 were not certified before, and 9 now: two met a limit of 8 s on crowded cores, and one gave up. Those three were certified in 3 of 3 further runs. By default all 67 are.
Of the tester's 453 models (below), 54 took over ten times as long by default, and one 51 times, on shared cores. A new coordinator begins the lifts again: five restarts made a step of 6 s take 26 s.
A run's order and a tally say more on the wire. A job's record has one more field, and one more vector is stored while a lift is on trial.

**Limits.** See [N114](N114-a-time-step-may-leave-a-sound-well-dry.md).

**Attempt to break it.** An independent tester ran 453 random drying models of one to three layers, each in two ways, on the programs from before the fix and after. 159 of the 906 runs kept more wells wet. Two regressions were found, and repeated on a cluster.
- With `grid-tiers` named, 2 of 112 simulations that were certified before now give up, since the steps after a lift do not settle. That came in 10 of 10 further runs, though each job had twice reached its tolerance.
- In three models a well that was wet before is now certified dry, and no other is gained. In one, by `grid-tiers`, that came in 5 of 5 runs against 0 of 5. In another, by default, it came in 138 of 138 against 5 of 17, and once two more wells dried, which did not repeat.

The rest held. The wet cells of 1,579 certified steps balanced by the tester's own sums. No error bound of 28 was exceeded by a finer solve, though only one came after a lift.
In 46 runs, some of them sent, workers were killed or paused after a lift had begun, and each ended at the right head. 13 results of the older programs were verified, and a simulation that was upgraded on its way went on to its end. The new Python tests passed 5 of 5 times on one core, twice beside three busy loops.

**The two regressions, mended.** A lift threw the settled vector away. Now the job's record keeps it, and a tally counts the failed wells among the fallen rows. If the steps after a lift fail, or settle with more failed wells,
the job goes back to that vector, and lifts its next grade or finishes from it. The tester's two models that gave up are certified in 10 of 10 runs, and the two that lost a well keep it in 6 of 6. The Python test fails on `66718220`.
Of 74 random models, each run in two ways, none was drier than before N101's fix or lost its certificate, and 20 runs were wetter.
The mend does not lower the costs above, and no independent tester has tried it. Wells are only counted, so a lift may still trade one for another, which is N114's second sort.
