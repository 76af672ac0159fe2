# N370 A model of format 6 could not be loaded again

Status: fixed

Found by: upgrading a cluster as a user would, before the change was released.

Tests: `tests/test_upgrading_flows.py::test_its_nights_are_repeated_under_their_keys_and_its_twin_has_flows`

**How it showed.** `load` and `simulate` refused the very same store as "other data", and a night's key was said to ask for something else.

**Cause.** A forcing had begun to list its wells, so the same store gave other bytes, and both are recognised by their bytes.

**Fix.** A model records whether its forcings have that list. One that lacks it gets a twin when it is loaded again, and its own nights and steps are stored as before.
