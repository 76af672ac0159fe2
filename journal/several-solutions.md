# A right certificate for the wrong solution

**All that this page builds has since been deleted.** [Capping the face](capped-faces.md) left the equations one solution.

On Freyberg's model `nonlinear-tiers` certified heads that were 10 m from MODFLOW's in one pumped cell. Both vectors solve the equations. Under the
standard formulation a face's conductance is a harmonic mean of two wet thicknesses, so the inflow to a cell first rises as its head falls, and
then drops to nothing. A pumped cell therefore has three balances: wet, dry with its well failed, and an unstable one between. MODFLOW comes
down from above in accurate steps, and finds the first. We take one rough cycle for each linearisation. It can undershoot past the unstable balance, and the
cell then dries for good. For a day, grids of one block were simply kept on Newton's steps, which mended nothing on larger ones.

## A test that can fail

One model was too little to go by. `tests/test_several_solutions.py` draws thin valleys with twelve wells, finds by bisection the most that they
can pump with no cell dry, and takes the heads from a Picard iteration in SciPy. Ten valleys, each in 1, 4 and 9 blocks:

| Part of the most that can be pumped | Newton's steps | The tiers, before | **The tiers, now** |
| --- | --- | --- | --- |
| 0.7 | 30 agree | 30 agree | **30 agree** |
| 0.9 | 30 agree | 24 agree, 4 are drier, 2 stall | **30 agree** |
| 0.98 | 30 agree | 10 agree, 15 are drier, 5 stall | **30 agree** |

The median number of sweeps went from 37 to 43.

## The options

1. **Shorter steps, so that nothing undershoots.** At 0.98 the wet and the unstable balance are so close that no step is short enough, and every model would pay. Not built.
2. **Hold cells wet until the block is calm.** A held cell keeps a residual, so the block is never calm. Not built.
3. **Let the cell dry, and ask at every sweep whether it could be wet.** The kind names one head to try, where the inflow is greatest. If the cell
   would still gain water there, it has a higher root, and moves to it. This does not depend on how bad the undershoot was, and costs nothing where no cell dries.

We built the third. A well that has failed for good reason also passes that test, because its neighbours have recovered, and would start and stop for
ever, as cells do under MODFLOW's rewetting. So a row has three chances in a run. At first they could follow at once, and in 3 of 240 more runs at 0.98 all three were spent
while the heads still swung. The second now waits 4 sweeps and the third 12, and all 240 agree. It remains a rule of thumb: nothing proves that the wettest solution is found.

## What is left

When wells really ask too much, some must fail, and which of them is a matter of chance. Two blocks that overlap can then disagree about a cell, and the run stalls:
in half of the runs at 1.5 and 4 times the most, and never in one block. Each block is at rest, but the flows across their border do not cancel.

A run from a stored vector gives every block the owner's value. So a run that stands still now starts again from its best vector, twice at most, before the job steps down to Newton's steps.
Of 100 such jobs in 4 and 9 blocks, 20 needed no second start, 58 were cured by one or two, and 20 stepped down. Two were still standing at their limit of 15 s. We believe that blocks with no residual
sweep so seldom that the rounds, by which a method is judged, hardly pass. The real cure is for the owner of a doubtful cell to tell its neighbours which root it holds, and is not built.
Upstream weighting has one solution, and none of this.

The owner now does tell them: see [H1](bugs/H1-the-province-stood-still.md). And what the three chances miss is caught at the end: see [G9](bugs/G9-a-night-kept-yesterdays-dry-wells.md).
