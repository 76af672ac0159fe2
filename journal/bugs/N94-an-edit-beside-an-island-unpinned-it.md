# N94 An edit beside an island unpinned it

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_edits.py::test_an_island_keeps_its_level_unless_a_river_or_storage_is_in_its_own_cells`, `tests/test_pins.py::test_a_closed_part_that_is_scattered_among_other_rows_keeps_its_level_when_those_are_edited`

**How it showed.** A new river in the top layer passed over an island of the third, which stood at 20 m. That was certified at 1.6 m, and with balanced wells at −14,973 m.

**Cause.** A pin went if an edit met the runs of unknowns that are stored with it. For an island those are its bounding box through all layers, and for a scattered part of a matrix they have [their gaps filled](N14-an-edit-unpins-closed-parts.md).

**Fix.** The runs now give only a first guess, which never keeps a pin wrongly. As it edits a block, a worker also reports the connected pieces at its borders and under its pins, and which of them the edits open (`crates/model/src/edit/reach.rs`).
The client joins those. If a pin went though its part stays closed, the blocks are made again with it. No edit is refused, nothing stored changes its form, and no model needs loading again.

**Cost.** Editing the coefficients of a model with pins or scales takes one more pass over its rows, and its blocks are made twice where the first guess was wrong. A report has one entry for each run of a border that lies in one piece:
a few for most blocks, and at worst one for each cell of the border, where an island lies under the mainland. A making and its answer have one more field each.

**Attempt to break it.** An independent tester tried 278 certified random steps and scenarios, in 1 to 36 blocks and 75 of them while workers were killed 49 times. All 596 parts that stayed closed kept their level, and all 481 that were opened matched a direct solution. After an upgrade, 2 repeats by key gave their old jobs, and 4 submissions and series without a key were solved anew.
