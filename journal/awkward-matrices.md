# Awkward matrices

A review attacked `freewheel solve` with about fifty small systems, most of 40,000 unknowns, and checked every certified
answer with SciPy. None was wrong, but several never came. The machine's load was 60 to 100 on 32 cores throughout, so trust
the sweeps and not the seconds. Unless stated, each figure is one run in 12 blocks on 2 workers, and "none" means no end
within 10 s.

## Odd units

Multiplying the rows or columns of an M-matrix by random factors changes nothing for Gauss-Seidel and ruins multigrid, whose
interpolation carries a constant. Dividing by the diagonal was considered and not built: it undoes a scaling of rows only if
the true diagonal is constant.

Blocks must agree on the scales exactly, so they are found once, when the system is cut, and stored beside each patch's untouched
rows as its *remedy*. A sample of 1,024 rows decides whether to look at all. If some scaling of the rows makes the matrix
symmetric, a spanning tree gives it exactly. What is left is searched for: any `v` with `A v > 0` makes the rows dominant, so
twelve sweeps of relaxation and then one rough solve find one. We allowed six rounds of building a hierarchy and improving the
scales. All seven systems that we watched needed one, so three are left.

| Factors up to | Before | After |
| --- | --- | --- |
| Poisson, rows 10^±3 | tiers diverged; 464 sweeps of plain | 23 sweeps of grid-tiers |
| The same with random signs | tiers diverged; 454 of plain | 21 |
| Columns 10^±2 | none | 27 |
| Rows and columns, only 2^±1 | none | 25 |
| Rows and columns 10^±2, alike or not | none | 19, 21 |
| Uneven aquifer, scaled by the root of its diagonal | | 18 |
| Uneven aquifer, both sides, signs, shuffled | | 20 of tiers |
| Random nonsymmetric couplings: rows, columns, both | | 17, 18, 16 (19 unscaled) |
| Upwind transport: rows, both | | 77, 81 (21 unscaled) |

Transport gains least: with its rows scaled, in 6 blocks, plain relaxation had needed only 28 sweeps after the tiers diverged,
and the tiers now take 23. The search runs on one core and costs about one solve of the whole matrix. It uses the vectorised
kernels, so two kinds of processor may cut such a matrix into different bytes.

## Singular systems

With no fixed head anywhere, both tiers diverged, presumably because the top magnifies rounding along the constant. Plain
relaxation then had not finished in 10 s. If every row sums to zero, one diagonal in each connected part is now doubled, for the
tiers alone. That picks one of the solutions, and takes 21 sweeps.

If such a matrix is symmetric, no `x` changes the sum of the residuals, and every snapshot already has that sum. So an
inconsistent system now ends at its first snapshot (0.3 s, where it had not ended in 10), with the least residual that is possible. One had ended
by advising a tolerance of 2e40: its vector had run away, and taken the rounding bound along. That now counts as divergence.

A closed island in an otherwise sound system gets no pin. A consistent one certified in 20 sweeps; an inconsistent one ends after
the whole ladder, in 5 s. Its level could run away, so [now every closed part is pinned, at its guess](bugs/M2-closed-parts-got-any-level.md).

## A dense row

One row that touches every unknown leaves no affordable overlap, and so the ladder skipped the tiers. With no overlap at all they
take 43 sweeps (plain: none), and 89 with a dense column too (plain: 1,351).

## A floor two thousand times too high

On 400 x 400 x 6 cells with lenses a million times more conductive, the tiers certified 1e-6 in 33 sweeps once, and otherwise
hovered at 2e-5 to 1e-4, with a rounding bound of 5e-8. One job took 25 s, down the whole ladder. We blamed the dead band for being too wide, and was
wrong: without it the floor rose to between 7e-5 and 1e-3. The band held only what a top passes *up*. Its own free points still magnified
their rounding, and two blocks that share a lens held different draws. A top that is alone now holds its children's sum too.

| That band fades by, a cycle | The lenses after about 33 sweeps | Sweeps for Poisson to 1e-12 |
| --- | --- | --- |
| No band | 2e-4 | 28, 32 |
| 0.997 | 1e-6, 5e-6 | 41, 88 |
| **0.95** | 2e-7, 7e-7 | 40, 50 |
| 0.8 | 1e-5, 8e-5 | 37, 38 |

With a narrower cap, one spike from 3e-7 to 5e-2 was taken for divergence, so growth that stays below `‖b‖` must now last
eight rounds. The test's smaller lenses do not show this floor. Across sites nothing was changed or measured.

## What was already right, and what is still not

One unknown, a diagonal, `b = 0`, disconnected parts, a chain, anisotropy of 1,000 and convection all certified. A tolerance of
1e-18 ends within 0.5 s, and names one that can be met.

Until [the Krylov step](krylov.md), indefinite systems ended by themselves, in 4 to 6 s in two blocks. Nearly all of that is plain relaxation's 200 rounds of patience, which grow with the
system. And the rounding bound is a worst case: on an aquifer with scaled rows and an unscaled `b` we advise 3e-6, where a direct solve
reaches 6e-8.
