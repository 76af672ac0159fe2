# What does not fit

**The problem.** An independent review found that a model too large for memory was accepted, after which workers were killed 127 times in a minute and the
queue never moved. `load basin:side=5000 --blocks 3` aborted every worker that was limited to 1.5 GB, and `side=50000` filled the disks.

## Three defences, from one estimate

`protocol/src/footprint.rs` estimates a block's memory and disk from the layout alone. Workers report *pools*: their ulimits, each control group above them, the machine, the
disk. Workers that name the same pool share it equally, so nobody has to say how many run on a machine.

1. **Admission** refuses what no dealing of the blocks could hold, and says what each site needs and has. A method that would not fit is left off the job's ladder.
2. **Placement** still deals by speed, and then turns away any arrival for which its home has no room. A block that fits nowhere is not started, and the job says that it waits for memory.
   It is not ended, because after a reboot a site's lead cannot know that more workers are coming.
3. **A worker learns a limit that it cannot read**, such as that of a supervisor which kills by resident size, or of an estimate that was too low.

## Telling a kill for memory from any other

A job must not end because its workers were killed, unless it is the job that kills them. These were weighed on paper:

| Option | Why not, or why |
| --- | --- |
| Count restarts during a job, at the coordinator | A machine that flaps would end a sound job. And the coordinator is among the killed, so it forgets |
| Blame a block whose hosts keep dying, as Dask does | The lead that counts dies too |
| Read the control group's count of kills | Where there is a group, its limit was known already |
| **Each worker leaves a note of its size while it grows** | Chosen. Three deaths in a row while growing set a limit, which the other two defences then use. A mistake only makes one worker take less for five minutes |

The job ends when half of a site's workers have learnt such a limit and its blocks have not fitted for 10 s.

## The estimate against the truth

The first estimate, over the sum of six workers' peaks, for models of 1 to 2 million unknowns in 12 blocks. One run each, on a loaded machine, before that day's new hierarchies and compact tiles.

| Model and method | Estimate / used | Working bytes an entry: then, now |
| --- | --- | --- |
| basin, cube and wetland by `grid-tiers` | 1.76, 1.10, 1.19 | 28, 24 |
| basin, ragged and mesh by `tiers` | 1.39, 1.40, 1.42 | 70, 62 |
| basin by `gauss-seidel` | 2.16 | 12, 6 |
| basin by `krylov` | 0.76 | 70, 110 |

The new figures follow from those by arithmetic, and have not been measured again.

With workers killed at a fifth of what they need, the review's job was refused after 19 s and 39 kills. At half, it ended after 13 s and 26 kills. A small job then ran in both cases.
With one and a half times the need, it converged through the loss of a worker and through a site's reboot, the second with 3 kills.

## Wrong guesses

- Arrivals were first admitted in order of block. A worker that came back was then promised to blocks that were running elsewhere and were not yet allowed to move, while the blocks with
  nowhere to run waited for ever. Those now have the first claim.
- A lead that had not yet made a plan reported no memory at all, and a load just after a cluster's start was refused. A site's room now says how many machines it is of.
- The review's own scenario asks that a job *converge* in a fifth of the memory that it needs, and counts a refusal as a failure. We refuse it, or end it.
