# N14 An edit of a diagonal unpins every closed part

Status: open

Tests: `tests/test_pins.py::test_a_closed_part_keeps_its_level_when_a_diagonal_elsewhere_is_edited`

**How it showed.** A matrix had a closed part beside an open one, and was solved from a guess of 20. A scenario started from that job, and added to some diagonals of the open part. It was certified with the closed part at 0.
A scenario that adds a well keeps it at 20. The residual is as certified: only the level, which the equations leave free, is lost.
The command also certified a closed part 90 from its guess once the matrix's columns were scaled, so that its rows no longer summed to zero. `Solver` kept that one near its guess.

**Cause.** A pin would change the solution of a part that an edit makes leak. A block cannot tell which part a distant edit reaches, so all pins are taken out (`crates/model/src/edit/mod.rs`). Only parts whose rows sum to zero are [pinned](M2-closed-parts-got-any-level.md) at all.

**Proposed fix.** Store with each pin the blocks that its part lies in, and each row's part, so that only the pins of the parts that are edited go. Look for closed parts in the scaled matrix too.

**So far.** No attempt has been made.
