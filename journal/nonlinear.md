# Nonlinear problems

Python used to wrap a Picard loop round the linear solver. Its heads had no certificate, every step loaded a matrix anew,
and the run died with Python. We wanted nonlinear jobs that are jobs like any other, at no cost to the linear ones.

Every time below is one run on a 32-core machine that others were using, at a load of 40 to 160. Counts are the better evidence.

## A kind sees one row

A kind's data could have been a dataset of its own, with its own copies, hashes and repair. Instead it is a list of numbers for
each row, stored inside the patch. The matrix `A` stays, as the pattern and as typical slopes. So cutting, loading, copying,
pinning and the borders of a snapshot needed no change, and a kind knows nothing of blocks. The price is that a face's data is
stored on both sides: the wetland takes 630 bytes an unknown in memory, where the basin takes about 340.

The certificate needs a bound on rounding, and asking each author for an error analysis would make it only as good as the
worst of them. So a kind computes with `Rounded` numbers, which carry their own bound. The certificate gained one branch, and
the arithmetic is 130 lines, checked against exact fractions on 20,000 random formulas at every scale.

## Groundwater: Newton's steps are runs

Three designs were weighed, and only the last was built. On a grid it has since given way to [a single run](nonlinear-tiers.md).

1. **Relax the nonlinear rows.** It is the last resort, but has no coarse level, and the basin needs one.
2. **Keep one hierarchy, and move the nonlinear defect into the right-hand side as the blocks go.** It needs no barrier at all.
   But a ditch is a slope of 100 where a regional error's is about 0.01. A hierarchy with a ditch on that should be off
   hardly moves that error, and one with it off that should be on overshoots. So it can work only once the switches have settled.
3. **Linearise at a snapshot, and run any linear method on the correction.** A step costs a snapshot and a set-up. A step's origin is
   the run's guess, which is already on two machines, so a successor finds the same slopes, and recovery needed nothing new at first.
   [That was too hopeful](the-origin-of-a-step.md).

The wetland at 10,035,200 unknowns, in the riverbend lab, takes eleven steps of about a second:

| Step | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Residual | 1 | 0.3 | 0.1 | 0.08 | 0.04 | 0.02 | 3e-3 | 3e-4 | 1e-5 | 5e-8 | 2e-9 |

We had feared that Picard's slopes for the water table, which we use because they are symmetric, would take most of the steps.
They gain a digit and a half each. It is the switches that take the first seven. So design 2 could have saved three or four steps of eleven, at most.

How far to solve each step hardly matters. Falls of 10, 100 and 1,000 times all took eleven steps, and 12.2, 11.5 and 13.8 s. We kept 100.

## Wells that run dry

Below its bottom a cell keeps a millionth of its thickness, so that its head stays defined. With wells in `b`, 4 of 60 random
aquifers cycled for ever, and in all four pumping had dried cells. The well went on, the head fell to −1e9, and the next step
threw it back above the top. Three changes, made together, settled all four:

- A well is a term, and fails over the lowest thousandth of its cell.
- A step changes a wet thickness eightfold at most, upwards too.
- Where the head drops by more across a face than the water is deep, Newton's slope is added to the diagonal.

On 100 random aquifers with water tables, the old loop found heads for 96 and the new code for 99. They agreed on 82. In the other
14 the old loop had more dry cells, since it dried any cell that overshot in an early step, as MODFLOW does.

If a guess has every boundary off, the slopes are singular but for a small seepage, and the residual rose by as much as 3e10.
The next ones recover. That is why a step may rise so far, and why its linear method is forgiven one stall.

## Decision processes: frozen slopes

The fishery with a discount of 0.99, 360,000 states, on four workers:

| Method | Sweeps | Processor seconds |
| --- | --- | --- |
| Value iteration (`gauss-seidel`) | 796 | 56 |
| With up to 8 pairs of sweeps on the frozen policy between | 122 | 16 |
| Up to 32 pairs | 41 | 8 |
| **Up to 64, until their change has fallen thirtyfold** | 26 to 33 | 9 to 10 |
| Up to 128, until it has fallen a hundredfold | 21 | 7 |
| Over-relaxed, forwards only (`67b3d9d`): 16, 32 and 100 sweeps | diverged, 66, 22 | -, 23, 13 |

We had expected policy iteration on the tiers to win. It lost twice over. The tiers diverged on a policy's matrix at 90,000 and
250,000 states. And where a linear method did converge, at a discount of 0.999, the residual stayed near 400 for twenty steps:
we believe because a better policy spreads by one state a step. A block that improves its own policy has no snapshot to wait for. So any
system with a margin is relaxed first, and Newton's method follows only if that stalls. At 0.999 it takes 174 sweeps.

At 10 million states, value iteration alone had reached 3.5e-5 after 70 s.

## At ten million unknowns

Each was fetched, and its residual recomputed by `bench/residuals.py`, which is NumPy alone. The fishery's is in the max norm.

| Model, seed | Fault | Seconds | Checked residual | Error bound |
| --- | --- | --- | --- | --- |
| wetland, 1 | | 15.4 | 3.5e-9 | |
| wetland, 7 | a worker killed at 4 s | 17.4 | 2.7e-9 | |
| wetland, 8 | the coordinator killed at 5 s | 16.7 | 4.6e-9 | |
| fishery, 7 | | 23.2 | 5.3e-9 | 3.2e-5 |
| fishery, 8 | a worker killed at 8 s | 60.6 | 2.4e-10 | 1.5e-6 |
| fishery, 8 | the same, once a successor's sweeps went first | 42.9 | not checked | 1.7e-6 |

A kill costs the fishery dearly. Its sweeps are long, and snapshots are spaced by sweeps, so it has no checkpoint and the
successor starts from nothing. In the slower run a later move threw two more blocks back too, so the two runs are not a fair pair.

## Random problems

`tests/random_nonlinear.py 1000 2500`: 1,500 processes and 1,500 aquifers, scaled by up to 1e±150, with discounts up to
0.99999 and tolerances from 1e-2 to 1e-16, judged in 80-bit arithmetic.

| | Certified | Refused, as below rounding | Did not settle | False certificates, or bounds exceeded |
| --- | --- | --- | --- | --- |
| Decision processes | 1,139 | 361 | 0 | 0 |
| Aquifers | 1,323 | 168 | 9 | 0 |

Three of the nine ran until the limit of 60 s, and did not end by themselves.

## Whose error is Freyberg's?

Our heads differ from MODFLOW's by 2.2e-8, and its closure is 1e-8. Newton's method in 80-bit arithmetic, on NumPy's residual, gave the
exact solution to a residual of 2e-19. MODFLOW's heads are **5.1e-8** from it, and 4.1e-8 from the solution of MODFLOW's own
last linear system, which owes nothing to our equations. Its closure limits a step, not an error. So no right answer is within 1e-8 of its heads.
Ours are 3.6e-8 from the exact solution at the default tolerance. At `rtol=1e-12` they are 5.126e-8 from MODFLOW's, against the exact solution's 5.133e-8.
