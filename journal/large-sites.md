# A site of a thousand machines

**The problem.** A review found that a lead's traffic, and etcd's at a fleet's start, grew with the square of the workers, and that a lead of 1,000 would be missed only after 44 s.
The forecast now reports what the leads and the store do in each phase, runs workers of many threads, and can cut the coordinator's power. We profiled that.

## What grew with the square

| Term | Mend | Not chosen |
| --- | --- | --- |
| Each newcomer read the whole roster | It reads one page. Any workers that rule out a lone machine prove as much as all do. 600 simulated workers read 27.9 MB, and now 720 read 2.4 | A summary in the store, which would be a new stored form |
| Every worker asked etcd each 5 s whether it had been forgotten. That is linear, but once answers were late each asked all three members on new connections | A large site's workers take turns, and ask at once only after a pause or a time without a lead | Backing off by the answer's delay, which would slow a small cluster's return from a partition |
| Every member was told the list of members, at each change | Heirs and deputies are told. The others get a count of five bits, and claim the seat last | A stale list for all |
| Every member was told each layout, encoded anew for each, and again by a new lead | 24 deputies are told, and each other member by two of them. A notice is encoded once. A load of 8,000 blocks cost a lead of 200 workers 34 MB, and one of 20,000 now costs a lead of 500 only 12.7 | One relay each: a stalled one would hold up its hearers' routes |
| Routes were a map of all units, for all | Runs of units, through the deputies | Routes cut to each worker's neighbours, which a lead does not know for a matrix |
| Counting spares made a `Footprint` for each block, which sums all blocks. That was a quarter of all planning | One for each plan | |
| Each block's mirror was the best of all workers | Of at most 96, in turns | |

The fleet as a whole still receives a layout for each worker. Guests are told layouts, routes and their own list by the lead itself.

## A job's path

A confirmation reaches the workers' disks in their briefings, and so waited out the pause between plans. It is now planned for at once. With the spares' mend, an index in the census and a
shorter pause, that took a job's acknowledgement from 1.63 s to 0.99, on 1,500 simulated workers with 20,000 blocks. Their gains were not told apart.

## A silent lead

An heir now pings its lead each 400 ms at any size, and waits at most 3.5 s for one that has been prompt. Slow answers still lengthen that. The others' patience stops growing at 300 members.

## Real processes

`bench/nightly` with eight blocks a worker, on one quiet machine of 32 cores. They are single runs, and the two of 1,000 lost a worker. Crowding makes a second dearer there, and the job longer.

| Workers | 30 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| The busiest member of etcd at the start: s; MB | 0.5; 0.9 | 0.9; 3.3 | 2.8; 10 | 11, 17; 167, 190 |
| The busiest lead at the start | 0.3; 0.2 | 0.4; 0.6 | 1.1; 2.1 | 4.9, 6.9; 16, 22 |
| That lead for the load | 0.1; 3.9 | 0.2; 3.5 | 0.7; 3.6 | 3.6, 3.7; 13, 14 |
| That lead for the job | 0.8; 31 | 1.0; 25 | 2.7; 44 | 11.8, 11.4; 81, 74 |

**The start of 1,000 still costs far more than its share.** About a thousand calls to etcd timed out in each of those runs, which were made before [the roll call was mended](a-thousand-processes.md).

## Simulated: 3,000 machines of 32 cores, and 40,000 blocks

One run of `freewheel-forecast --workers 3000 --cores-a-machine 32 --blocks 40000 --shrink 20 --method gauss-seidel --rtol 0.9 --power-cut`, with a sweep priced at 900 ms and `MAX_BLOCKS` raised. So it has no upper tiers, and says nothing of a solve's time.

| | Simulated | Aim |
| --- | --- | --- |
| A job is acknowledged | 1.6 s | 1 s |
| A lead's longest wake: at the start; in the load; in the job | 92; 538; 1,369 ms | 100 ms |
| A client hears that the coordinator and its site's lead have been replaced | 8.2 s | 6 s |

**All three aims are missed.** Half that fleet takes 0.99 s and 4.5 s. A plan is still made whole in one wake, and its profile is now flat, so only plans that change what has changed would do. The 8.2 s were not traced.

**The limit on blocks was raised to 50,000, and lowered again.** With it, 36 real workers on four cores never loaded such a model: their leads were deposed 23 times in 100 s. We take it that a plan outlasts
the heirs' patience, which goes by the members and not by the blocks. So etcd was never given the write of 4.4 MB either. It would also need 12 MB for the API's JSON, and a shorter first page of manifests.

The limits of 16 jobs at once and six for a model do not follow the fleet.

## The slowest small jobs

One round of `bench/latencies`, so each 99th percentile is of 35 to 67 jobs.

| | Peace | A lead killed | Paused | The coordinator killed | Paused |
| --- | --- | --- | --- | --- | --- |
| Seconds | 2.6 | 2.5 | 4.3 | 8.3 | 7.5 |

The aim was 1.5 times that in peace. A paused lead is waited for 1.5 to 2 s, which is most of a job. The two last columns seem to share their slowest job, and its cause was not traced.
