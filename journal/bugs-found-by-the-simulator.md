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
| 15052 | 3 | The grid's tiers "stalled" at 1.6e-4 and the job stepped down. The first two guesses blamed the numerics, but the live residual was 1e-13. The snapshot had been frozen at about round 45; a copy was lost on its way, storing it took 1.5 s, and it was then judged as if it showed round 150. | A snapshot is judged as of its call. On the same frames the seed then certifies by the same method. |

## In the rarer kinds of work

Every tenth seed brings nonlinear systems, every kind of tolerance and the Krylov method. These were found within minutes
of that, in the first 30,000 seeds. None gave a wrong certificate, or an error bound that did not hold.

| Seed | What happened | Fix |
| --- | --- | --- |
| 2650, 10480 | A step of Newton's stood still until the watchdog. Both copies of a block of its origin were lost, so the successor took its slopes elsewhere than its neighbours had. | The step starts again whenever the origin's missing blocks change. |
| 10180 | A job with `--reduction` hung. Its run began from a checkpoint whose record was lost with the coordinator, and the next one waited to measure a guess that had been deleted. | A run that needs its guess starts again if the record does not name it. |
| 308, 522, 622 | The Krylov method stood still after a whole site had restarted, since nobody knew that its units were successors. | A unit that hears of a round two ahead knows. |
| 550, 2420 | The Krylov method never made a step on a nonlinear system, even in peace. Two features had each taken channel 16. | Another number. |
| 22010 | A job went back to its best vector every four seconds, for ever. In mid-step, Newton's true residual may be far above the origin's. | No going back in mid-step. |
| 2880, 5820 | From a guess below every drain, no method could take the first step: the slopes were singular to 1e-10. | A boundary that is off keeps 1e-6 of its slope. Step-downs in 3,000 such seeds fell from 46 to 4. |

## In the last pass

Found in seeds 0 to 130,000, partly by an independent review. All are breaches of progress; none gave a wrong certificate.

| Seed | What happened | Fix |
| --- | --- | --- |
| 20142, 26878, 102418, 118573 | Plain relaxation hovered near 1e-8 on a tiny basin, and met its tolerance only by luck. Single precision, rounded rings and trimming were all suspected. It was the floor of overlap, below. | A residual near its rounding is computed with compensation. |
| 118730 | The Krylov method's own residual fell while the true one rose, in one version to 1e53. See [krylov.md](krylov.md). | No chain of images after a wait, and a new subspace begins with the true residual. |
| 51524, 61249 | The 68 blocks of a restarted site took over 30 s to settle by plain sweeps. A worker rests after a successor's step, and these successors rested too. | No rest beside a successor that takes turns. The first fix spared only the successor, whose neighbours then rested for ever and never answered it (186, and four more in 1,500 seeds). |
| 7310 | Plain relaxation "stalled" at 0.9. A path was cut from the start, so a block had never heard from one neighbour, and its rounds did not wait for that one. | A plain block's sweeps count once every neighbour has spoken. |
| 112212 | A top and three blocks were lost before the first sweep, and settled for 20 s to protect digits that nobody had. | A successor with a neighbour at a cold start joins at once. The same seed then settled within 3 s. |
| 112212, 127798 | With sweeps of 0.3 s or more, the usual share of compute put the first report off past the 45 s that the auditor allows. | A run's first snapshot comes after 30 s, if that takes at most 4% of the time so far. Later ones keep to the usual share. |

- **26087.** Both machines restarted, all blocks landed on the first to come back, and that one was five times slow. Sharing them would have halved a sweep,
  which is within the slack that keeps blocks from being moved. The slack is now less while about half of a site stands idle.
- **48500.** An error bound was asked for at the very floor of float64. A witness was accepted up to three times worse than the best, so whether the tiers could meet the bound
  depended on when theirs was caught. It must now be within a quarter, and the tiers start again from their best vector before they hand over to Gauss-Seidel.

## After that

| Seed | What happened | Fix |
| --- | --- | --- |
| 207073 | **A breach of promise 2.** A draining worker was released with one of the two copies of a result. The coordinator had just gone, and a former lead came back to office with the orders of its last term, which were older than that result. Nothing that they named was short of copies. | A worker is released only if the orders account for every blob on its disk. |
| 4520, 49910, 52300 | A model's second job asked for an error bound at float64's floor, and was handed to Gauss-Seidel for its last digits. Whether it needed that was a matter of timing. | See below. |
| 232300 | Newton's steps "did not settle". The centre for the fences had to have a residual under its own rounding, which at the floor is luck: the retrials took from 3 steps to 40, and this run gave up after 37. | A quarter more is allowed for each step that gains nothing. In 4,000 varied seeds, methods that failed in peace too fell from 8 to 4. |
| 127680 | The same at a fence. Its distance follows from the centre's residual, and a lucky centre put it below the floor. | After ten steps that gain nothing at the floor, it is sought twice as far out. |

**420450**, the one failure of 25,000 fresh seeds at `b67998f`. Both machines were drained, and all the blocks ended on a newcomer that is five times slow.
Krylov's steps went on gaining, but the user gave up after a minute. We were ready to call that bad luck, until the trace showed a worker ten times as quick standing idle
throughout. Workers are judged by their sweeps, and Krylov's steps do not count as sweeps. But a move costs nothing when a job starts a new run, so sluggish workers are now unburdened then. Our first mend employed any idle worker, and moved blocks to and fro at each of Newton's steps (1209140, 1263800).

**1056770 and 1183820**, from an independent review: a job gave up, or stepped down, for want of a witness. The review blamed tailoring the witness to a residual that was mere
rounding, and so did we, until a four times larger unit changed nothing. The search stood at a roughness of 0.234 for five seconds, where 0.1 was asked: the tiers leave their rounding on
the weakest rows. But 0.1 is only a wish, and the proof holds for any roughness under 1. After three misses, up to 0.75 is now accepted.

**1125400** was 232300 again: the first mend relaxed its demand sixfold in twenty steps, and this wetland's floor was higher still. It now relaxes by 1.3 times a step, and a lucky step no longer starts the count again (1238300, which took forty).

**1200530 and 1376280 still failed then**, of 30,000 varied seeds. (They now pass, and are [in the suite](bugs/K7-open-seeds.md).) Each names `krylov` for a wetland with an error bound, which takes 36 to 61 simulated seconds with no fault at all.
With faults it was still at work when the user gave up, after a minute. Nothing was wrong but the time: every one of Newton's steps starts Krylov afresh. We have not changed the check.

**Polishing.** We could have made the retrial truer, which reproduced two of the three in peace, but the check had a point. The hand-over was for good:
had a fault then taken a block of the vector, the slowest method would have had the whole system to solve. So polishing is now a run within the job's own method.
If the vector is found a thousand times its rounding from the floor, the method takes it up again; the fourth time, the job does step down.
The first version went back and still failed, since the damaged checkpoint kept its old residual, and no later vector could displace it.
The checks are unchanged, but they no longer see a polishing, as the job's method stays the same.

Staging that showed something that we did not mend. On a wet basin of side 8, the grid's tiers are at times too slow at finding a witness, and the job steps down in peace.

**49910 again**, at `fe3e530`: "krylov stalled, but never in peace". A few commits later it passed, by luck of timing alone. The faults were not the cause. On this wet basin the tiers find a
witness of size 3e9 to within their rounding in half a second, but they leave that rounding on the weakest rows, at a roughness of about 100 where 0.75 would do. So they stall, in peace too.
A witness always started from zero, so the step down threw that vector away. Plain relaxation then failed, and Krylov took from 4 to 43 simulated seconds or diverged; with faults, the user's minute ran out.
Now a troubled search for a tailored witness stores its best attempt, as a search for a solution does, and the next run starts from it. Plain relaxation finishes that witness in 0.4 s,
and the job ends after 16 s for 43 (7 s for 21 in peace). Left undone: the tiers still take 6 s or more to be found stalled, and a witness that is not tailored still starts from zero.

**Time steps** (`simulate --series`) found nothing in 6,000 seeds: models that are cut alike, each job from the last one's result, which may be deleted meanwhile.

## In the methods

- **The tiers blew up on small nonsymmetric M-matrices**, at worst in 8% of all jobs. The job stepped down correctly. The
  Petrov-Galerkin coarse matrix has since removed nearly all of it.
- **Overlap has a floor on ill-conditioned systems** (seed 420: a cube of side 8 whose every patch is the whole cube).
  Each block solves its patch to rounding, but two blocks' copies then differ by the condition number times that. Live
  residuals were 1e-12 while snapshots stayed near 1e-5. The certificate refuses, rightly. The cure is that of iterative refinement:
  corrections from a residual in twice the precision bring every copy to the same last digits. Plain blocks now do that once their residual is
  within 1,000 roundings. In rehearsal on basins of side 7 and 8, the worst residual at the floor fell from 2e-11 to 5e-14 and 9e-14. The tiers
  were at 2e-13 there, and are unchanged.

## In the simulator's own checks

Each of these flagged a run in which no promise was broken.

- The recomputed residual's rounding bound forgot underflow: 8.4e-323 "differed" from 9e-323 (seed 9440).
- "Every copy is gone" overlooked a copy that was on its way (10418).
- An uploaded guess was looked for although the job had ended in its very first record (4056).
- A drained worker was ended by a crash, which let an unconfirmed write count as a copy that it had left with (24607).
- A worker's rest was measured past the end of the job (1920).
- "A job that steps down under faults must also do so in peace" first retried it from another guess than its own (699).
  It then missed that a good guess, or one lucky snapshot, can end a job before a bad method shows (4035, 5254). Half of
  the retrials then started from zero and went one digit further, and any failure in any of them was an excuse. An
  independent review called that too lax. Now the same method must fail for the same cause, at the same tolerance.
- The rest check saw only rests that ended. Its first mend also counted a worker whose job was over (14350), or whose
  blocks had been moved away (17500). An open rest is now measured when the pause or the job ends.
- The rest check went on after the pause, and counted a worker that had since given its block away and held only a top (209320). Such a worker is now judged
  only during the pause.
- A job that its user gave up on after a minute did not count as "stalled", which it was in all 12 retrials (9238).

## An archived result was lost by draining its last holder

An independent review found it, with `--switches` and seed 8060013. One worker lost its disk. The other, which was draining, was out of the new lead's sight, came back, and was
released with nothing copied. The lead looks through the archive when its roll of workers changes, and that roll left out those that drain, so this one's arrival changed nothing.
Now the roll has every living worker, and none is released before it has been on it.
