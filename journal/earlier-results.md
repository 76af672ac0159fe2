# Earlier results

The lab's figures up to `c3f1440b`, as they were written down. [The manual](../docs/results.md) has the current ones.

The main job is the basin of side 1732 (24 million unknowns), in 96 blocks on 24 workers of one core each. They sit at three
sites, with 40 ms of delay each way and 200 Mbit/s between each pair, and a quarter of them are five times slower.
The time runs from submit until the client has a certified, stored result, set-up included.

## Real aquifers

The *province* is the basin with a coast, layers that end and hills, at side 2340, with about 25 million active cells. `linear` is confined, `drains` adds drains and rivers
that switch off, and `table` a water table too. It is loaded from Zarr. `55860e6` and `857c546` took turns on one idle 32-core virtual machine, on three seeds that had never
been run. Each figure is one run of `bench/nightly`, none was left out, and every answer was recomputed independently.

| Seconds | Seed 8101 | 8102 | 8103 | Median | Load, median | Bytes an active cell |
| --- | --- | --- | --- | --- | --- | --- |
| Basin, at `55860e6` | 3.11 | 2.58 | 2.09 | 2.58 | 3.5 | 331 to 338 |
| **Basin** | 2.25 | 2.61 | 2.22 | **2.25** | 2.0 | 267 |
| Province, `linear`, at `55860e6` | 14.36 | 12.10 | 14.01 | 14.01 | 6.9 | 636 to 685 |
| **Province, `linear`** | 3.51 | 2.92 | 3.65 | **3.51** | 3.5 | 334 to 363 |
| **Province, `drains`** | | | 8.04 | | 7.2 | 580 |
| **Province, `table`** | 10.82 | 8.80 | 9.34 | **9.34** | 9.6 | 690 to 725 |

The basin's two medians are within the noise of each other. Seed 53, which was slow, took 2.64 s, and seed 8102 with a worker killed 2.62 s, in one run each.
The older build was held only to 1e-8 of `b`, and left 1.6e-8 to 1.8e-8 of the outer flows. It was not run again on `drains` and `table`, where an independent review
had measured 131 and 179 s on another seed.

The next night is no quicker yet. At `6c7d726`, on seed 7002, `linear` took 3.3 s for the first night, 5.0 for the next and 3.8 from the last heads, of which about 2 s went before the solve began.
`table` took 9.8, 11.6 and 8.0 s. **With `drains`, the night from the last heads had not ended at its limit of 40 s**, and two sites had changed their leads. We have not found why.
The same three nights at `4a3462c` took 7.3, 7.8 and 5.0 s, unchecked, with no mend aimed at it.

At `0b73b60`, once [the upper tiers no longer built their levels again](ground-in-shares.md), on the new seed 8301 and an idle machine. Each figure is one run, and every answer was recomputed.
Faults struck at a residual of 1e-4. Runs differ by more than the faults cost, since two with a fault were quicker than the one without.

| Seconds (sweeps) | `drains` | `table` |
| --- | --- | --- |
| The first night | 7.8 (39) | 7.3 (33) |
| The next night, from no guess | 7.4 (36) | 8.0 (38) |
| The next night, from the last heads | 4.5 (24) | 5.0 (24) |
| With `--max-error 0.001` | 12.7 (70), bounded to 4.4e-4 m | not run |
| A worker killed | 6.2 (36) | 7.9 (35) |
| The coordinator killed | 7.9 (52) | not run |
| A worker stalled | 6.6 (40) | not run |
| Bytes an active cell | 487 | 521 |

Two more seeds of `table`, at `d68074f`, took [7.8 and 6.8 s](transient-runs.md#measured) for the first night. The README's row is of those three.

`bench/hard-ground` certified all four of its landscapes of 24 million cells with the default settings, on six cores of a busy machine. The lowland took 19 sweeps, with 82% of its drains running, the failing wells 37
and the drought 36, though at that size only 2% of its rivers lose contact. **The mountains, nine tenths dry, stepped down to Newton's steps**, and took six times as long as the wells.

Single runs at `4a3462c`, on seed 8102: a province whose box is 85% inactive took 2.36 s and 350 bytes an active cell, and the basin on the ideal fleet 1.74 s.
**A province of gravel channels in clay was not certified within its limit of 22 s.** It reached 1.6e-8 in 9.7 s and stayed there, at three times its bound on rounding.
[That has been mended](the-floor.md): the same model was then certified and checked in 8.1 s, in one run on a heavily loaded machine.

### Thirty seeds, the best rival, harder ground and faults

These were measured on two idle 32-core virtual machines, one for each table. The code is that of `c778917`, before it was rebased onto others' changes to storage and the protocol.
The seeds were new, but for 53. Each figure is one run, none was left out, and every answer was checked.

| Seconds, in turns | Seed 53 | 15101 | 15110 | 15111 | 15120 | 15121 | Median | Worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Freewheel** | 2.29 | 2.21 | 2.33 | 2.23 | 2.55 | 2.34 | **2.31** | 2.55 |
| `layered-wan` | 3.61 | 3.80 | 3.59 | 3.81 | 3.54 | 3.40 | 3.60 | 3.81 |

So the rival takes 1.56 times as long, against a mark of 2.5. Over **30 seeds**, 53 and 15101 to 15129, Freewheel took 2.03 to 2.82 s and 17 to 26 sweeps. The median is 2.30 s and the worst 1.22 times that, against a mark of 1.4.
The worst is still ahead of the rival's best, though the rival ran on only six of them. Loading took 1.9 to 2.6 s.

| Seconds | Seed 15201 | 15202 | 15203 | Median | Mark | |
| --- | --- | --- | --- | --- | --- | --- |
| **Basin** | 2.42 | 2.38 | 1.92 | **2.38** | | |
| more with `--kill worker` | 0.23 | 0.57 | 0.78 | 0.57 | 0.7 | met by the median |
| more with `--stall worker` | 0.39 | 0.47 | 1.01 | 0.47 | 0.7 | met by the median |
| more with `--kill coordinator` | 0.92 | 0.56 | 1.19 | 0.92 | 0.7 | **missed** |
| `--fleet ideal` | 1.90 | 2.09 | 1.86 | 1.90 | 0.65 of the next row | **missed**: 0.73 |
| the same at `55860e6` | 1.65 | 2.61 | 2.87 | 2.61 | | |
| **Province, `linear`** | 3.21 | 2.83 | 3.10 | **3.10** | | |
| for each active cell, over the basin | 1.22 | 1.27 | 1.61 | 1.27 | 1.5 | met by the median |
| bytes an active cell | 349 | 375 | 368 | 368 | 350 | **missed** |
| its load | 3.9 | 3.5 | 3.4 | 3.5 | | |
| more with a fault: a worker killed, the coordinator killed, a worker stalled | 0.58 | 0.70 | 0.59 | | 0.7 | met, in one run each |
| `--model channels`, by `grid-tiers` | 6.17 | | | | 3 times the basin | met: 2.5 times |
| `--model contrast`, by `tiers` | | | 6.63 | | 3 times the basin | **missed**: 3.5 times, or 2.8 times the basin's median |
| `--model mesh --side 1120`: 10 million unknowns | | 3.71 | | | 0.6 of the next row, and 550 bytes | **missed**: 0.82, and 648 bytes |
| the same at `55860e6` | | 4.50 | | | | 808 bytes |

No run stepped down. The older build's two slow runs on the ideal fleet took 30 and 38 sweeps. Where it met no slow place, it was the quicker, because [its cycle and set-up were cheaper](frame-set-up.md).

### The basin, in turns with `55860e6`

With all of the above together, and jobs able to run side by side, on one idle 32-core virtual machine and four new seeds. Each figure is one run, and none was left out. Every answer was recomputed.

| Seconds | Seed 9401 | 9402 | 9403 | 9404 | Median | Re-solve, median | Load, median | Bytes an unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `55860e6` | 2.78 | 3.08 | 2.50 | 2.52 | 2.65 | 2.13 | 4.2 | 338 to 347 |
| **Now** | 2.58 | 2.52 | 2.48 | 2.27 | **2.50** | 1.86 | 2.5 | 281 to 285 |

The job's median lies within the older build's range, so only the re-solve, the load and the memory are gains.

## The basin

![Residual against time](earlier-results.png)

Unless it names another commit, every figure from here on was measured at `052c589`, on three seeds that had never been run before.
Later fixes, one of them to placement between a job's runs, were not timed here.
The two tables of seconds each come from one otherwise idle 32-core AMD EPYC virtual machine (AVX2), with emulated links.
Each figure for a seed is one run, and no run was repeated or left out.
Each of Freewheel's certified answers was fetched, and its residual recomputed by code that shares nothing with the solver.
The rivals recompute their own, and store nothing.

## Against the rivals

The `baseline` commit, Freewheel and the rivals took turns, in that order.

| Seconds | Seed 141 | Seed 142 | Seed 143 | Median | Worst | Over Freewheel's median |
| --- | --- | --- | --- | --- | --- | --- |
| **Freewheel** | **2.23** | **2.34** | **1.78** | **2.23** | **2.34** | |
| its sweeps | 21 | 22 | 19 | 21 | 22 | |
| its re-solve, for another night | 1.86 | 2.61 | 1.64 | 1.86 | 2.61 | |
| Hand-written two-level Schwarz (`two-level`) | 20.14 | 21.67 | 20.78 | 20.78 | 21.67 | 9.3 |
| its solve alone | 14.61 | 16.27 | 15.05 | 15.05 | 16.27 | |
| PETSc CG with BoomerAMG, tuned for the links (`amg-wan`) | 35.93 | 34.84 | 34.98 | 34.98 | 35.93 | 15.7 |
| The same with no delay or slow worker, tuned for that (`amg-tuned`) | 7.56 | 6.77 | 6.61 | 6.77 | 7.56 | 3.0 |
| The `baseline` commit, `e8e63dd`, stopped uncertified | over 200 | over 200 | over 200 | over 200 | | over 89 |
| its residual by then | 4e-4 | 5e-4 | 8e-5 | 4e-4 | 5e-4 | |

The rivals' best times ever seen, on another seed, are 17.9, 34.5 and 4.6 s. Against those the ratios are 8.0, 15.5 and 2.1.

**The strongest rival is `layered-wan`**: lockstep CG on a multigrid of our own family, written so that an iteration crosses the links once. It needs
a full box of eight layers, is told which workers are slow, stores nothing and survives nothing. [It has since run in turns with later code](#thirty-seeds-the-best-rival-harder-ground-and-faults). An independent review ran it in turns with `55860e6`:

| Seconds | Seed 53 | Seed 40711 | Seed 82203 | Median | Worst |
| --- | --- | --- | --- | --- | --- |
| Freewheel | 4.2 | 2.0 | 2.2 | 2.2 | 4.2 |
| `layered-wan` | 3.8 | 4.6 | 3.6 | 3.8 | 4.6 |
| The same, not told of the slow workers | 6.6 | 8.0 | 6.6 | 6.6 | 8.0 |

The first table's ratios are not the worth of asynchrony alone. Freewheel knows that the basin is a layered grid, and uses
[a cheaper cycle](layered-grids.md) for it. BoomerAMG and our lockstep mode use algebraic hierarchies.
[Other systems](other-systems.md) has the figures without that help.

**Some basins are slower than these three.** At an older commit, about one in six had [a place that converges slowly](slow-places.md).
Seed 53 has one on the border between two sites, so we ran it too, once: **4.76 s** and 67 sweeps, and 3.91 s for the re-solve.

## Faults and other settings

On the second machine, with options of `bench/nightly`. Ratios are to the same seed's undisturbed run.

| Seconds | Seed 141 | Seed 142 | Seed 143 | Median | Worst | Ratio: median (worst) |
| --- | --- | --- | --- | --- | --- | --- |
| **Undisturbed** | **2.34** | **2.13** | **2.43** | **2.34** | **2.43** | |
| its re-solve | 2.06 | 1.98 | 1.85 | 1.98 | 2.06 | |
| `--kill worker` | 2.49 | 2.66 | 2.87 | 2.66 | 2.87 | 1.18 (1.25) |
| `--kill coordinator` | 2.91 | 2.91 | 2.92 | 2.91 | 2.92 | 1.24 (1.37) |
| `--stall worker` | 2.59 | 2.66 | 2.73 | 2.66 | 2.73 | 1.12 (1.25) |
| `--slow-down 2` | 3.81 | 3.63 | 3.38 | 3.63 | 3.81 | 1.63 (1.70) |
| `--mbit 22` | 2.01 | 2.30 | 2.41 | 2.30 | 2.41 | 0.99 (1.08) |
| `--fleet ideal`: no delay, no slow worker | 1.83 | 1.60 | 1.68 | 1.68 | 1.83 | 0.75 (0.78) |
| `--climate wet` (18 to 20 sweeps) | 2.16 | 2.10 | 1.98 | 2.10 | 2.16 | 0.92 (0.99) |
| `--method lockstep`: algebraic multigrid under CG, in step | 7.49 | 8.05 | 7.39 | 7.49 | 8.05 | 3.20 (3.78) |
| Undisturbed at the earlier commit `8e049f2`, run first in each turn | 2.06 | 2.29 | 2.04 | 2.06 | 2.29 | 0.88 (1.08) |

Each fault struck halfway, when the client first saw a residual under 1e-4. That was 1.1 to 1.4 s after submit.

The noise is some tenths of a second: seed 143 took 1.78 s on one machine and 2.43 s on the other.
The earlier commit's median is 0.28 s better, and three runs each cannot tell whether that is the code, the order or chance.
So the last code then took turns with it on a third such machine, in the other order and on five more seeds. The gap was 0.12 s, and still within the noise; we have found no cause for one.

| Seconds | Seed 161 | 162 | 163 | 164 | 165 | Median |
| --- | --- | --- | --- | --- | --- | --- |
| `a283ef3`, first | 2.55 | 2.22 | 2.27 | 2.22 | 2.28 | 2.27 |
| `8e049f2`, second | 2.12 | 2.46 | 2.24 | 2.04 | 2.15 | 2.15 |

## The marks

| Mark | Limit | Median | Worst | |
| --- | --- | --- | --- | --- |
| A fifth of `amg-wan` | 7.00 s | 2.23 | 2.34 | met, also by seed 53 |
| A third of `two-level` | 6.93 s | 2.23 | 2.34 | met, also by seed 53 |
| Re-solve: a quarter of `two-level`'s solve | 3.76 s | 1.86 | 2.61 | met; **seed 53 misses it**, with 3.91 |
| Ideal fleet: no slower than `amg-tuned` | 6.77 s | 1.68 | 1.83 | met; the two ran on different machines |
| 22 Mbit/s | 1.5 times | 0.99 | 1.08 | met |
| A worker killed | 1.5 times | 1.18 | 1.25 | met |
| The coordinator killed | 1.5 times | 1.24 | 1.37 | met |
| A worker stalled for good | 1.5 times | 1.12 | 1.25 | met |
| Two more workers turn slow | 1.4 times | 1.63 | 1.70 | **missed** in two runs of three; the third gave 1.39 |
| Memory | 400 bytes an unknown | 343 | 385 | met; the worst is a fault run's. **Lockstep takes 421 to 433** |

Two workers that turn slow cost 1.0 to 1.5 s, more than one that dies. The passing snapshot is called 0.8 to 1.4 s later,
and then takes 0.4 to 0.7 s to sum its residual, where it otherwise takes 0.3.

## Where the time goes

In the runs beside the rivals:

| Seconds | Seed 141 | Seed 142 | Seed 143 | Seed 53 |
| --- | --- | --- | --- | --- |
| Set-up and iteration, until the passing snapshot is called | 1.71 | 1.82 | 1.31 | 4.23 |
| Freezing, exchanging borders and summing the residual | 0.31 | 0.30 | 0.26 | 0.30 |
| The rest of storing on two machines | 0.00 | 0.01 | 0.01 | 0.03 |
| Starting the client, committing and answering | 0.21 | 0.21 | 0.20 | 0.20 |
| Loading the model, which is not on the clock | 3.08 | 3.28 | 3.20 | 3.18 |

From the call to the answer takes about 0.5 s. The first live estimate comes after 0.85 s, and then loses a digit
every 0.11 to 0.16 s. The true residual is [larger than that estimate](timing-snapshots.md), so the iteration runs on a little past the tolerance.

A virtual machine that hands free memory back to its host can add seconds to set-up. These keep their memory, and we
touched 48 GB of it once before the first run, for the rivals and Freewheel alike.

## Other jobs

Each is one run on a machine of the same kind, with every answer checked.

- `bench/flood --seed 143` offers [164 times what its 2.5 Mbit/s links carry](pacing.md), and certified in 62 s. It **missed both its marks**:
  the worst link spent 79% of its time on fresh values, against 80%, and their age at the 99th percentile was 1.18 times the limit.
- At the older commit `afccb6e`, `bench/scenarios --seed 73` certified 100 [scenarios](../docs/series.md) of 10 million unknowns in 148 s,
  with a worker killed on the way: **2,434 an hour**.

## Earlier medians

On machines of the same kind, `afccb6e` took 2.12 and 2.23 s on seeds 71 to 73, and `737bdbd` took 2.44 s.
On seeds 81 to 84, `bb57ff4` took 2.51 s and `afccb6e` 2.62 s. Of two commits that took turns, the one that ran second was the slower both times.

## To repeat it

    sudo bench/race --seeds 141 142 143          # the README's table
    bench/nightly --seed 141 --kill worker
    for seed in 141 142 143; do bench/nightly --seed $seed --history $seed.json; done
    bench/results-plot 141.json 142.json 143.json \
        --rival "PETSc + BoomerAMG, ideal fleet" 7.56 6.77 6.61 \
        --rival "Two-level Schwarz, same links" 20.14 21.67 20.78 \
        --rival "PETSc + BoomerAMG, same links" 35.93 34.84 34.98

The rivals are in [`bench/rivals/lockstep`](../bench/rivals/lockstep/README.md).
