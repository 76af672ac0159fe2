# H1 `nonlinear-tiers` stood still on the province

Status: fixed

Found by: the independent review of hangs and crashes at `9350df9`.

Tests: `tests/test_several_solutions.py::test_blocks_agree_on_which_cells_are_dry_at_the_foot_of_the_provinces_cliffs`, `tests/test_several_solutions.py::test_blocks_agree_on_which_wells_fail_when_some_must`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** At full size, and in a window of 128 by 320 cells, runs stood still until they were started again.

**Cause.** A cell that balances both wet and dry lay in the overlap of two blocks, which found different roots. Nothing compared the copy with the owner's.

**Fix.** `tiers/block/disputes.rs`. An owner tells its neighbours which of the cells that they copy are dry, exactly, and only when that changes. If one cell differs for four sweeps in a row, the block
asks for the owners' heads, takes them on its whole overlap, and takes its slopes afresh. Nobody waits for an answer. The tests fail on 9350df9, by timing, so each makes six runs.
In the review's reproduction 0 of 54 runs now stand still, and it counts a restart as one. The province has not been run again at full size.
The restart from the best vector stays, since nothing proves that the method converges.

**An attempt that failed.** A block with a difference was at first made urgent, so that one at rest would soon count its four sweeps. Two such blocks then starved the tier above, and 39 of 54 runs failed.

**Cost.** Three more channels between blocks, which are silent while no cell is dry. One look at every cell when a run starts. A block at rest on a busy worker may take four seconds to notice a dispute.
How soon a standstill of any other cause is judged has not changed.

**Attempt to break it.** An independent review read the exchange, and ran three new valleys at 0.97 and 2.5 of the most, in 5, 7 and 16 blocks. With one layer none of 18 runs stood still. With a dry layer above, 6 of 18 did not settle,
for 10 on 9350df9. At 2.5 that happens in one block too. It is [N13](N13-wells-under-a-dry-layer-do-not-settle.md). Windows of the province and wetlands took 30 to 48 sweeps with no guess, for 32 to 57 before.
The reproduction again had 0 of 54, and 500 new seeds of the simulator's `--switches` were clean. No existing test was changed.
