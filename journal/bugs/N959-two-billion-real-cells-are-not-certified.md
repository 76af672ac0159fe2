# N959 Two billion cells of real ground are not certified

Status: fixed

Found by: [runs at full size](../where-the-time-goes.md#6-is-real-ground-certified-without-the-churn).

Tests: `tests/test_real_ground.py::test_a_place_that_held_up_a_billion_cells_is_certified_in_two_blocks`

That holds two earlier places. The pages named below have tests of their own, and the whole shows only on a fleet.

**How it showed.** `bench/fleet --model europe --cells 2e9 --period 2 --seed 270110` ran to its time limit. All but a few of 3,888 blocks were done in 80 s, and the few differed from build to build.

| Build | Place | What it does |
| --- | --- | --- |
| `9f9b5bb4` | Row 20060, on the border at column 31456 | A cycle of three sweeps, at a residual of 0.2 |
| `e47a3971` | Rows 25664 to 26528, columns 41776 to 42416, and the block east of it | Its own residual stays at 13, and each sweep takes over a second |
| `e47a3971` | Rows 40864 to 41728, on both sides of column 40384 | The discord wanders between 0.01 and 10 after 400 sweeps |

The norm of all also leapt to 2e13 for a moment, at about 48 s, as blocks were moved.

**Cause and fix.** There were [several](../slow-places-at-full-size.md), with [N1010](N1010-a-leap-swings-a-pond-for-ever.md), [N1012](N1012-a-middle-blocks-cycles-diverge.md) and [N1014](N1014-a-resting-block-overlooks-an-owners-heads.md) among them.
On `e088f9e4` the cold night was certified in 113 s, and the next in 130. Those are single runs of one seed, and nothing proves that no other place can stall.
[N1015](N1015-a-border-flares-up-once-its-body-is-let-go.md) is still open, and may lengthen such a night.

**Tails remain.** In both nights all but about 50 blocks were done at 80 s. These went on gaining, and ended last:

| Night | Blocks | What they did |
| --- | --- | --- |
| Cold | 3676 and 3689, at row 34384, columns 35120 to 35792 | The discord was still 1e4 at 90 s. Most sweeps of 3676 were then a second or more apart |
| Next | 2089 and its neighbours 2108 and 2124, round row 19728, column 42528 | 2089 made only 24 sweeps, once 17 s apart. Its discord leapt to 2e4 after two searches for bodies, and 2124 made 223 sweeps meanwhile |
