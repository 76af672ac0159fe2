# Three thousand machines on one

**The problem.** Riverbend has 3,000 machines, and we could borrow 504 cores, for minutes at a time. We wanted a figure for the rest, and a way
to see inside a full-size job between those runs.

## What is real, and what is charged

`crates/forecast` runs the real workers, with the real number of blocks and upper units, on a basin whose tiles are 16 cells wide for 176.

- **Not the fault simulator.** That has one thread, an auditor that holds the whole matrix, and one price for every task. Here the workers advance together in
  rounds of 1 ms, the least time that a message takes, and so can use every core.
- **Tasks have prices.** We first timed the upper tiers as they ran and multiplied up. A middle block's cycle then cost 12 ms in one forecast and
  48 in another, with the load on our own machine, and a first touch of fresh memory was multiplied too. Prices now come from the means in a real run's logs.
  They are read, not fitted: nothing is tuned to make the total come out right.
- **The protocol's thread is timed,** since how it grows with the fleet is what we want to learn. So a forecast does not repeat exactly, and on a busy machine it
  errs on the slow side. The cost of a frame, 25 µs and 2 ns a byte at each end, is an estimate.
- **Messages are charged at full size but are not padded.** That would have needed a hook in every unit. The link's window therefore sees a miniature's bytes.
  Rings are overcharged by half, since a small tile has relatively more corner.

## Its error

Prices are from the real run at 9a602ae, of seed 61. The forecasts are of seed 5, at 0aef812, which has three mends of the last snapshot and of the network that the
real run lacked. So some of the gap may be real progress. Each is a single run, on a machine at load 100.

| 1,008 workers on 504 cores | Measured | Simulated | Error |
| --- | --- | --- | --- |
| Every block has swept, by the first estimate | 5.2 s | 4.5 s | −13% |
| The estimate passes 1e-8 | 9.0 s | 7.0 s | −22% |
| Certified and stored | 16.5 s | 9.3 s | **−44%** |
| Sweeps | 32 | 21 | −34% |
| Another night | 11.8 s | 6.8 s | **−42%** |

Against the three later runs, whose code is nearly that of the forecast, it is 30% too short for the solve (13.3 s) and 38% for the re-solve (10.9 s).
The real fleet's slowest machines sweep three times slower than its mean, and its slowest places are worse than a miniature's.

In the table most of the error is at the end. The real job's first try at a last snapshot failed, and each try took about 3 s, where the simulated one passed in 1.9 s.
The real re-solve also stood still for 3 s. Earlier, on prices from a run of 21.4 s that lost 5 to 7 s to moves, the forecast was 13.7 s.

| Simulated | First solve | Another night | Sweeps |
| --- | --- | --- | --- |
| 1,500 machines | 6.4 s | 4.6 s | 35 |
| 3,000 machines | 7.2 s | 4.7 s | 64 |

## What it showed

1. **The tiers' latency did not explain 13 sweeps a digit.** With a top that answered every 85 ms the miniature took 5. We blamed the link's window next, and that was
   wrong too: the real cause was a few hot blocks, and moves ([full-size.md](full-size.md)).
2. **The tops' set-up was a third of the job,** whatever the fleet. On 3,000 machines the blocks were ready at 1.3 s and the tops at 4.1.
3. **Quick blocks swamp the relay.** On 3,000 machines blocks made 148 sweeps where 35 did on 504 cores, and updates arrived 152 ms old for 49 ([pacing.md](pacing.md)).
4. **A lead of 1,000 workers has single wakes of 0.3 to 0.6 s.** We did not find out what it does in them. No worker took it for dead.

## What it missed

Both things that the slow link and the network really did wrong were invisible in it, since it has no TCP and its sites have no limit on their rate.
The window took TCP's slow start for a narrow link. And **the upper units overran the network within their site**: middle blocks answered 80 times a second, each
answer waited in a window of 2 MB that was drained at 5 to 17 MB/s, and a snapshot's letters waited behind those at every tier. We found that by luck. A log line meant for the slow links was
also written for near ones, and 41 of the 43 workers that wrote it hosted upper units. Updates now get 256 kB of that window, and a large top's share crosses at most every 40 ms.
