# From a residual to metres

A modeller wants heads within a millimetre, and a residual says nothing of that. For an M-matrix any `v > 0` with `w = A v > 0` gives
`|eᵢ| ≤ vᵢ · maxⱼ |rⱼ| / wⱼ`. The machine's load was 40 to 100 on 32 cores throughout, so trust the sweeps and not the seconds.

## One number, not a vector

As written, that bound needs `w` in every tally: a second dataset to place, copy and pin for every job. But if `w` is chosen to be
something that each row already knows, the whole witness shrinks to one factor, `max v`, and a tally needs only one more maximum.
Nothing then has to reach the workers, and losing the witness loses nothing. So the question was which `w`. Basin of side 400, 24
blocks, bounds computed outside the solver:

| Relative residual | True error | `w = 1` | `w = √diag` | **`w = diag`** | `w = abs(r)`, solved for each job |
| --- | --- | --- | --- | --- | --- |
| 1.3e-7 | 7e-7 | 6e5 | 3e-1 | **7e-2** | 9e-5 |
| 4.7e-10 | 1e-8 | 4e3 | 3e-3 | **1e-3** | 6e-7 |
| 1.3e-11 | 7e-10 | 9e1 | 9e-5 | **2e-5** | 1e-8 |
| Rounding alone | | 2e2 | 1e-5 | **2e-7** | |

We had expected `w = 1`, the textbook `‖A⁻¹‖∞`, to do. It cannot certify 200 m. The diagonal is best of the fixed choices, does not
change when rows are scaled, and makes dominant rows the special case `v = 1`. A solve for each job's own residual is 800 to
2,000 times tighter, but costs a second solve every night, where the fixed witness costs a few more sweeps. A model's first job now
[gets both at once](#tailoring).

## Cost and tightness

This section is from before tailoring. `bench/error-bound`, to a millimetre, in 32 blocks on 8 workers; one run each. "Usual" is the same model to a relative 1e-8.

| Model | Usual sweeps | Witness | Then the solution | Bound | True error |
| --- | --- | --- | --- | --- | --- |
| Basin, side 500, three seeds | 18, 21, 25 | 11, 13, 16 | 22, 24, 27 | 3e-4, 2e-4, 5e-4 | 2e-9, 6e-9, 1e-8 |
| The same, wet | 19 | 16 | 26 | 3e-4 | 2e-8 |
| Basin, side 1,000 | 20 | 12 | 22 | 7e-4 | 7e-9 |
| Cube, side 100 | 21 | 11 | 24 | 2e-4 | 3e-9 |
| Mesh, side 200 | 19 | 11 | 24 | 2e-4 | 2e-9 |
| Transport, side 200 | 24 | 9 | 25 | 4e-4 | 5e-7 |
| Ragged, side 400 | 18 | 14 | **486** | 1e-3 | 3e-9 |
| Contrast, side 300 | 16 | 19 | **128 s** | 7e-4 | 5e-9 |

On the arid basins the first bounded job takes 1.7 to 1.8 times the usual sweeps, and on the wet one 2.2; a later one needs only the
last column of sweeps, 1.1 to 1.4 times. The witness needs no set-up of its own unless some coupling has its diagonal's sign. The bound
is 10⁴ to 10⁵ times the true error, because an asynchronous residual is rough and nearly cancels. All five real systems were bounded
too, with witnesses of 6 to 28 sweeps.

In the lab (`bench/nightly --side 400 --workers 9 --blocks 27 --seed 7 --max-error 0.001`, one run) the witness took 1.0 s of the first
night's 4.5, and the second night took 2.1 s. What the extra maxima add to every job's tally was not measured by itself.

## Tailoring

The aim was "at most one more solve", and the table above flattered us: it counts only a run's own sweeps, and not those of a run that was turned
aside or started again. We counted every block's every sweep from the timeline instead. Each cell below is the ratio to the same model at a
relative 1e-8: basins of side 500, arid and wet, to a millimetre, in 24 blocks on 2 cores. The load was 30 to 300, so trust the sweeps.

| Five seeds, both climates | Sweeps: median, worst | Over 2 | Seconds: median, worst |
| --- | --- | --- | --- |
| As it was | 2.16, 2.44 | 8 of 10 | 2.16, 2.81 |
| A quicker weighing, and no copy of an M-matrix (c137960) | 2.14, 2.68 | 9 | 2.12, 2.67 |
| And a witness accepted at `ρ = 0.5` | 2.26, 2.87 | 7 | 2.08, 3.07 |
| And a dead band that lets small entries' changes through | 2.19, 2.60 | 7 | 1.95, 2.57 |
| And the solution aimed by the shape of the witness's residual | 2.19, 2.74 | 9 | 2.12, 2.99 |
| And no block resting | 2.21, 3.44 | 7 | 1.81, 2.94 |

None of it mattered, and only the first was kept. (Its commit says that weighing takes half the time. It went from about 195 ns a row to 155.) Weights of
`diag^0.75` were twice as tight, but depend on the rows' units. The reason is arithmetic. A witness must be right to one part in its own size, a million, which is
6.5 digits. A millimetre over that million is 11 digits of the solution, and the usual job gains under 9. Worse, those 11 digits are at the tiers' floor, where one seed in
five crawled or started again.

The waste is in the residual's shape: the largest `|rᵢ| / dᵢ` is 350 to 430 times the mean. So the job now solves first, to the usual 1e-8, and
seeks its witness for `d + |r| / θ`. The first term keeps it good for every later job. The second bounds this job's error by `θ · max v`, where
`θ` is about twice the *mean*. The tally computes `r` itself from the stored answer, so there is still no dataset of weights.

| Five new seeds, both climates | Sweeps: median, worst | Over 2 | Seconds: median, worst |
| --- | --- | --- | --- |
| As it was, against the newer program's usual job | 2.26, 2.75 | 10 of 10 | 2.35, 3.00 |
| **Tailored** | **1.86, 2.30** | **1** | **1.90, 2.76** |
| Tailored, and aimed by the shape of the answer's residual, to save a snapshot | 2.01, 2.42 | 6 | 2.00, 2.67 |
| Tailored, on six other seeds | 1.7, 1.8 | 0 of 12 | 2.0, 2.6 |

The bound was 1e-5 to 7e-5 where we looked, and the factor that later jobs inherit 3 to 15% larger. **The aim is met in sweeps on 21 of 22 such basins, and in seconds on only
14.** A sweep is now so cheap that the weighing and three more snapshots cost as much as eight. And it is missed by far on seed 45, whose
tiers have a slow mode: the usual job takes 28 to 37 sweeps, the witness 20 to 42, the tailored bound is not enough, and the whole is 2.7 to 4.2 times.

Nor was it enough for `contrast:side=300` or `ragged:side=400`, which still go to the floor: 5.6 and 2.1 times the usual seconds, in one run each.
Tailoring is done only on the tiers, and only while all goes well. A slow method should not pay for digits that a loose bound does not need.

## Rough rows

The last two models need a relative residual near 1e-12, and there the tiers stood still with a bound 2 to 36 times too large. The 2-norm was
already below its rounding, so what was left had to be in rows with small diagonals. The job went down the whole ladder before it was
certified.

| When the worst rows stop falling at the floor | Contrast, side 300 |
| --- | --- |
| Wait for the usual patience | 128 s |
| Go at once to plain relaxation (61f955e) | worse: the bound stayed at 5e-2 to 9e-2 for 20 s, and the residual rose to 1e-9 |
| **Go at once to Gauss-Seidel** | **6.9 s**, to half a millimetre, after 45 sweeps |

Three other such models took 5 to 24 sweeps of Gauss-Seidel. The price is that the next job must set up again.

## What is proved where

Dominance could have been read off when the matrix is cut, and put in the layout. But then a certificate would rest on what a client
said. It is a snapshot of its own instead, from the stored rows. Columns need the borders to run backwards, since PageRank's blocks have no overlap.

The starting residual is a snapshot too, of the guess, whose hash must be the submitted one. It is recorded as a lower bound.

The witness is sought by the job's own run, turned aside, and not by a hidden job. So takeover, supervision and the ladder came free. It
keeps no checkpoints: `fetch --uncertified` would have handed one out as heads.

## In exact arithmetic

`crates/simulator/tests/exact` runs the real workers on systems of up to 20 rows: symmetric, nonsymmetric, of mixed signs, fixed points,
PageRank and arbitrary; with leaks down to 1e-16 or none, rows scaled by up to 10^±12, negated rows, and values down to subnormal. Tolerances of
every kind go down to 1e-18. Residuals and errors are then computed in rational numbers.

| 5,000 systems, 20,000 jobs | |
| --- | --- |
| False certificates, or bounds exceeded | **0** of 11,821 certificates and 25,142 bounds |
| Tame jobs certified: H-matrices far from singular, to 1e-8 or looser | all 5,743 |
| Other jobs certified | 6,078 of 14,257 |
| Bounds less than twice the true error | 2,417 |
| Refused for rounding; for want of a bound; otherwise ended | 3,930; 2,255; 1,821 |
| Still going after 90 simulated seconds, and cancelled | 173 |

Our first mix certified only 42% where the test asks for half, so we made hopeless tolerances rarer. CI runs the first 300 systems.
`bench/sabotage` takes one term out of the certificate at a time:

| Taken out | Caught by seed |
| --- | --- |
| The bound on a row's rounding | 1 |
| Its allowance for underflow | 92 |
| Rounding, in the max norm only | 45 |
| Rounding, in the error bound only | 74 |
| The witness's `1 / (1 − ρ)` | 502 |
| The witness's being positive | 117 |
| The comparison matrix's signs | 2 |
| The neighbours' parts of a column's sum | 86 |

After tailoring, seeds 10,000 to 13,000 gave no false claim among 7,063 certificates and 12,358 bounds, 270 of them tailored. [Nonlinear systems](fences.md#in-exact-arithmetic)
have a test of their own.

That test hands the workers `I − M` ready made, and has no series. `tests/random_forms.py` goes in by the front door instead, and judges a fixed point or a graph
as it was posed. **Three of its first hundred graphs exceeded their tolerance or their bound.** A page that links to itself had `1 − α · share` on the diagonal, and with `α`
near 1 that cancels. The guarantees had excused such rounding, but there was no need: the diagonal is now a sum of positive terms. Seeds 0 to 1,000 then gave no false claim among
635 fixed points, 645 graphs and 2,384 scenarios and time steps.

Seed 502 lies beyond CI's slice. These runs, and the costs on this page, were made when a witness could have `ρ` up to 0.5. It is now 0.1, which asks for
under a digit more of the witness ([why](bugs-found-by-the-simulator.md)).
