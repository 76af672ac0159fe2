# Making ready for ten billion cells

**The problem.** They [had never run](ten-seconds.md#20-ten-billion-cells), and a try on 112 machines is dear. So we went as far as one machine can.
The province with its water table has 10.0 billion active cells at side 45,900 and seed 611201. The default cut gives 12,000 blocks of 835,000 cells.

All figures here are single runs on eight cores of a crowded machine.

## What was tried

| Question | Trial | Outcome |
| --- | --- | --- |
| What took 170 s in an earlier try? | `perf` of that store's census and cut | 220 processor-seconds, nearly all in the census. A site's 28 quick machines share that. The cut takes about 10 |
| Does anything count in 32 bits? | A province of side 500, in the far corner of a box of that side, on three sites. Its rows' numbers are over 2³³, and no fleet's had passed 2³² | Certified as 1.20346e-9, and recomputed as 1.20345e-9. A second night and the budget worked |
| Do 12,000 blocks fit in the catalog and in a request? | The real layout as far as its refusal, and a small basin in that many | Yes. That basin's job made no report in 60 s, with 2,000 blocks on each thread |
| What does it really take? | Blocks of that size, in models of 10 and 33 million cells, for three nights. The figures are the slope between the two | Below |

| Bytes a cell | Used | Admission asked | It now asks |
| --- | --- | --- | --- |
| Memory, with no standbys | 170 | 223 | 192 |
| Disk, for two copies of the model and one job | 102, and 14 for each later night | 236 | 198 |

The last two columns come from the refusal and the formulas.

## What was changed

| Change | Why |
| --- | --- |
| From 100 million cells, units above a grid's blocks count at 0.55 of their work, and a packed confined cell at 17 bytes less | A site's quick machines offer about 800 GB. With 750 asked, the quickest could take only 6% more than the mean, and relief had no room |
| A steady aquifer's tile is not charged for storage on disk | The model needed 22 GB free on each machine, of about 25 |
| A top of three tiers or more takes ten children | A site with 2.4% more than an even share has over 4,096 blocks, which gave every site another tier. We did not measure what that would have cost |
| A zone is sought only in the tiles beside it | Each block whose rows it crossed went through all of its cells: about 130 blocks at this width |
| `bench/fleet check` takes a square for each core, and ends its squares where sites do | The balance takes 6 µs a place, so 10 s of 896 cores. By reading, its 100 s at two billion were that search, one square at a time, and border squares on the slow links |

At first the lower estimate held for every size and layer. A tester's small models with no confined layer were then admitted and ran out of memory, in 8 jobs of 9 at the least limit that took them.
So smaller models have the old estimate again. No large model has been run at its least limit.

Standbys and spares needed nothing, by reading. Standbys stop at three quarters of the memory, and a disk takes spares only with 14 GB free, which leaves the slow machines'.

## Cheaper nights

Samples of `perf` in two warm nights of 16 million cells, of 35,000 in all.

| Change | Before | After |
| --- | --- | --- |
| A block proves once that its rows are its own, and not for each run | 315 | 0 |
| A result's difference is taken and added piece by piece, with no plain copies | 2,400 on the threads for blobs and disks | 1,570, or 1,990 at the first run's crowding |

Packing with a routine for each width was 1.6 times as fast, which is 0.05 s of a night at full size. That is not worth 88 routines, and it was dropped.

**A wrong guess.** We took the 130 to 185 MB/s that machines send as a night begins for the last night's spares. It is the night's own forcing: 1.85 bytes a cell for each copy, so 100 MB of each machine's, which are sent in 0.8 s.
Acknowledgement waits for those, so it cannot come within a second on such a network.

## A forcing that waited for its rows

On the second fleet of 111 machines, two warm nights were acknowledged after 62 and 46 s, for 6 on the first. We have the logs of the earlier night.
All but 76 blocks had their forcings within 5 s. Those began at 59 s, on hosts that had had their rows all along. Meanwhile one machine with flapping links, which swept nothing, stored rows and forcings at a trickle.

Our reading is that it had become those blocks' home, and a forcing was always made at the home, which first fetched 3 GB of rows. Now a worker that has the rows makes it, by choice the host.
No test stages that, and no fleet has run it.
