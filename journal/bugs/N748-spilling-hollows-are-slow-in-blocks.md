# N748 Hollows that spill into each other are slow in several blocks

Status: fixed

Found by: the runs for [N729](N729-timing-sets-a-spilling-level.md).

Tests: `tests/test_delicate_levels.py::test_of_two_hollows_that_spill_into_each_other_the_higher_floods_the_other`

**How it shows.** Nine cells take 2 s in one block. In three or four, under load, 1 to 6 runs of 100 had not ended in 30 s.

**Cause.** When the first hollow is lowered under the ridge, the later has no anchor yet. It drains ever more slowly, and a calming repeats the last survey, which saw one body.

**Tried.** N729's fix keeps the later anchor during the bisection, which does not help before it.

**Fix.** [An exact solve of the loose water](../exact-levels.md) places both hollows at once, and anchors each. There is no bisection. About 1% of random cascades are still refused, as that page says.
