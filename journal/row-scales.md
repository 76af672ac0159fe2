# One meaning of `rtol`, however the rows are scaled

**The problem.** Fixed values are often written as a penalty, or as rows of the identity beside tiny conductances. Those rows are then all of `‖b‖`, and heads of 124 m were certified 120 m out
([U3](bugs/U3-boundary-rows-swamped-the-tolerance.md)). `bench/row-scales` draws such systems, and solves each again well scaled. At `c3f1440b` a `Solver` had over ten times its twin's error on 165 of 200, and was up to 23% out.

**The rule.** What is relative must also hold of `D⁻¹ A x = D⁻¹ b`, where `D` has each row's largest entry. It is one more demand of the certificate, so every door has it.
The diagonal would have been free, but a regularised saddle point has diagonals of 1e-10, and those rows would swamp the second norm as penalties do the first.

## What each step gained

A system fails if its error is over ten times its twin's. Errors are parts of the largest unknown, and a twin's counts as at least 1e-9.

| | `Solver` | The command, in 9 blocks |
| --- | --- | --- |
| The second demand at `rtol`, and conjugate residuals on rows weighted by `max(1, g / Dᵢ)`, where `g` is the ratio of the two limits | 10 of 36 fail; worst 2e-7 | 7 of 24 fail; worst 6e-7 |
| Up to 1,000 times more asked where `b` is swamped: the four forms with penalties or identity rows | from 4 of 24 to 0 of 80; worst 4e-10, in 2 more steps | from 3 of 16 to 0 of 40; worst 7e-10 |
| With that, multigrid on rescaled rows: the two forms with mixed units | from 6 of 12 to 0 of 40; from up to 310 steps to 27 | from 4 of 8 to 0 of 20; from up to 115 sweeps to 52 |

The last two were measured in one build, each on the forms that it is meant for.

**The wrong guess** was that the second demand would do by itself. A well-scaled system is held by both norms, and its interior rows, with diagonals of 4 to 10, count for more in the first. A swamped one is held
by the second alone, and stopped two steps sooner. With zones in different units, the coarse levels added up rows of unlike size, and left a smooth error behind a small residual.
The cut's sample of 1,024 rows allowed 15% to be odd, and so missed the zones' borders.

**On 200 new seeds** (1000 to 1199) none fails at either door. A `Solver`'s worst ratio is 6.7, with no floor under the twin's error. The command's worst error is 4e-10, where its twins' worst is 3e-9 to 4e-8, in two runs.
Without the floor 20 to 32 of its 200 are over ten times their twins: small jobs overshoot to 1e-13 by the timing of their snapshots.

**Unknowns in other units** were tried afterwards, on nine systems with half the unknowns scaled by 1e-9 or 1e5. The cut missed those zones too. At `c3f1440b` the command was 100% out on two that were scaled
symmetrically, and ran out of its 5 s on two more. Once the cut looked for outweighed rows as well as columns, 53 of 54 were within 4e-7. The last has its equations scaled inversely, which no scaling of rows
can reveal. Its small unknowns were 2% out, which is 2e-11 of the large ones. Only `max_error` sees that.

## What it costs the main job

The equilibrated relative residual over the usual one, at the snapshot that certified by the first demand alone:

| basin, sides 150 to 900 | contrast | mesh | ragged | channels | cube | wetland |
| --- | --- | --- | --- | --- | --- | --- |
| 0.24 to 0.44 | 0.6 | 1.0 | 1.2 | 2.0 | 0.03 | 0.06 |

Snapshots are timed with a margin of 2.5, so the same one passes. The province had 0.08 when linear, but 1.0 and 2.4 with a water table, which would now and then have cost a snapshot.
An aquifer cannot be swamped by a boundary: with general heads of conductance 1e8 to 1e20, and `rtol` left out or 1e-4, every job was right or refused, before and after.
So there the second demand has a slack of 100, and only guards tight ground beside gravel.

In turns with `c3f1440b` on a busy machine, ten basins of side 500 took 15 to 18 sweeps against 15 to 20, and six provinces 20 to 39 against 20 to 50. Each took one snapshot.
The new sums at first raised the tally's part of a basin's processor time from 2.5% to 4.3% (`perf`, side 800). Summed 128 rows at a time, in vector lanes, it is 2.5 to 3.5%, against 2.7 to 3.4% in turns.

## Timing snapshots

The blocks estimate only the residual as given. A second estimate would put a weight into every sweep's inner loop, and a figure for each block cannot stand in for it, since the
penalty rows' rounding is soon all that the first one shows. Neither was built. The first snapshot shows whether the small rows lag, and the target follows from that.
If that target is under the rounding, snapshots are simply repeated with backoff. Waiting for the estimate there took up to 587 sweeps, and this up to 156.
The supervisor then judges a method by the equilibrated norm too, or it would see a run at its floor from the first sweep.

## Rounding

The second demand gives way at ten times its own rounding, so that it refuses no tolerance that the first allows. Unknowns in small units need that: their rounding may be 1e-4 of `‖D⁻¹ b‖`.
So a cap on the floor, as aquifers have, would refuse right answers. With no cap, a part with no solution would run away until its rounding excused it.
The two differ in whether rounding swallows a *source*, so the floor holds only while no row's `min(|bᵢ|, |rᵢ| + rounding) / Dᵢ` is over 1e-7 of `‖D⁻¹ b‖∞`.

Hosted MODFLOW is held to its own `inner_rclose` and `inner_dvclose`. The latter is a change of head, which no scale of a row affects.
