# W1 While one block is paused, a Krylov job's residual stands still

Status: open

Tests: `crates/simulator/src/story/scenes/pauses.rs::krylov_blocks_gain_while_others_are_paused`

**How it showed.** The simulator's check of promise 3 failed under `krylov`, and a limit was written into guarantees.md (`9d022a1`, `575990a`). The other blocks go on sweeping, but only to improve their next direction. The promise stands.

**Cause.** A step of the method needs inner products over every block.

**Proposed fix.** Let the blocks that are well go on lowering their own residuals during a long wait, and start the recurrence again from there. [An earlier form of looking ahead](../krylov.md#what-went-wrong) went wrong in several ways.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
