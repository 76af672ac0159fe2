# A thousand processes on one machine

`bench/nightly --workers 1000 --blocks 8000 --idle 8` puts 37 workers on each core. **It has not certified.** It was
tried three times on a quiet 32-core virtual machine, and what stopped it is below in the order found. The last mending
was not tried at that size. A thousand workers on 63 machines do certify; this page is about one machine.

| Mark | Measured at 1,000 workers | |
| --- | --- | --- |
| Certifies, and survives a kill | no report within 70 s, so the kill never struck | missed |
| An idle worker under 20 MB | 14.6 MB resident, 2.1 MB of it private; 30 MB at most, on a lead | met, but for leads |
| An idle worker under 0.2% of a core | median 0.023%, 99th percentile 0.75%, most 3.4%, over 8 s | met by the median |
| Connections go with neighbours | idle: median 9 sockets, 99th percentile 18, a lead 677. After a job on 200 workers: median 144 | bounded, but many |

A lead has two connections to each worker of its site, and hears from each for every snapshot: from 333, not from 1,000.
The 99th percentile of processor time is probably those who measured their speed in those 8 s, which takes 60 ms.

## What stopped it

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
about 8 peers, and far fewer frames. This is not mended, and may be much of what is left.

## What to do next

Give each worker a run of neighbouring blocks, and run it again with `--keep`. If moves still come, judge a move by the sweeps that workers are seen to make and not by the
speeds that they report, which on a shared core depend on the placement itself.
