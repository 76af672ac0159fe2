# N733 A series replaced a step that was discarded since it began

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_rival_simulations.py::test_a_series_spares_a_step_that_was_discarded_since_it_began`

**How it showed.** While a `series --out heads` ran, a `simulate --discard` wrote `28.npy` there. The series replaced it with its member `28`, and ended with 0.

**Cause.** It asked only when it began.

**Fix.** Both commands name their files through one function, which asks each time. It reads only the receipts that are new.

**Cost.** A hash of each file that is written, and of each that is replaced in a folder with discarded steps.
