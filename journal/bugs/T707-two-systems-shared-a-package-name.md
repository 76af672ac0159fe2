# T707 Two rivers shared a name in a budget file

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_flows.py::test_a_numbered_system_does_not_take_anothers_name_in_a_budget_file`

**How it showed.** Two of three rivers were both `RIV-2`.

**Cause.** A system whose name is not unique in 16 letters is numbered, and the number could be another's own name.

**Fix.** It takes a later number that no other can have.

**Cost.** None.
