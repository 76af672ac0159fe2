# Making a move cheap

**The problem.** A lost worker cost a night a third more, and [most of that was its successors' set-up](faults-in-the-forecast.md#what-is-left).
On the real fleet [a block that was moved off a slow machine stood still for 0.8 to 3.7 s](where-the-time-goes.md#what-that-shows). So relief had to guess whether enough sweeps were left to pay for that, and at times left a machine that was five times slower alone.

## The options

| Option | Why, or why not |
| --- | --- |
| Send the iterate with the block | Spares the settling and not the set-up, and a dead host sends nothing. Not built |
| Run every block twice | There are no cores for it below 200 machines |
| Route each letter to both hosts | Every worker would need the standbys' routes. The host has all of a unit's letters already, so it passes them on |
| **A second copy of the unit, whose own letters are held back** | Letters are states, so to take over is only to post the latest. The numerics know nothing of it. Built |

A *warm* standby is set up while no job runs, on half of the threads, under the model's own right-hand side. A *hot* one sweeps too, and takes over once its residual is within twice the host's.
The old host then becomes the warm standby, so a move back is cheap as well.

Relief in mid-run is now one rule: a host whose sweep is 15% longer than the site's gives up the excess. That is 30% without warm standbys, and doubles with each move in a job.
The estimate of the sweeps that are left, the limit on moves and the planning for the next run are gone. A block that goes to its mirror gets a new mirror by pace, where it used to take its slow old home.
With standbys a takeover costs half as many sweeps, so silence is suspected in half the time.

## Simulated

By `bench/nights`, one run each, on a machine with four times as much work as cores. The protocol's own work is timed, so the calm night varies by a few percent.

| Seconds, and times the calm night | `f0ce2ffa` | With standbys | Mark |
| --- | --- | --- | --- |
| The calm night | 7.33, 7.41 | 7.15, 7.15, 7.26 | |
| A worker is killed | 9.36: 1.28 | 7.94: **1.09** | 1.15 |
| It falls silent | 1.33 to 1.37, earlier | 7.74: **1.08** | 1.15 |
| It pauses for 2 s | 1.13 to 1.17, earlier | 7.96: **1.10** | 1.15 |
| It gets a fifth of its processor | 1.13 to 1.23, earlier | 7.89: **1.09** | 1.15 |
| It is five times slower, and its vitals do not show it | 10.92: 1.49 | 7.53: **1.04** | 1.15 |
| It falls silent during the last snapshot | Not run | 10.51: 1.45 | 1.3 |
| A lead falls silent | 24.0: 3.2 | 18.5, 20.7: 2.6, 2.9 | 1.3 |

The parts were not timed one by one. From a kill until the middle block had joined took 2.5 s before, and 0.6 s with warm standbys. A silent worker is noticed after 0.4 s, for 0.7.
A lead's successors have all joined 1.8 s after its silence, and the rest is [N900](bugs/N900-a-silent-lead-leaves-border-blocks-tied.md). The coordinator, the weathers and larger fleets were not run again.

**The cost** is memory: up to twice the set-up, within three quarters of a worker's limit. One more set-up's processor time goes into the first idle seconds after a model's first job.

## What failed

- **Taking over as soon as the standby had settled.** Its own test compares its changes with its neighbours', and passed after two sweeps. The job went back from 3e-8 to 2e-5. Hence the comparison with the host's residual.
- **A pace of sweeps over all stepping time.** Late in a job most blocks rest and the middle blocks do not, so their hosts seemed many times slower, and hundreds of blocks moved. Upper units now count as a part of the threads.
- **Hot standbys for every change of home.** A relieved host had under half of an even share, was given blocks back, and spent ten seconds on their standbys while its own stood still: 37 s for 19. Measured paces now overrule idle speeds until the job ends.
- **Moving blocks as a run ends.** Those whose standbys were not ready were set up at the next run's start, which we took to be why one calm night began 0.3 s late. They now wait for that start, and are set up meanwhile.
- **Setting up under the last job's right-hand side.** A generated one is deleted a second after its job, when half of the standbys had begun.
- **Counting all set-ups after a loss, in the scene that shows successors to need none.** It found 5 for 0 once other changes were merged. A trace showed that relief had just moved those five blocks. The scene now has six machines for four, so that there is no relief, and still demands 0.

## What is left

- `lateness.rs` still judges a worker by its vitals. It also covers small jobs, set-up, snapshots and crawling leads, which the pace does not see.
- A lead still relays its site on one thread, and noticing silence still grows with the site.
- Time steps, jobs with their own matrix and sites with guests have no warm standbys. Nothing here has run on a real fleet.
