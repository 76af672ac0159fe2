# Aquifers on which Newton's steps go round in circles

The mark was that 99.9% of 2,000 small random aquifers certify, of those that have a solution. Our earlier random aquifers were flat. `bench/aquifers` has hills of up to
15 m a cell, thin layers, wells that ask for several times the rain, evapotranspiration, and all three formulations. Of its first 200, **9 were not certified**.
Newton's steps did not settle, and the last resort relaxed single rows, which would have taken for ever.

## What was tried

Each block now solves its whole patch as the last resort. We raced the ways of doing so on one block, with no Newton's steps before, down to the rounding. The harness is
in the commit "Race ways of settling hard aquifers in a scratch harness, and let a dry cell draw no water up from beneath perched ground".

| Implicit steps in pseudo-time, on 600 aquifers, for 1,500 iterations | Missed |
| --- | --- |
| With Picard's slopes | 18 |
| With true derivatives, clipped to an M-matrix | 17 |
| The same, with a direct solver in place of multigrid | 17 |
| With true derivatives | 9 |
| The same, without solving each row by itself between iterations | 26 |
| One iteration a step, with more inertia where a change flips its sign, as MODFLOW damps | 11 to 17 |
| With `A` in place of its diagonal as the mass | half as many again as with the diagonal |

| On the 90 hardest of 2,985, for 3,000 iterations | Missed |
| --- | --- |
| True derivatives, and one inertia for all rows | 27 |
| More inertia only in the rows that were to blame | 18 |
| **The same, and every 100 iterations a leap: Newton's method with a line search and no inertia** | 8 |

We had expected to need a direct solver, and did not. We had also expected time-stepping to be sure, since water settles. Under the standard formulation it need not.
Inflow to a thin cell grows with that cell's own wet thickness, so on a steep slope the residual can swing for ever, as if the water dammed up and burst. We take the steady state to be unstable
there, which would explain why leaps help. Upstream weighting has no such feedback. The few misses that it had came from the small slope that we give to a drain that is off, which
outweighs a dry cell's conductances. So the true derivatives have none.

Newton's steps also used to go on while they gained a tenth in twenty steps, and one job crawled so until its time ran out. They must now gain a half.

## The result

`bench/aquifers --seeds 10000:12000`, on seeds that no tuning had seen. So small a system is one block by default, and we have not run these in several.

| Formulation | Certified | Certified at float64's floor | No solution | Missed | Timed out | False |
| --- | --- | --- | --- | --- | --- | --- |
| Newton | 766 | 28 | 5 | 0 | 0 | 0 |
| Standard | 769 | 29 | 7 | 3 | 0 | 0 |
| Perched | 371 | 10 | 3 | 9 | 0 | 0 |

That is **99.4%, and misses the mark**. Upstream weighting meets it. A miss counts unless the water provably cannot balance, so some may have no solution. We have not found
why perched water misses so often here: it missed once in seeds 0 to 2,000, before Newton's steps had to gain a half. The code before this page missed eight of these nine too, and certified seed 10075. After that earlier run we also widened the excuse of the floor, to
an aquifer with next to no flow whose job names an absolute or a very loose tolerance and then certifies it.

## With the nonlinear tiers first

Once grids of one block [began with `nonlinear-tiers`](several-solutions.md), about one aquifer in a hundred ran until its time limit. Those that we looked at never made a sweep, and several were in units of 1e50. That overflows a frame's single precision, and
the top waited for ever for a sound revision. Such a frame is now refused at set-up. Seeds 20,000 to 22,000 then gave 1,984 certified, 10 with no solution and none false. Five were missed, and one more was stopped at a limit of 30 s, though
it had ended by itself under one of 60. That is **99.7%, and still misses the mark**: four are under the standard formulation and two are perched. Nothing was aimed at them, so the gain may be chance.
