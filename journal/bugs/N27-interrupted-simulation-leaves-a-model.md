# N27 `simulate --discard` left a step's model or job behind when it was interrupted

Status: fixed

Found by: the test that kills commands and repeats them.

Tests: `tests/test_tidying.py::test_a_simulation_that_is_sent_goes_on_where_it_stopped`, `tests/test_interruptions.py::test_a_command_that_is_killed_and_repeated_does_what_it_does_in_peace`

**How it showed.** In 2 of 60 runs of the second test, more was left than after a run in peace.

**Cause.** By reading: a step's job and its model are deleted one after the other, and only the job leads to the model. And the step before the last was deleted only after the last had finished
a Zarr store, which a repeat refuses to write again.

**Fix.** The step before is deleted first, and before the last step is read, every model of the simulation that no job uses. The first test stages the deletion, and fails without the fix.

**Cost.** One more listing of the models.

**Attempt to break it.** An independent review read the new order: a step goes only once it has been heard and the next is certified, and the sweep takes no model that a job uses. It ran the three forms of `simulate --discard` on two more seeds, and found nothing.
