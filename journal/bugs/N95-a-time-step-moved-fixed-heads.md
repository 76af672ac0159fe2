# N95 A time step moved fixed heads

Status: fixed

Found by: an independent tester of the core.

Tests: `tests/test_edits.py::test_a_time_step_from_other_fixed_heads_has_those_of_its_own_model`, `tests/test_edits.py::test_a_time_step_of_an_aquifer_from_tables_tells_a_fixed_head_from_a_cell_with_no_free_neighbour`, `tests/test_edits.py::test_a_group_of_its_cells_that_is_at_rest_does_not_jump_to_its_initial_head`, `tests/test_edits.py::test_nor_is_a_free_cell_taken_for_one_at_rest_by_the_last_bit_of_its_entry`

**How it showed.** A model was loaded again with its lake raised from 20 m to 25 m, and stepped from a job on the old one. The lake's cells were certified at 20.2, 20.4 and 20.6 m, while their neighbours saw 25.

**Cause.** A step that is given as edits gave storage to every row, and so made a fixed head's `d x = d H` into `(d + S/Δt) x = d H + (S/Δt) x₀`.

**Fix.** `x₀` is `H` there (`Editor::past`). The rows stay as they were, so blocks agree on them whatever each knows of its cells.
A layered model knows its fixed heads. In an `aquifer.npz`, or once coefficients have been edited, they are the rows of one entry that is a power of two.
A free cell with no free neighbour may have such a row by chance, so a linear `aquifer.npz` now stores that entry one bit larger.

**Limits.** That free cell is taken for a fixed head in an `aquifer.npz` that an earlier version stored, and in steps that name a layered model's edited copy as their model.
It then has its steady head at once, which matters only if the step follows a job with other boundaries or wells for that cell.

**Cost.** Each step of an aquifer reads its blocks' rows once more. An `aquifer.npz` with such a free cell has another hash. A step of an earlier version that is repeated with its key may be refused as other data: use a new key.

**Attempt to break it.** An independent tester tried 274 certified random steps and scenarios on layered models and tables, about half of them from other fixed heads, and none was wrong. But an `aquifer.npz` stores an island at rest as fixed heads, so a step with storage now takes it from 24 m to its initial 20 m at once, in 3 runs of 3, where the earlier version gave 23.999. The first test failed in 1 round of 21, on a starved core, because its start was refused as of another model or cut.
So a load now marks a cell that is fixed only for being at rest, by one bit of its entry, and a step leaves it where it was. The last test fails without that. Such an `aquifer.npz` has a new hash, and one that was stored before must be loaded again for this.
The two tests that load two models now run on one site, where the cut cannot differ. Their assertions are the same.
Another independent tester found both as strict on one site, where they still fail on the earlier version; they and the new tests passed 13 rounds of 13, nine on a starved core. But a group at rest is right only if it starts level and has storage in every cell: otherwise it was certified up to 4 m out, in 4 runs of 4. And a free cell with no free neighbour whose entry has the mark by chance (conductances of 0.7, 0.2 and 0.1) now never moves: it was certified at 20 m in 4 runs of 4, where the earlier version gave the right 29.9.
So such a step is now refused, with the cause and the cure, if it finds a marked cell over a centimetre from where it is held: that group's faces are not stored, so no step can be right. A load moves a free cell's entry off the mark. The tests of starts across models run on one site too.
A third independent tester ran 62 random series of three steps, with groups at rest and from a job on the same model, and none was refused or wrong; the new tests passed 12 rounds of 12, four on a starved core.
Two sound steps are refused, in 2 runs of 2 each: one whose free cell has the mark by chance in an `aquifer.npz` that an earlier version stored, where the message is mistaken and the cure is to load it again; and one with a cell that has no faces, after a load with other initial heads.
