# W1 While one block is paused, a Krylov job's residual stands still

Status: not a bug. It is [a limit of the method](../../docs/guarantees.md#limits), whose inner products need every block. A takeover bounds the wait.

Found by: the simulator's check of promise 3. It was listed as a bug by the independent review of weakened promises at `9350df9`.

Tests: `crates/simulator/src/story/scenes/pauses.rs::krylov_blocks_gain_while_others_are_paused`, `crates/simulator/src/story/scenes/pauses.rs::a_krylov_job_goes_on_and_ends_while_a_worker_stays_paused`

**How it showed.** The simulator's check of promise 3 failed under `krylov`, and a limit was written into guarantees.md (`9d022a1`, `575990a`). The other blocks go on sweeping, but only to improve their next direction. The promise stands.

**Cause.** A step of the method needs inner products over every block.

**Proposed fix.** Let the blocks that are well go on lowering their own residuals during a long wait, and start the recurrence again from there. [An earlier form of looking ahead](../krylov.md#what-went-wrong) went wrong in several ways.

**What holds.** On an indefinite system, each of six workers was paused for good in turn, the leads and the coordinator among them. No other host of a block rested for more than 0.2 s, and each job was certified by `krylov` with the worker still paused.
That needed no change. It is all that promise 3 says.

**What is left.** Until the paused worker's blocks are taken over, the residual of the others stands still. The first test shows that, and is expected to fail. It has not been mended, and no mend was built, for these reasons:

- The others already run plain relaxation's sweeps, on the equation for their correction. Adding that to their values would lower their residuals only where relaxation converges, and there `krylov` is not needed.
- Where it is needed, a change to the values outside a step can raise the residual and voids the directions that are kept. [Starting again without them stalls.](../krylov.md#why-a-million-unknowns-did-not-certify)
- Showing the residual that the correction would give passes the test, but changes only an estimate.

An independent review read this page against its two scenes. The passing one shows what is claimed under "What holds", and the expected failure is unchanged.
