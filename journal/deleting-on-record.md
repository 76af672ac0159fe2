# Deleting on record, and numbers that outlast a restore

**The problem.** Workers deleted whatever the catalog did not name, and numbers followed etcd's revision. So a backup of etcd that was accepted deleted later results and gave their numbers out again.
[X9](bugs/X9-confirmation-told-before-it-is-remembered.md) tried for four rules to have every backup refused, and proved that it cannot be. On `c3f1440b`, forgetting the one worker that refused a backup deleted a confirmed result, and so did removing one job's key from etcd.

## Numbers

| Option | Why not |
| --- | --- |
| A random epoch in each number | Numbers must rise, since jobs, snapshots and runs are ordered by them, and must stay under 2⁵³. Random leaps alone leave a chance of a clash even in a cluster whose clocks are right |
| Raising the numbers in a `restore` command | It does nothing for a backup that is put back by other means, which is the bug |
| The clock at each reservation | Every hundred numbers would be a range of their own in the record of deletions |
| **The clock once for each coordinator**, and a random leap if it is behind | Chosen: `coordinator/numbering.rs` |

The first coordinator of a new cluster, and a solve in one process, still count from a few hundred. After the first change of coordinator, numbers have 12 digits. That is the price, and users see it.

*Terms* and *incarnations* are still revisions of etcd, so a backup gives those out again. They are in no file, record or answer, and only order the holders of a seat among running processes. A reign is known in the lineage by a random token.
To make them unique would put more bytes in every letter's tenure, and a read before each claim of a seat.

## The record

| Option | Size after 300,000 jobs, of which 1,000 are kept |
| --- | --- |
| A tombstone for each dataset | 300,000 keys or more. None can be dropped, since any disk may return |
| A list of the numbers that are *not* accounted for | Small, but a lost key of a job would still be a deletion |
| **Ranges of deleted numbers, in pages** (`catalog/deletions.rs`) | Under 13 kB, and 13 bytes once all are deleted. Each coordinator adds one range |

The write that takes a dataset out of the catalog also records it. A coordinator needs no record for what it numbered itself and gave up, so abandoned snapshots go at once, by its orders, and no job waits for a write or a crossing that it did not before.
All lower numbers go by the record, which reaches workers a window at a time with the reviews of the archive.

## What a coordinator leaves open

Its drafts, its snapshots, and up to 100 reserved numbers are neither kept nor deleted. Its successor cannot tell whether it died, or went on to confirm them in a history that a restore has hidden. That is X9's proof again, so one of two things must give.

| Those files are freed | Deletes a confirmed result | Needs an operator, in the simulator's storms |
| --- | --- | --- |
| Once the whole roster has accepted the store (`c3f1440b`) | If the witness is forgotten or emptied | about 5 in 10,000, by X9's page |
| Never unasked | Never | After most changes of coordinator (not run) |
| Once half of the workers of that time have accepted it without stopping, or all have in their first start since | See the limit in docs/guarantees.md | 64 of 3,000 |
| **The same, but all have with the disk of that time**, by a date in `lineage.json` | The same | 33 of 3,000 |

In the rest the files are *unclaimed*: they stay, `doctor` tells of them, and `freewheel delete --unclaimed` records their deletion. That is one stop's worth of work in progress.
At first a worker with such files refused to drain, as it did with its unsettled ones. But then a power cut that cost one disk would hold up every later drain, so a leaver hands them over like any others.

This took the place of the workers' *unsettled* numbers, the three grades of a site's clearance to delete, and the hold on drains. A site that restarts without half of its machines frees room again.

## What went wrong on the way

- The workers of a doubt's time were counted by the roster as last read. One that had joined within 3 s was left out, and later stood in for the missing witness. A test on real processes caught it. Leads count their new members at once.
- An emptied disk hears the backup's own version from a coordinator that does not trust it yet. After one more restart it seemed to date from that version. `simulate --restore` caught it in 20 of 198 seeds. A disk must be older than the version.
- Two reviews of the same window could follow each other, and a worker's answer to the first closed the second, so that it kept a dead file (1 seed of 3,000). An answer names its review.

## What is not done

- The catalog is not rebuilt from the workers' disks, so unclaimed results are kept but not served. ([It is now.](restoring-etcd.md))
- Files from another history whose numbers are *above* this one's are kept, but are not counted as unclaimed, and hold up a drain. That takes a wrong clock, work on a backup, and a return to the true etcd.

## Checks

`simulate --restore` has a fleet accept a backup from a random moment, with its only witness emptied or forgotten, work on it, and return to the true store. The auditor watches every deletion, and at each commit of every story that nothing needed is recorded as deleted.
From seed 73,000,000, 2,000 such seeds were clean, and so were 3,000 storms and 2,400 seeds of seven other stories.

| Planted bug (`bench/sabotage`) | Caught by |
| --- | --- |
| `deletes-the-absent` | 199 of 200 seeds |
| `doubts-nothing` | 197 of 200 |
| `reuses-numbers` | 1 of 200 at first, since few stories outran their first reservation. 20 of 20 once both histories drew 120 numbers |

Tests mostly see a cluster's first coordinator, and so small numbers. Those of the API, batches, simulations, nights, the page and the tutorials were run once with 12 digits from the start, and passed.
