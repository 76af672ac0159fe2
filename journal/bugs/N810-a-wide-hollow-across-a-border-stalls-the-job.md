# N810 A wide hollow across a border stalls the job

Status: fixed

Found by: an independent test on real ground.

Tests: `tests/test_overdrawn_hollows.py::test_so_does_one_whose_hollow_no_block_holds_whole`, `crates/iteration/tests/hard_ground.rs::a_hollow_that_no_block_holds_whole_is_emptied_by_one_of_them`

**How it showed.** A hollow 64 columns wide lay where four blocks meet, and its well asked a thousandth more than reaches it. The residual stayed near 1e-3, and the job stepped down and was not certified. In one block it took under 30 rounds.

**Cause.** It is [T1001](T1001-a-barely-overdrawn-hollow-stalls-the-job.md) where no leap can help, since the ring holds the water. Only the top can move it, and its matrix is far too stiff for that.

**Fix.** One block [solves the whole hollow](../joint-solves.md) for all four, in 24 rounds. A leap that is stuck may go on twice as long the next time: this one needs 27 steps.

**Tried.** [Five cures](../real-ground-solves.md#bodies-of-water-on-borders), and then [a dozen more](../water-on-borders.md).
