# Spare copies: racks, a third copy, and another site

**The problem.** A review gave the real placement a site of 1,000 machines. Every rack of forty held both copies of some block, and ten machines that did not return from a power cut took
a result 21% of the time. A destroyed site took last night's answer.

## Racks and the third copy

| 8,000 blocks, 1,000 machines a site | Fatal racks of forty | Ten machines at once |
| --- | --- | --- |
| Before, by the review | 25 of 25 | 21% |
| Mirrors in other racks | 0 | As before, by arithmetic: there are as many fatal pairs |
| And a third copy | 0 | At most 0.19%, and 0.29% with 12,000 blocks |

The last is the sum over the fatal triples, which `placement/racks.rs` bounds. With all 12,000 blocks at a cluster's only site it would be 0.87%.
Copysets could lower that, but mirrors are spread widely on purpose, to make takeovers quick.

## Plain copies, parity or an object store

`bench/off-site designs --side 1100 --workers 6 --blocks 48` sends a real result's 45 MB over links of 200 Mbit/s, unpaced, from Python. It is one run on three busy cores, so trust its bytes above its seconds.

| | Crosses the links | Stored off-site | Writing | Reading a lost site's blocks |
| --- | --- | --- | --- | --- |
| Whole blobs, to object stores | 48.4 MB | 45.1 MB | 2.0 s | 0.49 s, and 6.0 MB cross |
| Sums of pairs, at the third site | 48.4 MB | 28.0 MB | 1.4 s | 1.08 s, and 11.9 MB cross |

Parity saves nothing on the links, which are the limit: every block must leave its site once. It saves 0.38 of a copy out of four, doubles the traffic of a read, needs three sites, and leaves nothing
that a worker could verify where it lies. An object store moves the same bytes as plain copies, but not every site has one, and it would need its own deletion, scrubbing and reading.
**Plain copies at workers** keep their names, so all of that applied to them unchanged.

`bench/off-site copying`, on an idle machine of 32 cores, one run each:

| | Side 1732, 200 Mbit/s | Side 600, 22 Mbit/s, with no setting |
| --- | --- | --- |
| A model's first night could be read without a site | 2.6 s | 5.2 s |
| And verified, after a further | 8.9 s | 16.6 s |
| A later night | 1.6 s; 27 MB on the busiest link | 2.6 s |
| Steady rate | 152 Mbit/s | 10 Mbit/s |
| Fetching it all; without a site | 4.7; 5.8 s | 6.9; 6.7 s |

At that rate two billion heads take **120 s**, where the link's roof is 91. Their model takes about 15 minutes more, once. Both are extrapolated.
On the narrow link the pace starts at 80 Mbit/s, falls too far, and used under half of the link in that short run.

## What a result needs in order to be read

The review took it that rows need not cross. But a block of heads means nothing without its rows' numbers, and those lie in the rows, which are seven times as large.
A user cannot load a model again once its store has changed. So rows cross too, once for a model, and a *list of rows* goes ahead of them.

## What it costs a job

`bench/off-site jobs`, against `--no-spares`, in turns on the same machine: six runs of three main jobs and three re-solves. The backlog never emptied.

| | Without | With |
| --- | --- | --- |
| Main job: median of 18; median of the runs' means | 2.66; 2.61 s | 2.71; 2.71 s |
| Its range | 2.20 to 3.60 | 2.33 to 3.08, **and one of 8.1** |
| Re-solve, median of 18 | 2.15 s | 2.00 s |
| Processor time of a whole run, the link emulator's included | 328 s | 452 s |

The job of 8.1 s is not explained. The host kept that run's processors waiting for 4.7 s, as it did the slowest run without spares. Nor did we divide the extra processor time at this size.
In a small run the emulator took half of it.

## Designs weighed on paper

| Question | Chosen | Why not the other |
| --- | --- | --- |
| Who drives a copy | The site that lacks it | A sender would need the receiver's census. And this way a site that comes back empty is refilled by the same code |
| Where it is recorded | Nowhere: each site counts | A record is wrong whenever a disk is |
| How it travels | From worker to worker, in paced pieces | Through the leads' frames, gigabytes would pass the thread that every job waits for |
| When a site is stood in for | Once it is absent, after 10 s | At first 60, but a block then had one copy for twice as long as the auditor allows |

## What the simulator found

- While a site is silent the other leads give up their seats in turn, to look for a way out. Each new coordinator began the count of that silence afresh, so the site was never stood in for. Every worker is now told which sites keep results.
- [N330](bugs/N330-a-readable-result-was-called-lost.md).
- If every copy of an archived manifest is lost, at all sites, a block with two versions is not shipped, since nobody can tell which counts (seed 5001098). That is left so, and shown as a backlog.
- [N331](bugs/N331-a-filed-manifest-has-no-spares-at-its-site.md), which led to [N332](bugs/N332-another-version-hid-a-lost-block.md) and [N333](bugs/N333-a-spare-that-gave-way-was-still-counted.md).
- Twice the story destroyed a second rack before a model had been repaired from the first. The auditor now wants equations in two racks as well.

## What copies cost

In the lab, with 24 million cells on an idle machine of 32 cores and links of 200 Mbit/s:

| | Measured | At two billion cells, extrapolated | Command |
| --- | --- | --- | --- |
| A night could be read without its site after | 1.6 s | 2 minutes | `bench/off-site copying` |
| A model has crossed after | 12 s | 15 minutes | the same |
| The main job, while copies are being made | 2 to 4% slower, within its spread | | `bench/off-site jobs`, against `--no-spares` |
