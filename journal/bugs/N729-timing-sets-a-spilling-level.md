# N729 A later hollow's anchor pushed the first away from its level

Status: fixed

Found by: the test of N678's fix, in a run of the whole suite under a load of 100.

Tests: `tests/test_delicate_levels.py::test_a_hollow_that_asks_for_more_than_the_outer_rim_floods_the_other_up_to_that`

**How it showed.** Nine cells in three blocks, with initial heads of 15 and 35 m, were once certified with the first hollow at 16.07 m. With a lower rim it needs no timing: in one block, 6 of 18 models were 2 to 10 m off.

**Cause.** The later anchor was tried above the outer rim. Both hollows then seemed held, so the first, whose anchor took water, stepped up. It had only the shrinking strides to come back with.
And a later anchor that flooded the first was dropped, so its water ended anywhere.

**Fix.** In held water, the mark of an anchor that gives goes with the flow, and an earlier anchor that it reaches does not step back. A later anchor that floods the first steps back, and is not dropped.

That left 1 of 160 runs in several blocks wrong, by a step that was not traced. So a bisection now ends with a probe: each body is sent 1 cm further, and if one that is astray is not refused, the bisection begins again, twice at most. All 18 models are right.

**Wrong guess.** To keep every later anchor that gives water. A cell that lags behind the first anchor seems to give some too, and a level under a perched cell was lost.

**Cost.** Up to ten more runs for a job that bisects, of about 25. If a centimetre spills less than the noise, it bisects three times. Several blocks are [still slow](N748-spilling-hollows-are-slow-in-blocks.md).
