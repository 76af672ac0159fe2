# B1 A series that tidied up deleted the kept results of another

Status: fixed

Found by: the independent review of machines of several slots and races between users at `9350df9`.

Tests: `tests/test_tidying.py::test_steps_that_are_discarded_leave_those_of_a_series_that_began_alike`, `tests/test_tidying.py::test_a_simulation_that_keeps_less_leaves_the_steps_of_one_that_kept_all`

**How it showed.** `series what-if.json --discard` deleted the first four results of a kept baseline that began with the same steps. `simulate --send --keep-last` deleted
five of six.

**Cause.** A step's key followed from its edits and the job before it, so two series that began alike were given the same jobs, and one deleted them as its own.

**Fix.** A series that the client runs, and that deletes anything, has keys of its own: the hash of the whole series and of what it keeps, an attempt, and the step's
place (`client/trail.rs`). Series that keep everything still share jobs, so one that is made longer goes on from where it was. The tests fail on `9350df9`. The review's
reproduction now loses 0 of 6 in both cases.

A batch or a simulation that the cluster runs is still one series with or without `--discard`, since that is how one that was left with `--detach` is collected and
cleared away.

**Cost.** A series that discards no longer uses the steps that another has solved.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. It killed discarding series and simulations some 150 times at random moments, the series beside a kept one of the same
steps, and ran two alike at once. The kept jobs stayed, and each run left only what it should. It confirmed that the very same batch with `--discard` deletes the results of a run without.
That is the same series by the documents, and `tests/test_series.py` has always demanded it, so it stays. docs/series.md now says so.
