# What does not fit

**The problem.** An independent review found that a model too large for memory was accepted, after which workers were killed 127 times in a minute and the
queue never moved. `load basin:side=5000 --blocks 3` aborted every worker that was limited to 1.5 GB, and `side=50000` filled the disks.

## Three defences, from one estimate

`protocol/src/footprint.rs` estimates a block's memory and disk from the layout alone. Workers report *pools*: their ulimits, each control group above them, the machine, the
disk. Workers that name the same pool share it equally, so nobody has to say how many run on a machine.

1. **Admission** refuses what no dealing of the blocks could hold, and says what each site needs and has. A method that would not fit is left off the job's ladder.
2. **Placement** still deals by speed, and then turns away any arrival for which its home has no room. A block that fits nowhere is not started, and the job says that it waits for memory.
   It is not ended, because after a reboot a site's lead cannot know that more workers are coming.
3. **A worker learns a limit that it cannot read**, such as that of a supervisor which kills by resident size. If an estimate was too low, it [drops the work](#dropping-work-before-it-kills).

## Telling a kill for memory from any other

A job must not end because its workers were killed, unless it is the job that kills them. These were weighed on paper:

| Option | Why not, or why |
| --- | --- |
| Count restarts during a job, at the coordinator | A machine that flaps would end a sound job. And the coordinator is among the killed, so it forgets |
| Blame a block whose hosts keep dying, as Dask does | The lead that counts dies too |
| Read the control group's count of kills | Where there is a group, its limit was known already |
| **Each worker leaves a note of its size while it grows** | Chosen. Three deaths in a row while growing set a limit, which the other two defences then use. A mistake only makes one worker take less for five minutes |

The job ends when half of a site's workers have learnt such a limit and its blocks have not fitted for 10 s, or at once when all have.

## The estimate against the truth

The first estimate, over the sum of six workers' peaks, for models of 1 to 2 million unknowns in 12 blocks. One run each, on a loaded machine, before that day's new hierarchies and compact tiles.

| Model and method | Estimate / used | Working bytes an entry: then, now |
| --- | --- | --- |
| basin, cube and wetland by `grid-tiers` | 1.76, 1.10, 1.19 | 28, 24 |
| basin, ragged and mesh by `tiers` | 1.39, 1.40, 1.42 | 70, 62 |
| basin by `gauss-seidel` | 2.16 | 12, 6 |
| basin by `krylov` | 0.76 | 70, 110 |

Within a day those were stale, so `tests/test_room.py` now holds three of them to between 0.8 and 2 times what workers really grow by. The algebraic tiers were refitted from 62 to 42. These are for about
a million unknowns in 18 blocks, one run each:

| Method | Estimate / used |
| --- | --- |
| `grid-tiers` on basin, ragged and cube | 1.14, 1.10, **0.84** |
| `nonlinear-tiers` on wetland | 1.10 |
| `tiers` on mesh, contrast and cube | 1.19, 1.06, 1.05 |
| `krylov` on mesh; `flow-tiers` on transport | 1.25; 1.60 |

Our first measurement gave ratios of up to 2.2. It subtracted each worker's size after a restart, which includes freed memory that the job then uses again.

With workers killed at a fifth of what they need, the review's job was refused after 19 s and 39 kills. At half, it ended after 13 s and 26 kills. A small job then ran in both cases.
With one and a half times the need, it converged through the loss of a worker and through a site's reboot, the second with 3 kills.

## A limit that does not depend on the estimate

After the hierarchies had shrunk, workers with one and a half times the memory that they needed gave a job up, once one of them had been lost. There were two causes.

- The limit was learnt in real bytes, and compared with estimates. When those were a little high, four fifths of a real limit held less than a fair share.
- A lesson outlived a restart. Workers that had just been given more memory kept to their old limit, and one more death lowered it further.

A worker now notes its *load*, the sum of the estimates of what it was given, and keeps to four fifths of the load that killed it. That is right whatever the estimates are. Learning from the load
alone would take many deaths when it is far too high, so the limit is also at most 1.6 times what the worker had grown by; that is the one place which relies on the test above. A worker that outlives its
work forgets its deaths.

We also thought of having a restarted worker test its limit, by touching that much memory. It would be sure after one death, but it provokes the kernel into killing something, perhaps not us.

In three later runs of the review's trial, every job with one and a half or two times its need converged. Losing one worker killed no other, and a site's reboot cost up to 11 kills. With half its need, a job ended
with that reason after 31 to 57 kills.

**A limit that is too low even to store data still causes a storm.** At a fifth of the need, the review's workers have 14 MB. With no job at all, copying blocks after a restart takes them to 30 MB. So on a loaded machine they are killed
whatever they have learnt. In those three runs the job was refused or ended after 30 to 40 s and 84 to 88 kills, and in an earlier one it was not answered, after 125. A job alone takes at least three deaths of each worker to be refused, 36 in that trial.
Fewer would let a site that loses power twice end a sound job.

## Dropping work before it kills

A later review found jobs that took ten times their estimate, and that the lesson of their kills was then held against sound jobs. No estimate can know how far a hierarchy fills in, so a worker now watches its real size
(`node/src/runtime/allowance.rs`). These ways to stop a set-up in the middle were weighed on paper:

| Option | Why not, or why |
| --- | --- |
| Refuse the allocation | That aborts the process, and an allocator may not unwind |
| Have the worker start itself again | It is a kill by another name: its offices and requests go too |
| **Whatever builds something large asks as it goes, and unwinds** | Chosen (`numerics/src/headroom.rs`). A task owns all that it changes, as for a panic. What is taken between two looks must fit in a reserve of a twentieth, or more of a small limit |

The worker drops every set-up that it has, since it cannot tell whose the memory is. Its lesson names them all, and binds only while the site has all of them (`protocol/src/lesson.rs`). So the queue parts them, as it does for any
cramped site, and only a job that is too large alone is ended. The lessons of kills have the same form. Such a job is not stepped down: the one method that would nearly always fit is Gauss-Seidel, which might crawl for days.

Our first try ended jobs that fitted. Freed memory lay at the ends of the system allocator's heaps, one for each thread, where trimming does not reach: up to 10 MB in workers of 34 MB. A worker with under a gigabyte now has one heap.

## Wrong guesses

- Arrivals were first admitted in order of block. A worker that came back was then promised to blocks that were running elsewhere and were not yet allowed to move, while the blocks with
  nowhere to run waited for ever. Those now have the first claim.
- Admission counted only blocks. A top that fitted on no worker was admitted, and waited for ever.
- A lead that had not yet made a plan reported no memory at all, and a load just after a cluster's start was refused. A site's room now says how many machines it is of.
- The review's own scenario asks that a job *converge* in a fifth of the memory that it needs, and counts a refusal as a failure. We refuse it, or end it.

## The rules at a limit

A worker that comes near its limit drops its set-ups and says so, and their jobs go on from their checkpoints. So does one that has a quarter more than was estimated, when a twentieth is all that is left of its machine or its control group, and that is under four times its own size.
It then takes a fifth less of that model by that method, for as long as
that job runs and five minutes more, unless another model or a request was taking memory just then. Jobs that are too large only together take turns. If a site cannot hold one by itself although none of its workers is down, it ends as not certified, with that reason, and the next one starts.
A worker can keep only within a limit that it knows of, so give it `--memory-mb` if anything but the kernel kills by size. Failing that, it learns the same from being killed three times in a row while its memory grows,
for five minutes or until it is restarted between jobs. Neither lesson is held against any other model.
