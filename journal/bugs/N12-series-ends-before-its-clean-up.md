# N12 A series could end while a discarded step's model was still to be deleted

Status: fixed

Found by: a test of the project's own, on a very busy machine. Who ran it is not recorded.

Tests: `tests/test_simulations.py::test_steps_with_other_rows_agree_with_those_that_a_client_sends_and_only_kept_ones_stay`,
`tests/test_tidying.py::test_a_batch_deletes_the_models_that_were_made_for_it_and_no_others`

**How it showed.** That test failed once on a very busy machine, with one model too many left.

**Cause.** By reading: a step counts as deleted once its job has gone. The feeder then recorded the end and was dropped, with the deletion of the step's model still under way.

**Fix.** The end waits for every clean-up that is under way. And before a simulation is recorded as finished, the feeder deletes every model of that series which no job uses, since an earlier coordinator may have died between its two deletions.
The first test needs luck to fail. The second leaves such a model by deleting its job by hand, and fails without the last clean-up. No coordinator is killed in it.

**Cost.** One read of the models at the end of a simulation. The model of a step whose job somebody has deleted goes then too.

**Attempt to break it.** An independent review only read the first fix. The feeder looks again every 50 ms, and a clean-up that has failed is not under way, so the wait ends when the clean-up does. It found nothing beyond the model that a coordinator's death left.
Another tried the clean-up for that: it killed the coordinator nine times in three simulations of 24 steps of different lengths. Each ended with 0, and left only the base model and the last step's. The kills were not aimed between the two deletions.
