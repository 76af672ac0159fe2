# N959 Two billion cells of real ground are not certified

Status: open

Found by: [runs at full size](../where-the-time-goes.md#6-is-real-ground-certified-without-the-churn).

Tests: `tests/test_real_ground.py::test_a_place_that_held_up_a_billion_cells_is_certified_in_two_blocks`

That holds two places that were mended. No test can be expected to fail for the rest, which shows only on a fleet.

**How it shows.** `bench/fleet --model europe --cells 2e9 --period 2 --seed 270110` runs to its time limit. All but a few of 3,888 blocks are done in 80 s, and the few differ from build to build.

| Build | Place | What it does |
| --- | --- | --- |
| `9f9b5bb4` | Row 20060, on the border at column 31456 | A cycle of three sweeps, at a residual of 0.2 |
| `e47a3971` | Rows 25664 to 26528, columns 41776 to 42416, and the block east of it | Its own residual stays at 13, and each sweep takes over a second |
| `e47a3971` | Rows 40864 to 41728, on both sides of column 40384 | The discord wanders between 0.01 and 10 after 400 sweeps |

The norm of all also leapt to 2e13 for a moment, at about 48 s, as blocks were moved.

**Cause.** There were several. [Each that was traced](../slow-places-at-full-size.md) has been mended, with [N1010](N1010-a-leap-swings-a-pond-for-ever.md) and [N1012](N1012-a-middle-blocks-cycles-diverge.md) among them.
