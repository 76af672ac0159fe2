# Bugs found by the simulator

A seed stands for a fleet, a workload and a storm, but the exact interleaving shifts with every change to the protocol.
So each seed below failed on the code just before its fix, and may now take another path. All of them are still run by
`crates/simulator/tests/seeds.rs`. None of the bugs gave a wrong certificate.

| Seed | Promise | What happened | Fix |
| --- | --- | --- | --- |
| 173, 1392, 1487 | 2 | A model or job was acknowledged with a block on **one** machine. The other copy had been destroyed just *before* the request, and its worker was not yet suspected. | A receipt counts a holder only if it has answered something sent after the lead saw the request. The briefing's own acknowledgement serves, so no message is added. |
| 15639 | 2 | A draining worker was released with one of two copies. A new lead had heard its profile and not yet its holdings, and took its disk for empty. | Holdings name the lead's term, and a worker is a member only once both have come. |
| 37844 | 2 | The same as the first, for a drain: a worker was released on the strength of a copy destroyed 10 ms before it was asked to leave. | A release needs the same signs of life as a receipt. |
| 41357 | 3 | A snapshot never reached the coordinator's own site. It is held back there by half a round trip, and the only one timed so far had included a jump of the clock. | A round trip is believed up to 2 s. |
| 41, 1196 | 3 | Two tops waited for each other until the 30 s watchdog set everything up anew. A block had been taken from a live host and given back. What it had said once, "I am under way", stayed outranked by its stand-in's "I am waiting". | A unit that gets a new tenure says again what it said once. |
| 9505 | 3 | A successor never settled. It was urgent, but urgency counted only while the worker had credit, which only blocks' steps earn; the top beside it, which always had news, went first for ever. (The first guess was that *stale* blocks starve. That fix changed nothing, and was removed.) | An urgent block needs no credit. |
| 16569, 34718 | 3 | A job had no snapshot for a minute. A worker had been paused in mid-tally, the pause was taken for the cost of a snapshot, and the next was put off by 80 times that. | The cost is capped at four sweeps. These seeds first passed, as slow; 45 s without news is now a breach. |
| 4493 | 3 | All workers stood still for 1.8 s. The coordinator had told them that the job was over, and was paused before it could commit that. | Workers iterate until the end is committed. |
| 4757 | 3 | A load never finished. A lead got a new coordinator's orders before the news of its election, and never looked at them again. | The lead plans whenever the orders that stand are not those that it planned by. |
| 123, 387, 444 | 3 | After its own clock jumped, the coordinator took the run for stuck and threw the set-up away. | A gap in its own observations excuses the run. |
| 139, 1358 | 4 | A repeated `submit` returned an older record than a client could already have read. The reply was decided while a write was in flight, and released after it. | A reply about a job is brought up to date when it is released. |
| 3029 | | A `submit` that could never succeed went unanswered for 80 s, not 8. Each refusal went to an earlier try whose client had given up, and the current try began a new draft. | A refusal goes to every waiting copy of the request. |
| 9217 | | A worker could never finish draining. Every copy of its blocks' rows had rotted, so no new home could become ready. It had those rows in memory all along. | A blob that the disk has lost is written again from memory. Between jobs, a block with no rows moves at once. |
| 5656 | | A deleted job came back and blocked the queue. A late copy of its `submit` was carried out again. | The coordinator remembers its replies for a minute. A client's *own* earlier try, or one that outlives the coordinator, can still do this. |

## In the methods

- **The tiers blew up on small nonsymmetric M-matrices**, at worst in 8% of all jobs. The job stepped down correctly. The
  Petrov-Galerkin coarse matrix has since removed nearly all of it.
- **Overlap has a floor on ill-conditioned systems** (seed 420: a cube of side 8 whose every patch is the whole cube).
  Each block solves its patch to rounding, but two blocks' copies then differ by the condition number times that. Live
  residuals were 1e-12 while snapshots stayed near 1e-5. The certificate refuses, rightly. Not fixed.

## In the simulator's own checks

Each of these flagged a run in which no promise was broken.

- The recomputed residual's rounding bound forgot underflow: 8.4e-323 "differed" from 9e-323 (seed 9440).
- "Every copy is gone" overlooked a copy that was on its way (10418).
- An uploaded guess was looked for although the job had ended in its very first record (4056).
- A drained worker was ended by a crash, which let an unconfirmed write count as a copy that it had left with (24607).
- A worker's rest was measured past the end of the job (1920).
- "A job that steps down under faults must also do so in peace" first retried it from another guess than its own (699).
  It then missed that a good guess, or one lucky snapshot, can end a job before a bad method shows (4035, 5254). Half of
  the retrials now start from zero and go one digit further.

## Open

Seeds 0 to 100,439 were clean at `f1fdaee`. At `29c434c` one of them fails: in seed 15052 the grid's tiers stall at 1.6e-4, three seconds
after the last fault has healed, and the job steps down, although the same job certifies in every retrial. The cause is not known. It may be the
slow convergence that some runs of the main job show ([layered-grids.md](layered-grids.md)).
