# A thousand processes on one machine

`bench/nightly --workers 1000 --blocks 8000` puts 37 workers on each core of a quiet 32-core virtual machine.
[The page on scale](earlier-runs-at-scale.md#a-thousand-workers-on-one-machine) lists the runs. Rehearsals have 222 workers and 1,776 blocks
at side 816, on 8 cores of a shared machine, which is as crowded.

## What stopped it, in the order found

The brakes on moves in 1 and 4 have since given way to [one rule](placement.md#one-rule).

**1. Blocks were moved all the time.** At 150 workers and 1,200 blocks, on a heavily shared machine, the job certified in
12.8 s, but made 49 rounds of moves and every block had swept only at 8 s. On a shared core a worker's speed is one over
the number of its busy neighbours. All fall thirtyfold when a job starts, and those that have yet to say so look fast.
A lead now moves nothing while more than a sixteenth of its site, and more than 8, have changed speed within 5 s.

**2. Leads were deposed faster than they could take office.** The first try loaded in 28 s, and then the job was never
acknowledged: 54 changes of lead, 12 of coordinator, and etcd timing out. A new lead must connect to 333 workers and send
each the layout, and any of them claimed the seat after one to three seconds. Large sites are now more patient and defer
to the heirs. The lab was at fault too: a lead needed 14% of a core when idle, and was given 3%. In a throng the lab now
lets every thread but the computing one go first, gives each first lead a core, and says so in its JSON. With both
changes, and so without knowing which mattered more, the second try had 4 changes of lead, the first three included.

**3. Idle workers took 0.58% of a core,** and a lead 14%, in pings and pulses every 400 ms. The idle beat now grows with
the site, to 1.7 s at 333 workers. The price is that a large idle site is slower to notice a silent machine.

**4. Blocks were still moved.** The second try loaded in 23 s and made 77 rounds of moves, from 11 s on, with no report
in 70 s. The third, on a quarter of the unknowns, made 135 before it was cut short after about 45 s. Our reading is that
speeds are not reported during set-up, so they looked settled while they were a stale mixture of idle and crowded ones.
At a site of more than 32, a worker that is setting up now counts as one whose speed is in doubt. **Whether the moves
were the only reason for the silence is not known**: the live residuals of those runs were not kept.

Smaller, with that last change: 200 workers and 1,600 blocks at side 600, on 32 heavily shared cores, **certified in 10.5 s
with a worker killed** at 7.3 s, and again in 8.2 s. Both answers were checked, and the only move was the takeover. But
150 workers and 1,200 blocks on 6 of those cores, about as crowded as the thousand, did not in 45 s. They too made no
needless move. They swept twice a second, and one snapshot took 12 s.

**5. Placement knows nothing of neighbours.** After the run of 200, the median worker had 144 sockets, at a site of 67:
it talked to nearly everyone. Each block goes to whoever would finish soonest, so a worker's 8 blocks lie scattered and
have up to 64 neighbours, on as many workers. That is bounded whatever the fleet's size, but a compact group would need
about 8 peers, and far fewer frames. Workers now get [runs of neighbours](placement.md).

**6. Idle steps starved the set-up.** With that mended and no move at all, the first job still made no sweep in 45 s, while 27
cores were busy: 670 s in the protocol's threads and 532 s computing. Our guess had been moves; it was wrong. Every block with nothing
to do was stepped each 25 ms, 8,000 of them, and after a second those steps sent rings. The few upper units that everyone
awaited got a thirty-seventh of a core each, and after 30 s the job was taken for stuck and set up anew. Now a *worker* takes
such a step only after 25 to 150 ms of idling (`host/idling.rs`). Every worker then swept within 17 s.

**7. A worker that was wrongly suspected lost its top for good.** The residual stood at 2e-7 for 22 s. By the timeline, a top was
being prepared again until the end. Only blocks were given back to a worker that returned; now upper units are too, and in the
final run three of four wrong suspicions were undone in a second.

**8. The disk.** The job then certified, in 98.6 s with a kill, four wrong suspicions and three changes of coordinator. We suspected the
16,000 files of each stored snapshot. The proof was the same job with the data folders in memory:

| | Load | Job | Of which storing, after the tally | Re-solve | Until it is admitted |
| --- | --- | --- | --- | --- | --- |
| On the disk | 17.5 s | 29.1 s | 4.6, 4.7 s | 20.8 s | 7.1 s |
| In memory | 6.0 s | 22.7 s | 0, 0.1 s | 15.1 s | 1.0 s |

Small blobs now [share a file](storage.md#many-small-blobs). Storing then took 0.8 to 1.9 s, and the re-solve was admitted after 1.3 s.

**9. Messages cost more than sweeps, and bundling them did not help.** In a rehearsal the protocol's threads have 58% of the cores and computing 21%.
The profile is flat: two fifths kernel, and then allocation and maps, all on caches that 36 other workers have just used. We held a worker's
letters while it swept its small blocks, so that each peer got one frame for all, and held acknowledgements for two beats (`e8639dc`, since removed).

| | Job | Re-solve |
| --- | --- | --- |
| 1,000 workers, as it was | 29.1 s, 63 sweeps | 20.8 s, 52 sweeps |
| Bundled | 31.8 s, 84 sweeps | 24.2 s, 69 sweeps |
| Rehearsal, as it was | 16.4 s, 38 sweeps | 13.2 s, 34 sweeps |
| Bundled | 14.5 s, 47 sweeps | 13.5 s, 46 sweeps |

Sweeps came a fifth sooner and a third more were needed. What a job waits for is news, and holding it back only adds sweeps on old news.
The later acknowledgements alone made no sweep quicker.

**10. A late lead stopped the slow links.** About half of all rehearsals took 80 to 156 sweeps, and the others 34 to 47. We blamed needless moves, then
speeds measured too early, then a slow mode of the numerics. But with moves forbidden and the very same cut it still happened. Watching single blocks showed
residuals that stood still to three digits for 20 s, on blocks that had not heard from some neighbour for as long. A link between two leads had 125 letters
waiting, and carried 1 to 3 kB a second. There were two faults.

- The lab gave cores to the first leads, and a second or two later some handed over to a quicker heir. That one shared its core with 36 others, and answered
  0.5 to 3 s late. The lab now waits 10 s. Denying one lead its core brought the trouble back, in two tries of two.
- A link holds back all but control messages while a frame is 400 ms overdue. Control messages never stop, so on a path that stays slow one always was. A real route
  that got longer would have done the same, and no job would have ended. So we counted only the other frames. With the starved lead the job certified after 45 s, where
  before it had not by 47 s, and the link's own test shows the difference plainly. But floods on a shared machine then kept the link 69 to 84% busy with updates (median 79%, six runs),
  against 77 to 83% (median 81%, five runs). So the old rule stands for the first 4 s of any delay, with which the floods gave 79, 83, 83%. The runs of 1,000 were made before that last change.

**11. Two more ways to make messages cheaper gained nothing.** In a rehearsal a worker ends 40 tasks and writes 130 frames a second. Its protocol's thread has 21 ms of each second, and its computing 8.

| Rehearsal with no fault, single runs | Job, s | The protocol's threads, s |
| --- | --- | --- |
| As it is | 17.8 | 86 |
| [Frames are left unread](dozing.patch) for up to 50 ms while the only thread has a task | 18.8, 18.3 | 89, 88 |
| [Acknowledgements wait two more beats](later-acknowledgements.patch), and probes four | 18.5 | 87 |

We take it that the cost is in the caches that each turn on the core finds cold, and not in the frames.

**12. The fleet kept etcd from answering its roll call.** On a quiet machine most runs never loaded. We blamed each newcomer's read of the roster, and [mended that](large-sites.md), but one run in three still
failed so. Its logs showed 999 workers waiting for a member of etcd. A cluster is founded only once every member answers, and each worker asked all three on new connections, 200 ms after each failure.
It never looked again whether another worker had founded the cluster meanwhile, as one had. It now looks, and pauses longer after a slow call. **No run of 1,000 was made after that mend.**

| 1,000 workers with one killed, on a quiet machine | Seed 27110101 | 27110102 | 27110103 |
| --- | --- | --- | --- |
| `c3f1440b` | Not started in 165 s | Not started in 165 s | Not run |
| With all but that mend | Not started in 150 s | 23.0 s | 20.3 s |

Both answers were checked. Neither job saw an election, or any move but the takeover. An earlier run on a busy machine had set 47 disks aside during its load, so a large site now waits 8 ms for each member before it blames one.

## What is left

- **A lead needs a core of its own**, and the lab does not give one to a lead that takes office during a run.
- **An idle worker has 21 MB resident,** of which 3.2 MB are its own. The rest is one copy of the program for all thousand. We did not shrink the program.
- **An idle lead of 333 takes 3 to 5% of a core,** for a ping and a pulse from each worker every 1.7 s. It has two connections to each, and hears from each for
  every snapshot. That is no bottleneck yet: the job's sum was ready 0.03 to 0.2 s after the last block's tally, crossing included.
