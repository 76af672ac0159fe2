# N410 Python could not take up an export that it had begun before the upgrade

Status: fixed

Found by: an independent review of the changed tests, before the change was released.

Tests: `tests/test_exports.py::test_kept_steps_share_a_store_which_opens_only_once_the_last_is_in_it`

**How it showed.** `layered.simulate(..., out=store)` stopped halfway under `cf76650f`. After the upgrade the same call said that the store "exists, and nothing is ever written over". With `atol=0.0` it finished.
The test had failed for this reason, and had been changed to agree.

**Cause.** Python had stopped sending its default `atol` of 0, and an export's token is a hash of the plan as written. [N396](N396-python-began-its-old-simulations-anew.md) mended only how simulations are compared.

**Fix.** `layered.simulate` sends it again, and the test is as it was. Leaving a 0 out of the token would not have matched the tokens that are stored.
