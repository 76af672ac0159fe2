# N580 A time step's storage could name no zone

Status: fixed

Found by: an existing test, on `fc1a3c64`. No release had it.

Tests: `crates/model/tests/edits.rs::every_copy_of_a_row_is_edited_as_the_whole_system_would_be`

**How it showed.** `{"layer": 0, "capacity": 60}` in a step's `storage` was refused: "unknown field `layer`".

**Cause.** A zone had come to be read as a map, so that a list is refused. Flattened into a capacity, a map leaves its fields behind, and the capacity refused them.

**Fix.** A capacity reads its zone as a structure, as it did before.

**Cost.** None.
