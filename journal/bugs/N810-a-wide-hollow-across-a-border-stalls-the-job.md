# N810 A wide hollow across a border stalls the job

Status: open

Found by: an independent test on real ground.

Tests: `tests/test_overdrawn_hollows.py::test_so_does_one_whose_hollow_no_block_holds_whole`

**How it shows.** A hollow 64 columns wide lies where four blocks meet, and its well asks a thousandth more than reaches it. The residual stays near 1e-3, and the job steps down and is not certified. In one block it takes under 30 rounds.

**Cause.** It is [T1001](T1001-a-barely-overdrawn-hollow-stalls-the-job.md) where no leap can help, since the ring holds the water. Only the top can move it, and its matrix is far too stiff for that.

**Tried.** [Five cures](../real-ground-solves.md#bodies-of-water-on-borders), of which one is in the product and mends basins that are overdrawn by more. Holding the well at its bottom in the blocks' own equations, until it gets less than it asks, is untried.
[A dozen more](../water-on-borders.md) failed on real ground, where such bodies of water are nearly all of a night's tail. In small blocks, one window of 94 never ends.
