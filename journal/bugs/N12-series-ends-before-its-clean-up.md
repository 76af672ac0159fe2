# N12 A series could end while a discarded step's model was still to be deleted

Status: fixed

Tests: `tests/test_simulations.py::test_steps_with_other_rows_agree_with_those_that_a_client_sends_and_only_kept_ones_stay`

**How it showed.** That test failed once on a very busy machine, with one model too many left.

**Cause.** By reading: a step counts as deleted once its job has gone. The feeder then recorded the end and was dropped, with the deletion of the step's model still under way.

**Fix.** The end waits for every clean-up that is under way. The race needs luck, so the test seldom fails without the fix, and it was not staged again. A coordinator that dies between the two deletions can still leave such a model, which costs only room and may be deleted by hand.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix. The feeder looks again every 50 ms, and a clean-up that has failed is not under way, so the wait ends when the clean-up does. It found nothing beyond the leftover model that is named above.
