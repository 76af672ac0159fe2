# The runtime: memory, speed and threads

Figures are from one 32-core virtual machine that was shared with other work, often heavily.

## New memory is dear

| First touch of 256 MB | ms |
| --- | --- |
| Small pages | 208 to 273, once 645 |
| Huge pages that someone has just freed | 23 |
| Huge pages after three idle seconds | 539 to 872 |

The last row is the host's doing: this machine hands free memory back, and must then fault it in again. Set-up in the main
job spent 16 CPU-seconds on 24 workers that way. Touching that memory when the model is loaded would shorten the job, but
only by moving part of set-up off the clock, so we do not. Freed memory is merely kept for twenty seconds.

Allocators, on the algebraic set-up of 1.5 million unknowns in one process, two runs each:

| | Page faults | Set-up, s | Peak, MB |
| --- | --- | --- | --- |
| glibc | 162,000 | 0.55, 0.54 | 436 |
| glibc with high thresholds | 140,000 | 0.57, 0.53 | 438 |
| glibc with huge pages (needs a variable in the environment) | 8,600 | 0.68, 0.46 | 453 |
| mimalloc | 7,000 | 0.47, 0.38 | 510 |

With mimalloc for everything (17894e0) an idle worker took 22 MB, half of it barely used huge pages. With only arrays over
512 KiB there, it takes 13 MB, of which 11 are the program's file.

**Whether huge pages pay took two tries to settle.** With `MIMALLOC_ALLOW_THP=0`, real workers used *less* system time in four
comparisons of four: on the main job 19 against 33 CPU-seconds to load, and 8.8 against 11.9 to solve. But the machine then
had 12 GB free in fragments, which are never handed back, so small pages were warm and huge ones cold. On a machine of its
own we expected the opposite, and kept them at first. They were no faster there either, and are now off: see
[layered grids](layered-grids.md).

## Speed

Work is placed by speed, so a wrong figure costs sweeps. Speed is the processor's rate times the share of it that the
process gets.

The rate is the best pass of a small kernel that is bound by latency, since a busy hyperthread must not make equal machines
look different. Nine full-speed workers measured 1.53 to 1.68, and three with 1 ms in every 5 measured 0.32 to 0.33. It says
nothing of memory bandwidth or vector width, so it flatters an old machine.

The share is the whole process's CPU time over wall time, in a probe of 60 ms when the worker is idle. We once also watched it
during work, but there it depends on the placement that it was meant to decide; [the lead now goes by sweeps](placement.md).

Workers that share a core spoil each other's probes. With the better of the last two readings, 1,000 workers on 32 cores had
deciles from 0.51 to 1.07 among those at full speed. Chance can only lower a reading, so the best of the last four counts, and a
worker that has had a whole processor does not probe again for about two minutes.

## Threads

The protocol and all its sockets share one thread, with a short time slice so that it pre-empts at once. Numerics have
another, five steps nicer. We did not measure these two settings against their absence. Idle, a plain worker used 0.13 to
0.23% of a core, more in a period with a probe, and a lead 0.3 to 0.7%; that is the protocol's beat.
