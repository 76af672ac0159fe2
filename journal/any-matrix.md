# No size, and no long row, spoils a matrix

Two reports showed matrices that SciPy solves at once, and we did not: [T1403](bugs/T1403-a-large-well-mixed-graph-crawled.md) and [T1404](bugs/T1404-a-bordered-matrix-was-called-singular.md).
To find the kinds, we ran the families of `bench/matrix_families.py` through the solver object and through the command. All figures are single runs on a machine of 32 cores under a load of 70 to 140.

## Which route, and which method

Processor seconds at `3ea999a3`, on three cores. "Over" is not certified in 5 s by the clock.

| | Solver object | Command | Command, `krylov` | SciPy's `cg` |
| --- | --- | --- | --- | --- |
| `mixed`, 20,000 | 0.11 | over | 0.24 | 0.03 |
| `mixed`, 200,000 | 1.4 | over | 2.1 | 0.36 |
| `hubs`, 200,000 | 1.7 | over | 1.9 | 0.36 |
| `waves`, 300,000 | 4.6 | over | | |
| `plate`, 300,000 | 2.6 | over | | |

So the command was slow at every size, and Python's limit only hid that.

- **A symmetric small world begins with `krylov`.** Any other begins with `plain`, as a contraction should, and is judged by the pace that already judged the grid's tiers.
- We thought of recording in the layout whether the matrix is dominant. But a layout is compared when a model is loaded again, so every stored graph would then have conflicted with itself.
- **Python gives the command only what is like a balance of flows**, by two products with a vector of ones. A higher limit on size would have moved the cliff, and no limit would have lost all cores but one.

## Long rows and columns

They did harm in three places.

1. **LU's fill.** `faer` leaves room for any pivots, so a long column makes a clique. We *stretch* it (Grcar, 1990): the unknown becomes a chain of copies, each used by twelve rows.
   The rows are grouped in the order of elimination, since groups by number would join far places of a shuffled mesh. Stretching is kept only if it lowers the count of multiplications.
2. **Multigrid** takes no zero on the diagonal, and no long row that the diagonal does not dominate. Up to 200 such unknowns become a border, with a Schur complement. A closed interior gives one of its cells to the border.
   A border alone would not do, since the interior of a saddle point such as `darcy` is singular. Stretching alone would leave a large cube to LU.
3. **The certificate.** A row of `k` terms was given `k` roundings for us and `k` for a checker. The box of 150 by 150 was then solved, and not certified: 1.8e-6, where 1.5e-6 was allowed.
   The solver object now sums rows of 1,000 terms or more with compensation, and counts the checker's part in units of the last place. That lowers the bound two to four times.
   The rest is [N800](bugs/N800-a-long-rows-rounding-exceeds-the-tolerance.md). It can go only with the promise to a checker who adds in any order, which we kept.

With a solution of size 1, at 300,000 unknowns, `fixed-mean` takes 1.6 processor seconds, as a cube 2.8, `arrow` 2.3, `long-row` 1.0 and `darcy` 4.0. Before, `fixed-mean` and `arrow` were not solved at 10,000 in 10 s, and were refused at 100,000.

## Against SciPy and PyAMG

`bench/matrices --limit 9`, with each run on one core, SciPy's `splu`, its `cg` or `bicgstab` with Jacobi's preconditioner, and PyAMG 5.4.1's classical multigrid. The right-hand side is random. Wall seconds; `-` is a failure, or no answer in time.

| Family | Unknowns | Freewheel | `splu` | Krylov | PyAMG |
| --- | --- | --- | --- | --- | --- |
| `line` | 200,000 | 0.29 | **0.17** | - | 0.37 |
| `square` | 30,000 | **0.06** | 0.15 | 0.22 | 0.10 |
| `square` | 200,000 | **0.41** | 1.55 | 4.53 | 0.67 |
| `cube` | 30,000 | 0.10 | 4.04 | **0.07** | 0.24 |
| `cube` | 200,000 | **0.68** | - | 0.93 | 1.75 |
| `transport` | 200,000 | **0.72** | 2.01 | - | 1.57 |
| `plate` | 200,000 | **1.84** | 5.32 | - | - |
| `waves` | 200,000 | 3.48 | **1.75** | - | - |
| `mixed` | 30,000 | 0.13 | - | **0.04** | - |
| `mixed` | 200,000 | 2.02 | - | **0.49** | - |
| `hubs` | 200,000 | 2.61 | - | **0.50** | - |
| `neighbours` | 200,000 | 2.52 | - | **2.09** | 3.29 |
| `arrow` | 30,000 | **0.25** | 3.84 | 5.68 | - |
| `arrow` | 200,000 | - | - | - | - |
| `fixed-mean` | 30,000 | - | **0.74** | - | - |
| `darcy` | 200,000 | - | **5.51** | - | - |

Our failures on `arrow` and `fixed-mean` are N800. `darcy` ran out of time, and was certified when it was run again with no limit. The worst gap in speed is the well-mixed graph, at four or five times, and it is not mended.
At 130,000 unknowns the solver object spends 0.32 s on a set-up of multigrid, and 0.47 on the solve. Trying relaxation alone first, where the graph is a small world, might save the first.
