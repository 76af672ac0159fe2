# N729 In several blocks, timing may set the level of hollows that spill into each other

Status: open

Found by: the test of N678's fix, in a run of the whole suite under a load of 100.

Tests: `tests/test_delicate_levels.py::test_of_two_hollows_that_spill_into_each_other_the_later_gives_way`

**How it shows.** Nine cells in three blocks, with initial heads of 15 and 35 m and a guess of 28 m, were once certified with the first hollow at 16.07 m, for 15. The residual is true. Other runs of it gave 15 m after 15 s or more, and one had not ended in 45 s. One block takes 2 s. Before N678's fix it gave 25.1 m.

**Cause.** Not traced. It was found too late for an attempt.

**The test.** Its cases in three blocks are marked, and not strictly, since most runs pass. Their assertion is the same.

**Traced since,** in a run that ended rightly. The later hollow's anchor pushed water into the first, which then seemed held, and stepped up from 15 to 24.7 m. It has only the shrinking strides to come back with, so a few such steps may leave it short. No fix has been built.
