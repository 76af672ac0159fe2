# N724 A simulation with other later days replaces discarded steps

Status: open

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_other_later_days_do_not_replace_discarded_steps`

**How it showed.** A simulation with the same name, first days and options as one whose model was deleted grows by other later days. It replaces the other's discarded steps in their folder, and ends with 0.

**Cause.** A receipt names its simulation by the data as first loaded.

**Tried.** Only read. Naming it by all its data would refuse a store that has merely grown. Each receipt needs a hash of the data up to its own step.
