# N14 An edit of a diagonal unpinned every closed part

Status: fixed

Found by: an independent review of the fix of [M2](M2-closed-parts-got-any-level.md).

Tests: `tests/test_pins.py::test_a_closed_part_keeps_its_level_unless_its_own_diagonal_is_edited`, `tests/test_pins.py::test_a_closed_part_whose_columns_are_scaled_ends_near_its_guess`

**How it showed.** A matrix had a closed part beside an open one, and was solved from a guess of 20. A scenario started from that job, and added to some diagonals of the open part. It was certified with the closed part at 0.
A scenario that adds a well keeps it at 20. The residual is as certified: only the level, which the equations leave free, is lost.
The command also certified a closed part 90 from its guess once the matrix's columns were scaled, so that its rows no longer summed to zero. `Solver` kept that one near its guess.

**Cause.** A pin would change the solution of a part that an edit makes leak. A block could not tell which part a distant edit reached, so all pins were taken out. Only parts whose rows sum to zero were [pinned](M2-closed-parts-got-any-level.md) at all.

**Fix.** Each pin is stored with its part's unknowns, as runs (`crates/model/src/remedy/part.rs`), and goes only if an edit opens that part. A part whose *columns* sum to zero is pinned too, which scaling them does not change.
`scale_couplings` opens such a one. The tests fail without the fix.

**Limits.** Beyond 65,536 runs the narrowest gaps are filled, and an edit in one of those took the pin out too, until [N94](N94-an-edit-beside-an-island-unpinned-it.md). A part that is scaled on both sides has no sum that shows it to be closed, and has no pin.
Twelve such parts, of 36 and 1,600 unknowns, all ended at their guess's level.

**Cost.** A load sums the columns, in one more pass and 16 bytes a row. A block with a pin stores three more arrays. Pins that were stored earlier lack them, and until N94 all went at an edit of any diagonal.

**Attempt to break it.** An independent review shuffled the unknowns of eight such matrices, four with scaled columns, so that each part lay in many runs. From a guess, in five blocks, every closed part ended within 0.02 of its level.
An edit of any one of its diagonals gave it the right level, and edits elsewhere, or that cancelled, were certified. It found nothing.
