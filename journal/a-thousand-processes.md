# A thousand processes on one machine

`bench/nightly --workers 1000 --blocks 8000 --idle 8 --kill worker` puts 37 workers on each core of a quiet 32-core virtual
machine. **It certifies, slowly and with stumbles.** This is its one run with the final rule for moves:

| Mark | Measured at 1,000 workers | |
| --- | --- | --- |
| Certifies, and survives a kill | 98.6 s with a worker killed at 17 s; the re-solve 29.0 s; both answers checked | met |
| An idle worker under 20 MB | 3.1 MB of its own; 20.8 MB resident with the program's code, which all share; a lead 37.5 | met only by its own memory |
| An idle worker under 0.2% of a core | median 0.022%, 99th percentile 0.16%, a lead 3.5%, in another run, 12 s after joining. In the first 8 s, while they probe their speed, the median is 0.43% | met, but for leads |
| Connections go with neighbours | idle: median 9 sockets. After two jobs: median 55, 99th percentile 89, a lead 688 | met, but for leads |

A lead has two connections to each worker of its site, and hears from each for every snapshot: from 333, not from 1,000.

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

## What is left

- **Stumbles.** The 98.6 s had four wrong suspicions, etcd timing out, and three changes of coordinator, and storing the result took
  16.6 s. The re-solve had a quiet run: 21.4 s to the last snapshot, 3.4 s to tally it and 3.8 s to store it. We suspect the one disk,
  which etcd shares with 16,000 small files for each stored snapshot, but did not prove it. One file for each worker would be the cure.
- **Messages cost more than sweeps.** A block has 3,000 unknowns here. In a profile the protocol's threads had 56% of the machine and
  computing 35%. On a smaller throng about half of the former was in the kernel. Holding a worker's letters until it has swept all its
  blocks would save most frames. We did not try it, since no sensible cut has such small blocks.
