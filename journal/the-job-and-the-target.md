# The job, the number and the baseline

## The job

A layered groundwater system of 2 billion unknowns is solved each night on 3,000 machines at three sites, joined by
200 Mbit/s links with 40 ms of delay each way. A quarter of the machines are five times slower. **The number is the wall time
from submit to a certified, durable result**, set-up included, as a client sees it. Second is the re-solve: the same matrix
with another night's right-hand side.

`bench/nightly` is the stand-in that fits one 32-core machine: side 1732 (24 million unknowns), 96 blocks, 24 workers of
one core each, behind the same links.

## The target

Lockstep solvers on the same links, with the best times that anyone has seen for them:

| Rival | Fleet | Set-up + solve | Best seen |
| --- | --- | --- | --- |
| PETSc CG with BoomerAMG, tuned for the links (`amg-wan`) | riverbend | 16 + 20 s | 34.5 s |
| A hand-written two-level Schwarz method (`two-level`) | riverbend | 7 + 14 s | 17.9 s |
| PETSc CG with BoomerAMG, tuned (`amg-tuned`) | no delay, no slow machine | 2.9 + 2.4 s | 4.6 s |

The aim is that slow links and slow machines cost nothing: to take on riverbend what PETSc takes on the ideal fleet.

## What is on the clock

Everything that depends on the solver: building every hierarchy, iterating, the snapshot, syncing the
result on two machines, the commit, and starting the client program. Two things are left over from `load`, and we chose
them on purpose:

- The rows of the model loaded last **stay in memory**, checked to be well formed, as the rivals' assembled matrices do when their clocks start.
- Workers have measured their speeds, and blocks were placed by them.

We considered touching the memory that set-up will need while the model loads. On our virtual machine fresh pages cost
0.8 to 3 ms a megabyte, about 650 ms a worker. We did not, because it would move a cost of set-up off the clock.

## The baseline

Commit `e8e63dd`, tagged `baseline`, is the first that ran the job end to end. Its blocks run one algebraic multigrid
cycle a sweep, and there is no coarse level.

| Side 1732, riverbend, seed 1 | |
| --- | --- |
| `seconds` | 422 (2,618 sweeps) |
| `resolve_seconds` | 456 (4,106 sweeps) |
| `load_seconds` | 10.5 |
| `bytes_per_unknown` | 538 |
| relative residual, certified and by the reference check | 6.983e-9 and 6.983e-9 |

That is one run, on a machine that other work kept at a load of 60 to 90, so the times are too long, perhaps by half. The
sweep counts are the lesson: about a digit in 330 sweeps, three times worse than the design's model at side 768, as one
expects when the error must cross a larger basin one overlap at a time.

We had guessed that a quiet machine would halve that time. It did not, on seed 71 at least: there the baseline stood at 7e-6
when it reached a limit of 330 s.

## Where we stand

Medians of three new seeds on a quiet machine, taking turns with the rivals. [The results](earlier-results.md) have every run of the last row.

| Commit | Seeds | Seconds (worst) | Re-solve | Sweeps | `two-level` | `amg-wan` | `amg-tuned`, ideal fleet |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c5dee2f` | 51 to 53 | 5.83 (8.11) | 5.80 | 100 | 21.2 | 34.3 | 7.2 |
| `afccb6e` | 71 to 73 | **2.12** (2.44) | 1.91 | 22 | 21.4 | 35.6 | 6.8 |
| `052c589` | 141 to 143 | 2.23 (2.34) | 1.86 | 21 | 20.8 | 35.0 | 6.8 |

The aim is met: riverbend takes us a third of what the ideal fleet takes PETSc. Slow links and slow machines still cost
something, since our own time on the ideal fleet is 1.74 s.

**The first two rows overstate the gain between them**, because the first drew two slow basins and the second none. Seed 53, run at
both commits, went only from 5.83 to 5.27 s. Seeds 51 and 52 went from 8.11 and 3.07 s to [2.83 and 2.74](placement.md), at a commit in between.

One mark is missed: two workers that turn slow halfway cost 1.64 times, against 1.4. The first row met it, at 0.93, but only
because its undisturbed runs were so uneven. The loss is 1.3 to 1.6 s, and a job of 2.1 s allows 0.85.

After the last fixes, `737bdbd` took **2.44 s** (worst 2.47) in turns with `afccb6e`, which took 2.23 (2.24). With the order reversed the later code
was 0.1 s the quicker, at 2.51 s, so whichever runs second seems to lose. Slowed workers then cost 1.74, 1.15 and 1.09 times.
At `052c589` they cost 1.63, 1.70 and 1.39 times.
