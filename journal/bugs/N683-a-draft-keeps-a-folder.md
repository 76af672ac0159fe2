# N683 A folder that was taken over stayed, with one draft in it

Status: fixed

Found by: a test of the project's own, on a crowded machine.

Tests: `tests/test_whole_machines.py::test_a_draft_that_a_kill_has_left_does_not_keep_a_folder`, `tests/test_whole_machines.py::test_a_takeover_that_is_killed_at_any_moment_loses_nothing`

**How it showed.** The second test waited in vain for a slot's folder to go. It held only `lineage.part`. Nothing was lost.

**Cause.** Its worker had been killed as it wrote its lineage, and a takeover did not remove that draft.

**Fix.** It removes the drafts of the lineage and the label.

**Cost.** None.
