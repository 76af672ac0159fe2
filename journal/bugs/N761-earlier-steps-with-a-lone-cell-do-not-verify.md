# N761 Format 10's time steps with a lone cell no longer verify

Status: fixed

Found by: an independent test of N750's fix.

Tests: `tests/test_lone_cells_and_basins.py::test_a_step_is_verified_by_the_rule_for_lone_cells_that_its_record_names`

**How it showed.** A step that `6593cca4` had certified, in which a cell that is joined to nothing jumped by a millimetre, gave `verified: false` after the upgrade. That breaks promise UP7.

**Cause.** N750's fix changed the right-hand side of every step, whichever build had solved it.

**Fix.** A step's record says that it holds lone cells, and one that does not is checked by the rule that made it. The finder's script, which upgrades a cluster that `6593cca4` wrote, passes. The test only takes the mark from a record.

**Cost.** A flag in each step's record.
