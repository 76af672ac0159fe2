# N548 Time steps started from a mirrored aquifer

Status: fixed

Found by: an independent test.

Tests: `tests/test_what_ifs.py::test_steps_do_not_start_from_a_mirrored_aquifer`

**How it showed.** A step from the steady state of the same aquifer, stored north-up, moved a well's head from 19.5 to 28.6 m.

**Cause.** Coordinates were compared only if the model had a `time`, not if the submission had a `step`. And they were not compared if two models' rows had the same hash.

**Fix.** They are compared wherever a result is opened as a step's past, and before the rows' hashes are.

**Cost.** Such a start is refused.
