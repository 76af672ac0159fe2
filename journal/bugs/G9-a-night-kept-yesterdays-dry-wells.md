# G9 A night that started from dry wells was certified dry

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_several_solutions.py::test_wells_that_can_be_fed_do_not_fail_from_a_guess_that_is_dry_or_low`, `tests/test_several_solutions.py::test_nor_does_a_guess_decide_where_a_cell_could_be_wet_only_with_those_above_or_beneath`, `tests/test_several_solutions.py::test_a_guess_that_leads_to_the_wet_solution_is_not_set_aside`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** From a night on which wells had run dry, a night that could feed them all was certified with them dry, 28 m too low. With no guess, some runs in 12 blocks were drier too.

**Cause.** Only `nonlinear-tiers` tried a dry cell wet again, only one that had dried in that run, and only three times.

**Fix.** Lifting the dry cells of a guess would miss a guess that is merely low. So the rule is on the answer, for every method (`crates/strategy/src/descent.rs`). Each tally asks whether some row has a higher root.
If so, the vector is certified only if it came from the kind's own start, by a method other than `nonlinear-tiers`. Otherwise the job starts again in that way, once, and says so in an event.
If Newton's steps then do not settle, it goes back to `nonlinear-tiers`. Those also try the cells that are dry in a guess. Before the rule covered them with no guess, 1 of 160 runs at 0.99 of the most was still drier.
Of 520 runs with no guess at 0.98 and 0.99, 21 were drier on 9350df9. Now none is, and 15 start again.
The first test fails on 9350df9, and the review's reproduction is gone. The review also proposed a count of dry cells with every job, which would only warn, and is not built.

**Limits.** Nothing proves that a descent finds the wettest solution:
see [N3](N3-methods-differ-at-the-foot-of-a-cliff.md).

**Cost.** A night on which wells really fail is as a rule solved twice, and ends by `grid-tiers`, even under `--method nonlinear-tiers`. That breaks promise K6, and is [N69](N69-a-named-method-gives-way.md). A window of the province with no guess was not. From last night's heads it is, by `nonlinear-tiers`: 73 sweeps, for 26 before and 45 with no guess.
So where water stands beside a dry cell, a guess now costs time, and does not carry on a job that ran out of it. A tally has one more field on the wire, and tries each dry cell once.

**Attempt to break it.** An independent review broke it with a second layer. The trial holds the cells above and beneath still, so it found no higher root, and both methods certified
the dry night: 23 to 28 m low under a dry layer, and 200 m low where the wells were in thin confined rock. Now a failed well beside higher water counts as a higher root. And any dry cell beside higher water
sets a *guess* aside (`HigherRoot::Possible`), so the job goes on as one that had none. The two tests of that fail without it.
It also found a perched model that 9350df9 solved and the fix did not: the job had stepped down to `gauss-seidel`, and started again by that. It now starts again with Newton's steps, and with its chances renewed.
The existing tests gained only a field.
A third review gave two other valleys under a dry layer, in four blocks, guesses that were far too low or noisy. With no method named, and by `grid-tiers`, all eight runs ended within 1e-9 m of the wet solution. On the one valley that was tried on 9350df9, both guesses were certified 27.7 m out.
With `--method nonlinear-tiers` all four ended as not certified, as did the one that was tried on 9350df9: see [N13](N13-wells-under-a-dry-layer-do-not-settle.md). The start after a step down it only read.

**A test that was replaced.** `test_wells_that_can_just_be_fed_do_not_fail` demanded that the job end by `nonlinear-tiers`, and failed once in CI. On a loaded machine 2 of 696 such jobs in several blocks
started again from above, as they must, and ended by `grid-tiers` with the wet heads. The test now allows that one way of leaving the method, and only in several blocks. It still demands the wet heads, and no step down.
