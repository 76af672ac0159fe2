# N615 With `--send`, one bad value ended a simulation for good

Status: fixed

Found by: an independent test.

Tests: `tests/test_mended_simulations.py::test_a_step_that_could_not_be_sent_may_be_mended`

**How it showed.** An appended time had NaN. Once that was mended, every run was refused: "its recharge has changed at step 3".

**Cause.** The step failed in the client, so the simulation was still running. Only a failed one could be mended.

**Fix.** So can one that was cancelled. A sent one is cancelled when its store comes back with only uncertified steps changed, which also ends any job of the old values.

**Cost.** None.
