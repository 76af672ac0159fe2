# Beyond the basin

Default settings throughout, a relative residual of 1e-8, and every answer checked with NumPy. All figures are measured.

## On one machine

`bench/gallery --seed 3`, on 32 quiet cores. Each system is given as SciPy files, and seconds run from those to the certificate. Medians of three.
The five real systems are cut into 12 blocks.

| System | Unknowns | Method | Sweeps | Seconds | Worst |
| --- | --- | --- | --- | --- | --- |
| **basin** | 3,920,000 | grid-tiers | **34** | 0.84 | 0.89 |
| basin, numbered layer by layer | 3,920,000 | grid-tiers | 36 | 0.93 | 0.93 |
| basin, by `--method tiers` | 3,920,000 | tiers | 28 | 1.65 | 1.67 |
| wet basin | 3,920,000 | grid-tiers | 32 | 0.79 | 0.84 |
| ragged | 3,920,000 | tiers | 28 | 1.49 | 1.64 |
| mesh | 3,964,928 | tiers | 33 | 2.56 | 2.60 |
| contrast | 3,920,000 | tiers | 26 | 1.85 | 1.93 |
| cube | 3,944,312 | grid-tiers | 34 | 1.84 | 1.87 |

The real systems were timed later, on 12 workers that shared four cores of a busy machine. Medians of nine, and all 45 runs certified.

| System | Unknowns | Method | Sweeps | Most | Seconds | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| circle_island | 10,480 | tiers | 68 | 115 | 0.14 | 0.19 |
| freyberg | 695 | tiers | 224 | 352 | 0.09 | 0.09 |
| keating | 31,964 | tiers | 74 | 92 | 0.21 | 0.28 |
| norne | 44,927 | tiers | 36 | 42 | 0.31 | 0.35 |
| vilhelmsen_coarse | 26,901 | tiers | 38 | 45 | 0.24 | 0.29 |

`freyberg` and `keating` take more than twice the basin's sweeps, and so does transport, below. A sweep of so small a block is [shorter than a message](algebraic-cost.md): on four workers they take 109 and 49.

## Against lockstep solvers, with no slow link or machine

`bench/side-by-side`, on the same 32 cores. Our seconds include reading, cutting and the certificate. PETSc's leave out reading and assembly,
and it gets the better of two sets of options.

| System | Freewheel | Yardstick | |
| --- | --- | --- | --- |
| `transport:side=1120`, on three seeds ([it was 8.3 s](flows.md)) | **4.7 s** (worst 5.9) | 5.7 s (5.7) | GMRES with BoomerAMG |
| The same with `flow=torrent`: advection rules | **2.4** (2.5) | 4.0 (4.1) | the same |
| The same with `flow=gyre`: it recirculates | 14.3 (14.3) | **9.1** (9.3) | the same |
| The same with `flow=seepage`: dispersion rules | 6.0 (6.1) | **3.9** (4.1) | the same |
| `basin:side=1120` by `--method tiers`, one run | 3.5 | 2.8 | CG with BoomerAMG |

**On one even machine we are still the slower where diffusion or recirculation rules.** What Freewheel is for is the next table.

## On the riverbend fleet

`bench/kinds`: 24 workers at three sites, 40 ms and 200 Mbit/s apart, a quarter of them five times slower. Single runs, with all the workers on four cores of a shared machine.

| System | Unknowns | Load, s | Submit to certificate, s | Sweeps |
| --- | --- | --- | --- | --- |
| `transport:side=1120,seed=24` | 10 million | 1.9 | 17.8 | 102 |
| The same, a worker killed at 8 s | | 2.3 | 15.1 | 71 |
| `transport:side=400,flow=gyre,seed=24`, a site's lead killed at 5 s | 1.3 million | 0.9 | 8.6 | 360 |

## PageRank

`bench/side-by-side` on 32 quiet cores, against a threaded power iteration. Both run from the list of links to the answer. Medians of three, and the worst;
each run of `web` had a new seed.

| Graph | Freewheel, s | Sweeps | Power iteration, s | Steps |
| --- | --- | --- | --- | --- |
| `web:pages=10000000`, like a crawl | **1.58** (1.70) | 16 | 2.15 (2.54) | 100 |
| `web:pages=2000000`, with a damping of 0.99 | **1.66** (10.3 †) | 265 | 2.35 (2.92) | 808 |
| `web:pages=10000000,local=0` | 2.39 (2.53) | 21 | **1.07** (1.40) | 20 |
| R-MAT, 4 million pages and 67 million links | 1.61 (1.72) | 31 | **0.59** (0.66) | 27 |

† 8.6 s of that run went before its job began, [perhaps waiting for huge pages](pagerank-again.md#on-quiet-cores).

**We are the quicker on graphs with communities, and take two to three times as long on those with none.** There the power iteration is over in 20 or 30 steps,
and we spend about that long on reading, cutting and setting up.

On the riverbend fleet, by `bench/kinds`. Single runs on a shared machine.

| Graph | Cores for the 24 workers | Load, s | Submit to certificate, s | Sweeps |
| --- | --- | --- | --- | --- |
| `web:pages=10000000,seed=9`, a worker killed at 3 s | 12 | 24 | 10.4 | 103 |
| `web:pages=1000000,local=0,seed=9`, where the link is the limit | 6 | 5.8 | 14.5 | 392 |
