# N401 One bad appended time ended a simulation and its export for good

Status: fixed

Found by: an independent review of growing simulations.

Tests: `tests/test_growing.py::test_a_bad_time_can_be_mended_and_costs_no_discarded_step`

**How it showed.** Three times were appended, and the last had an infinite recharge. The simulation stopped there, rightly. With `--keep-every` and `--discard`, its store of heads no longer opened, and nothing could finish it.

**Cause.** Two. The mended time was refused as a changed past, though it had never been solved. And a mended or longer store gives the export another token, to which the unfinished export was a rival.
The second also held for a command that was killed, and run again after the next append.

**Fix.** A simulation that has failed may differ from its first uncertified step on. Its record has a digest for each of the last 32 steps, so that this can be told.
An export inherits the states of an unfinished one of the same simulation, whose claim it ends.

**What is left.** A bad time further back in a long simulation may share its digest with a certified one, and is then still refused. Between the stop and the next run, a store whose last state is being replaced does not open.
