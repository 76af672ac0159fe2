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

The share is the whole process's CPU time over wall time while there is work, read by the protocol's thread so that a long
task does not hide it. Six workers throttled in mid-job each showed a fall after 0.04 to 0.14 s, and were within 20% of the
right figure after 0.13 to 0.2 s.

At a load of 90 on 32 cores, speeds swung tenfold and the leads chased them. Now each change of direction doubles the time
over which the share is averaged, up to 3 s, and each steady reading halves it. An idle worker probes for 60 ms, at random
moments and ever more rarely, so that one which was slow can earn work again.

## Threads

The protocol and all its sockets share one thread, with a short time slice so that it pre-empts at once. Numerics have
another, five steps nicer. We did not measure these two settings against their absence. Idle, a plain worker used 0.13 to
0.23% of a core, more in a period with a probe, and a lead 0.3 to 0.7%; that is the protocol's beat.
