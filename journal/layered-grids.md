# Multigrid for layered grids

The stencils of this page have since given way to [a graph of columns](columns.md), which kept their weights and their trimmed products.

**The problem.** Algebraic multigrid costs about 1,500 ns an unknown to set up, and its interpolation takes several
crossings of the slow link to agree on. A groundwater model is nearly always a layered grid. The bet was that
black-box multigrid (Dendy), coarsening only sideways, would set up in 30 to 50 ns and sweep in 5 to 10 with no exchange.
The risk was that coarse lines, which know nothing of geology, would stall on channels and faults.

**The outcome.** After four additions it took 14 to 31 lockstep sweeps on the seeds used to build it. Some
later seeds were much slower (see the end). The guess at its
speed was wrong by a factor of three: a block of 250,000 unknowns sets up in 23 to 27 ms on memory that is already
mapped (about 100 ns an unknown), and sweeps in 20 to 35 ns. It cannot solve lenses and islands, and says so in set-up.

All timings are from a machine shared with compilers and other experiments, at a load of 20 to 100 on 32 cores, unless
they say *quiet*. Counts of sweeps do not depend on load. "Lockstep" means that all blocks sweep together under a coarse
problem solved to 1%; "rehearsed" is the asynchronous iteration in simulated time with 40 ms between sites.

## Interpolation (a NumPy model; V(1,1) with line smoothing)

| Weights, basin of side 257, seeds 1 and 2 | Rate a cycle | CG steps to 1e-8 |
| --- | --- | --- |
| Each layer by itself | 1.00, 0.96 | 64, 66 |
| Slanting entries moved onto the vertical line first | 0.99, 0.95 | 59, 58 |
| **A tridiagonal solve through the layers** | **0.50, 0.46** | 12, 11 |

At side 640 the seeds with a fault then fell to 0.88 and 0.94. Collapsing a stencil lets a diagonal neighbour stand in
for the coarse place beside it even when a fault runs between the two.

| Windows of side 161 centred on a fault, four seeds | Rate a cycle |
| --- | --- |
| Plain collapsing | 0.90 to 0.96 |
| The neighbour counts as two conductances in series | 0.68 to 0.88 |
| The same times four, at most 1 | 0.58 to 0.89 |
| **The same times two, at most 1, as a ladder with no subtraction** | **0.51 to 0.64** |

Weights are 16-bit fractions whose sum is rounded exactly, since any other sum is a leak on the coarser levels.

## Spacing and overlap (the same model; side 385 on a fault, two seeds, lockstep sweeps with a W-cycle)

| Spacing | Overlap 8 | Overlap 16 |
| --- | --- | --- |
| 8 | 14, 19 | |
| **16** | 17, 22 | **17, 24** |
| 32 | 38, 27 | 34, 26 |
| 64 | | diverged, 34 |

Spacing 8 would make the coarse problem 375,000 unknowns at side 1732. Overlap 8 would do for convergence and save
15% of the work, but the weights on a tile's border depend on cells 14 away, and with the ring on a coarse line one
hierarchy serves as both `P` and the cycle. So tiles lie on multiples of 16 and store 16 cells of overlap: 1.4 times
their own rows. Tiles may now be 20% larger than the mean, where they were within 10%.

A frame's `P` is *not* its neighbour's away from the border. That is harmless because the share carries a deferred
correction. Splitting `A` between tiles by faces, not by columns, needs only the weights on the border line itself,
and gave the same sweeps to within one in six pairs of runs.

## What went wrong in the real code, in order

1. **Keeping the coarsest level's correction as the "coarse part"**, in place of injection, diverged with nine blocks
   (1.12 a sweep). Two frames' details can then drift apart by a smooth function that no share shows. Inactive coarse
   cells are the exception: they keep the value that they were given, or a peninsula stalls at 5e-3.
2. **A channel along an odd last row** held one seed at 0.69. The last line is now always a coarse one.
3. **Stragglers.** Where a gravel channel meets a fault (side 769, seed 5) the rate was 0.93, and 0.78 with a full
   W-cycle and 30 smoothings at the bottom. Flexible CG on the second coarse level, stopped when a step gains little,
   made it 18 sweeps, at about six small steps a sweep. With one visit to the first coarse level, not two, four seeds took
   19 to 30 sweeps against 18 to 22.
4. **The exact Galerkin product** (27 entries a row) was the wrong coarse matrix. At side 1732 it leaked across a fault
   and gave 0.87 a sweep. Lumping, first tried for the top's sake (ff17bbc), turned out best on every level:

   | Lockstep sweeps, sides 500 to 769, four seeds | |
   | --- | --- |
   | Exact on every level (dcfc224) | 18, 22, 15, 19 |
   | Lumped in the cycle only | 18, diverged, 15, 20 |
   | The same, negative conductances dropped | 18, 22, 15, 22 |
   | Each level made from the lumped one before it | 17, 15, 19, 14 |
   | **The same, with a tile's part cut from its frame's** (no second chain of products) | **16, 19, 18, 14** |

   At side 1732, seeds 1 to 7 then took 23, 26, 18, 25, 23, 22 and 34 lockstep sweeps. What is left is a channel one cell
   wide on an odd column (seed 7, 0.63 a sweep), and a fault near a tile's border (seed 2, 0.64). Stretching the first
   coarse correction by 1.25 took seed 7 from 36 to 31, and by 1.4 to 30. **A larger model has worse such places**, and
   nothing bounds them.
5. **Lenses and islands** (`contrast`, `ragged`) stall at 0.95 to 0.99 and always will: a body between coarse lines is
   an error that no level sees. Supervision needs at least 60 rounds to notice. Counting inactive cells would also turn
   down simple outlines, which converge well. So a doubtful frame runs 12 sweeps on a problem whose answer is zero. Frames
   of the basin and the cube measure 0.28 to 0.33; the worst frame of each of the other two measures 0.99.

## The cost of a sweep

The machine reads 120 to 160 GB/s on 20 to 24 cores, so the cycle smooths only on the way up and visits the finest level in one
pass. The finest level began in double precision (until c743ce5). Keeping the residual in single precision, updating
it by flows and taking it afresh every 3.5 digits, gave the same sweeps with a quarter less memory. Prefetching the next
row took 39 to 40 ns an unknown to 27 to 34 in two noisy pairs of runs.

The surprise was that **under delay a better sweep buys nothing** (side 864, three seeds, rehearsed at equal cost):

| Sweep | Sweeps |
| --- | --- |
| Three smoothings on the finest level, two on the others | 31.5, 39.0, 34.8 |
| **Two, and one on the others** | **31.8, 39.4, 34.8** |
| Two, two on the others, but one visit to the first coarse level | 33.2, 43.4, 43.6 |

Whereas the first, charged 20 ns instead of 30, finished in 1.01, 1.13 and 1.07 s against 1.30, 1.56 and 1.41.
We had expected near-exact patch solves to pay. They do not; cheap ones do.

A structured solver for the top was built (removed in 0ec32be): 13 ms at best to set up 96,000 unknowns, and 3 to 5 ms a step.
It would have sent every coarse value across the slow link. An exact top saved only 2 of 31 rehearsed sweeps, so the
algebraic one stayed.

## The main job

Side 1732, 24 workers, riverbend, at 3caeabe, on a *quiet* 32-core machine with AVX2 only. One run each; these runs
trusted the certificate and did not recompute the residual.

| Seed | Seconds | Sweeps | Re-solve |
| --- | --- | --- | --- |
| 21, 22, 23, 24 | 3.16, 3.31, 3.00, 3.97 | 36, 39, 34, 46 | 2.28, 2.98, 2.59, 2.80 |
| 25, wet | 2.93 | 30 | 2.31 |
| 26, 22 Mbit/s | 3.10 | 32 | 2.29 |

The first sweep comes at 0.8 s, the iteration takes about 1.8 s, and the last snapshot and the answer 0.5 s. The hope
of 1.5 s in all was missed. A worker's round of sweeps takes 55 to 65 ms, longer than a crossing, so the job is still
bound by the processor; and the seam between sites costs two more digits than the blocks see.

**Page faults.** On a virtual machine that hands free memory back to its host, the same job took 6.7 to 7.6 s, and its
re-solve 2.4 to 3.6: a block's set-up took 200 to 935 ms, not 25. Twenty threads get such memory at under 2 GB/s. The guest
hands back only whole huge pages, so asking for them, as we first did, asks for the cold ones. Without, the first
sweep came at 0.65 and 0.87 s against 1.4 and 2.1 s, on a machine with 8 GB free in small pieces. On the quiet machine,
which keeps its memory, small pages took 3.26 and 2.77 s and huge ones 4.47 and 3.59, though the difference there is
mostly blocks that moved. A machine with no small pieces to spare will still be slow. Touching the memory before the job
would cure that, and was refused: it moves a cost off the clock.

**Two slow seeds.** Three new seeds, at c5dee2f, took 8.11, 3.07 and 5.83 s, so the 3 s above was not typical. We suspected
that the stretched correction and the softened coarse matrix overshoot together, and rehearsal said no: 44 sweeps as they
were, 50 without the first, 49 without the second. The cause is in [slow-places.md](slow-places.md).

Charging every worker 7% of the fastest one's speed for messages, to keep blocks off the slow ones, was slower in three of
four pairs of runs on a busy machine (2.9, 3.8, 3.8, 9.9 s without; 4.1, 9.6, 5.1, 6.1 with), and was dropped.

Not tried: a ring at half a spacing; storing a grid's patch as stencils, which would spare the copy.
