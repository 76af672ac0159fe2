# N25 The exact check called a tolerance tame that allows no residual

Status: fixed

Found by: the simulator's check in exact arithmetic.

Tests: `crates/simulator/tests/exact/main.rs::an_aquifer_of_one_cell_is_told_to_name_an_absolute_tolerance`

**How it showed.** Seed 7400398 of the exact check's nonlinear jobs failed with "a tame job was not certified". The job had a residual of 4e-17, and was told that an absolute tolerance of 7e-16 could be certified.

**Cause.** The check was wrong. Its aquifer has one cell, whose net outer flow is its residual. A named `rtol` is [relative to that](../../docs/accuracy.md#in-a-groundwater-model), so no vector meets it with room for rounding, and the refusal is the documented one.

**Fix.** For one cell with no other tolerance on its residual, the check now accepts a refusal, and only one that names an absolute tolerance. The solver is unchanged.

**Cost.** None.

**Attempt to break it.** An independent review read the change, and ran nothing but its test. The refusal is the documented one, and the check accepts it only for one cell, with only an `rtol`, and with that advice. For every other job it is as strict.
