# PageRank, and graphs with no short cuts

The mark was to be no slower, on one machine, than a threaded power iteration. `bench/rivals/power.c` is a good one: it keeps only
the pattern, in four bytes a link, and its threads share one vector. We store twelve bytes a link, pass rings, and certify.

This is the first attempt, which missed. [The second](pagerank-again.md) builds on it.

Counts from "the model" are of a small C program that swept 12 blocks of a 600,000-page `web` in step, to 1e-8. They are exact.
`web` has sites, and some are traps; `local=0` has neither. The power iteration takes 100 and 20 iterations on them.

## Dangling pages cost nothing

Their surfers jump by the teleport weights, which adds a multiple of `c` and so only scales `x`. We return the unscaled `x`, because
that is the vector whose residual was certified.

## Do not partition a small world

The graph partitioner first makes the pattern symmetric, with every thread reading every entry, then grows clusters that hubs swallow,
and then finds that no overlap is affordable. A dozen steps of breadth-first search from 32 rows now see the exponential growth
beforehand. Blocks are runs of rows, and a ring holds only the columns that its block uses. The price: a crawl in shuffled order is
treated as if it had no sites. Label propagation might find them, and was not tried.

## A wrong guess: lingering in the cache

We expected to gain by repeating each short run of rows while it was in the cache. The slow errors are whole traps and the total score,
which no short run sees.

| In the model | `web`: sweeps (passes over the rows) | `local=0` |
| --- | --- | --- |
| Gauss-Seidel | 63 | 64 |
| Runs of 64, repeated up to 8 times | 61 (73) | 64 (72) |
| Runs of 4,096 | 44 (86) | |
| Rescaling `c` by the total score, as the power iteration does | 56 | **20** |
| Momentum of 0.2 where a row keeps its sign | 40 | 42 |
| **Over-relaxing such rows by 1.4** | **29** | 44 |
| By 1.5; by 1.6 | 36; 55 | 39; 43 |
| By 1.5, with the rescaling | 35 | 36 |

Over-relaxing needs no message, so it stayed. Rescaling needs a live sum over all blocks, and was left for [later](pagerank-again.md).

The first over-relaxation diverged on a directed cycle, in both directions. With the sweep, each row passes on 1.4 × 0.85 of its step, and a
wave grows within one sweep; such rows are now never over-relaxed. Against it, the growth is from sweep to sweep, and a ceiling on each
window's residual stopped it. With both guards the real thing took 40 to 45 sweeps on one worker.

## The kernel was bound by branches

Plain rows in double precision (f21a1f8) cost 70 ns each on a shared machine, and the power iteration's 55, though it reads a third of
the bytes. Both mispredict the end of nearly every row. Rows sorted by length, sixteen abreast, in four bytes an entry, cost 18 ns, and the
exact residual that they need at every eighth pass adds 4.

## And then it was slower

Ten million pages on 32 quiet cores, from the list of links to the answer. The first two rows are single runs.

| | Seconds | Of which reading and cutting | Sweeps |
| --- | --- | --- | --- |
| Plain rows, 64 blocks | 6.4 | 3.7 | 61 |
| Plain rows, 32 blocks | 5.3 | 1.5 | 72 |
| Sixteen abreast, 32 blocks (98cb7cb) | 7.0 | 1.1 | 124 |
| The power iteration | 2.5 | 0.1 | 100 |

We had tuned the kernel on one thread. On 32, a sweep took 48 ms against 53. By our count it moves some 500 bytes a row, mostly for the rings, so memory is the limit. And the
sweeps nearly doubled: presumably quick blocks repeat themselves on old rings, and late news trips the ceiling. So, with 2.5 million pages on 8 workers of a shared machine, single runs:

| Passes a sweep | Blocks | Guard | Sweeps | Processor seconds |
| --- | --- | --- | --- | --- |
| 1 | 8 | ceiling | 69 | 13.5 |
| 1 | 32 | ceiling | 59 | 9.4 |
| 3 | 32 | ceiling | 40 | 12.7 |
| 2, 3, 5 | 32 | none | 35, 32, 38 | 10.9, 12.5, 14.6 |
| **2** | **32** | **growth between the two passes** | 47 | 8.2 |

Side by side there, we take 7.1 s and the power iteration 5.1. **The mark was missed**, and by far more where no link is local.

Scratch arrays over 256 MB went to temporary files, whose pages one thread fills. They now stay in memory up to a thirty-second of what is free.
Huge pages for them took a third of all the processor time on our shared virtual machine, and were dropped.

With a damping of 0.99 the blocks had tried multigrid, and two million pages were not done in 12 s. Relaxation took 11 s then, so a small world now
gets it down to 0.998.

## On the slow links

Ten million pages on the riverbend fleet, in single runs on a shared machine:

| | Seconds |
| --- | --- |
| 48 blocks, one pass a sweep | 10.3 |
| The same with a worker killed | 37 |
| 120 blocks and two passes, without and with a kill | 24, 31 |
| **48 blocks and two passes, with a kill** | **14.6** |

Small blocks suit the cache but not the link, since each gets its own copy of a value, so they are used only within one site. A successor used to join after 16 sweeps, which here
leaves it at about 1e-3 and sets everybody back. It now goes on while it gains, for up to 24 more, and only with this kernel. The runs above had neither limit, and without them the simulator (seed 475) found four slow successors that were silent until the job was taken for stuck. Each of these runs also had blocks moved, 2 to 22 of them, which blurs the comparison.
