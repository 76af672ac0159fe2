# Storing less, and the rest of a job's end

**The problem.** At full size a new right-hand side took 5 to 8 s to be acknowledged, and the last snapshot 5 to 9 s. Each
syncs 16 GB or more on two machines, which is half a gigabyte for every disk, and sends half of that through the machine's own
cores while its workers sweep. `bench/timeline` was written to see this: it reads the workers' logs and says where a job's
seconds went.

## Packing

Seven eighths of a basin's right-hand side are zeros. Heads in float64 hardly compress at all, but a certificate at 1e-8 has
no use for their last 20 bits. So there are two parts. A vector is **trimmed** before it is frozen, and every blob is
**packed** on its way to a disk or a peer. Hashes are of the plain bytes, and what is certified is the trimmed vector itself,
so neither part is trusted.

| One block of 2 MB: share of its size, and ms to pack (a shared machine) | Right-hand side | Trimmed heads | Untrimmed |
| --- | --- | --- | --- |
| LZ4 | 0.16, 1.4 | 0.98, 3.2 | 1.00 |
| Zstandard, level 1 | 0.13, 2.2 | 0.81, 3.4 | 0.90 |
| Bytes shuffled, then LZ4 | 0.35, 2.6 | 0.63, 0.8 | 0.76 |
| Bytes shuffled, then Zstandard | 0.15, 7.9 | 0.63, 4.1 | 0.76 |
| **A mask of zeros, and offsets in as few bits as a group of 64 needs** | **0.13, 0.4** | **0.61, 1.1** | |

The libraries ran from Python, on heads from a real job, a right-hand side with the basin's zeros, and those heads with noise
added. Ours was timed on a like block. No one library suits both kinds of vector, and ours is sixty lines. A blob that would
not shrink by 30% stays plain, since a successor should not have to unpack its rows.

How coarsely to round follows from the matrix: an error in `xⱼ` reaches the residual through column `j`. Each group of 64 values gets
the quantum that adds 0.45 of the expected residual, which in squares costs a tenth. No value keeps fewer than 32 bits. It is
done only for symmetric systems in the 2-norm, where that reasoning holds, and is given up after three failed snapshots.
At first the column norms were found at every freeze, which took it from 9 ms a block to 13. They are now kept.

## Who gets the processor

While a snapshot that should pass is under way, a worker rests five times as long as each sweep took. The first limit on a
rest, 400 ms, broke the simulator's check that nobody stands still, in 3 seeds of 3,000; it is 120 ms. With 24 workers on 14 cores
the last call to the end took 0.28 to 0.39 s with rests, and 0.36 to 0.55 without. That is four jobs each, and only suggestive.
Later trials found no gain, and [the rests were removed](sick-machines.md#fewer-ways-to-hold-a-block-back).

A lead spaces its plans, by about 0.3 s at full size, and both the call and the site's tally used to wait for the next. They no longer do.

## What it gained

| Seconds | Before | After |
| --- | --- | --- |
| Side 1732, a quiet machine, three seeds: a new right-hand side is acknowledged | 0.30 to 0.43 | 0.17 to 0.24 |
| The same: from the last call to the end, six jobs | 0.35 to 0.66 | 0.27 to 0.35 |
| Full size, single runs: a new right-hand side is acknowledged | 5 to 8 | 0.7 |
| The same: from the last call to the end | 5 to 9 | 1.5 to 2.9 |

At full size the disks now take about 1.0 s, at 250 MB/s each, and so does the tally. What was left beyond that looked like
one slow disk. The logs showed instead 10 to 20 of 16,000 copies, on many machines, arriving up to 1.8 s after the rest.
We suspect lost packets, and did not prove it. The last few copies of a tallied snapshot are now also sent to a third machine.

## Tried, or weighed, and left

| Idea | Verdict |
| --- | --- |
| Start a re-solve from last night's heads by default | **No gain**: 3.86, 3.26 and 3.72 s against 3.70, 2.74 and 3.20 from zero, with 39, 29 and 44 sweeps against 45, 37 and 42. Splitting a guess into detail and coarse values cost up to 0.4 s more before the first sweep. `--from-job` remains, and `bench/nightly --warm` times it. |
| Huge pages for set-up | Warm, 128 MB took 7 to 19 ms against 94 to 125; fresh from the host, 750 to 820 against 1,150 to 1,210. But the job's set-up took the same 6.8 CPU-seconds either way, so they stay off. |
| Store the result as a difference from a checkpoint | Not built. The same bytes in all, and one blob would depend on another. |
| One file and one sync for each worker | Not built. The disks' rate is the limit, and not the number of syncs. |
| Overlapping snapshots, so that a miss costs little | Not built. By our runs' spread it would save about 0.15 s. [The accord](timing-snapshots.md) attacks the spread itself. |
| Commit the report and the result together; iterate before the acknowledgement; store from the freeze | All three were already so. |
