# Two billion cells in ten seconds: the runs, and what each found

At `c3f1440b` the province took 56.6 s and 143 sweeps on 54 machines of 8 cores, and its next night 98 s. Each question below was written before its run.

## 1. Do the sweeps still grow with size?

Sketches are now thinned on a budget, the estimate counts the discord, and faces are capped. All of that was measured in simulated time or at 24 million cells.
**Question:** how many sweeps does `dea0063c` take at 2 billion cells, cold and warm? Does it start again needlessly, and what do set-up, the upper tiers and the snapshot take?
The fault needs 8,000 full-sized blocks under four tiers, which need a terabyte. At an eighth of the size there are three tiers, and it did not show. So this takes the whole fleet, once.

Side 21,400 and seed 27108501 give 2,075,365,230 active cells. Each machine had eight workers of one thread, two of them five times slower. The answers were not recomputed.

| | Cold | Warm |
| --- | --- | --- |
| Seconds; sweeps | 51.3; 56 | 30.9; 40 |
| Until the run is ordered | 0.3 | 3.1, making the night's right-hand side |
| From then until the first sweep | 13.3 | 3.3 |
| From the call to the answer | 5.2 | 5.2 |
| Truth over estimate | 4.7 | 3.9 |

So the sweeps fell from 143, neither night started again, and the first snapshot passed. But a sweep took 0.6 s on these 324 quick cores, and the seconds hardly moved.
Ten seconds allow about 1,100 ns of a core for each cell, in all. The cold job spent:

| ns a cell | |
| --- | --- |
| 3,700 | Blocks' sweeps, at 66 each. Sweeps 5 to 30 gained only 2.5 digits, while switches turned. After that, four gained 1.5 |
| 980 | Blocks' set-up: 6 s on the median worker, and 12 on the worst |
| 900 | Middle blocks, which stepped 22 times for each sweep of a block |
| 204, 121, 73, 52 | The tally; gauging the outer flows twice; freezing; beginning |

A top's step took 33 ms, but several took 0.7 to 1.3 s, to rebuild, even on the warm night. Six workers of one machine were set aside for a slow disk while all stored.

## 2. What limits a fleet of whole machines, on tiles?

A worker is now a machine, a block is stored as a tile, and the upper tiers cycle less. **Question:** does one protocol thread keep up with eight that compute, while every fourth machine is
five times slower, and which of the costs above is then the largest? The lab cannot say: its rounds are too short for four tiers, its memory is not first touched at these machines' price, and its network is loopback.

The build was `20c651af`, on the same model. These machines had an older processor than the first run's, and the 13 slow ones were given no blocks. The answers were not recomputed.

| | Cold | Warm |
| --- | --- | --- |
| Seconds; sweeps | 51.8; 58 | 27.9; 34 |
| Until the first sweep | 10.5 | 3.9, of which 3.1 made the night's forcing |
| From the call to the answer | 4.5 | 2.8 |
| Truth over estimate | 2.0 | 1.8 |

The load took 37 s, memory peaked at 274 bytes a cell, and the disks held 135. **The job was no quicker.** We had expected a sweep of 25 ns a cell, and it took 52 of processor time, and 80 by the clock.

| Of one machine's eight cores, while iterating | |
| --- | --- |
| 25% | The frames' cycles |
| 17% | Balances and slopes, with their transposition |
| 12% | The upper tiers |
| 6% | The protocol's thread, which is 42% of its core. So it keeps up |
| 7% | The tunnels between the machines |
| 14% | Idle, although 7.9 tasks were outstanding |

Set-up still took 1,000 ns a cell, where a job that kept its set-up took 150. Each machine touched about 8 GB for the first time in six seconds. Freezing took 150 ns, for want of touched memory too.

## 3. Do one heap, opened drains and revisions in place show at full size?

Since then a worker keeps its arrays in one heap, so that what a load frees serves the set-up. A cold start opens its drains, and a top takes new links without rebuilding.
**Question:** what do those gain, and why is a seventh of the processor idle? Only these machines have the dear first touch and the tunnels, and only full size the long opening of the cold job.

The build was `cc15397b`, on seed 27108502 and the newer processor. The warm answer was recomputed, and was the certified 1.75e-9. The cold one was not.

| | Cold | Warm |
| --- | --- | --- |
| Seconds; sweeps | 45.7; 39 | 38.8; 34 |
| Until the first sweep | 19.9 | 15.9 |
| From then until the call | 22.0 | 18.3 |
| From the call to the answer | 3.3 | 3.5 |

The load took 32 s, and memory peaked at 269 bytes a cell. **Opening the drains took 58 sweeps to 39**, and once the blocks swept no step of a top took over 61 ms. A sweep still took 0.56 s.
But set-up took 78 thread-seconds on the median worker, for 52 before. Three machines, whose host gave them under half of their speed, were set aside after 1.8 s, and their successors began
from nothing, which cost ten seconds. The warm night went back to them. It stood still for five seconds while one made its forcing, ordered its run again at 9.4 s, and then moved their blocks once more.
That stall fell on our sample of the threads, so the idle seventh is still unexplained.

## 4. Did one heap make set-up dearer?

The system's allocator grows its one heap in small steps, and touches each under its lock. **Question:** where first touch is dear, does growing it in large steps, or in huge pages, shorten set-up?
That needs these machines, but only two for each trial, with the same 50 million cells on each.

| Two machines, 100 million cells, no slow link; two trials each | Cold, s | Set-up, thread-seconds a machine | Idle in its first 5 s |
| --- | --- | --- | --- |
| As it is | 20.0, 22.9 | 67, 61 | 26%, 26% |
| The heap grows by 256 MB | 19.6, 22.1 | 48, 66 | 7%, 14% |
| That, in huge pages | 35.9, 36.0 | 146, 146 | 75%, 73% |

The kernel's first touch of new pages was 33 to 46% of the whole machine in those seconds. Large steps leave less idle, but the job gains less than its scatter, so nothing was changed. **Only touching fewer bytes will shorten set-up here.**

Even these two machines took 0.5 s a sweep, and 10.5 s for a warm night of 18. So neither the tiers nor the links are now the limit, but one machine's sweep:

| On four of these machines | 1 thread | 4 | 8 |
| --- | --- | --- | --- |
| Reading memory, GB/s in all | 19 to 29 | 41 to 79 | 74 to 86 |
| A sweep of the basin in `solve`, ns a cell | 14 to 19 | 15 to 23 | 21 to 27 |

## 5. What does the loss of a whole machine cost?

A lost worker is now 200 blocks and 13 GB, which its successors must touch anew. **Question:** is the cold answer right by the independent check, and what do a destroyed machine that hosts a top, and a site that is
cut off for 5 s, cost at full size? The lab's machines have 16 blocks, and touch memory ten times as cheaply.

The build was `1c942570`, on seed 27108503, which has 1,991,834,518 active cells. The three answers that were recomputed agreed with their certificates to three digits.

| | Seconds | Sweeps | Until the first sweep | Recomputed |
| --- | --- | --- | --- | --- |
| Cold; one machine was set aside at 8.8 s | 39.9 | 37 | 15.3 | 1.25e-9 |
| The next night, from those heads | 22.8 | 24 | 8.5 | 1.66e-9 |
| Cold again, with the set-up kept | 25.6 | 36 | 1.6 | |
| The same, with a site cut off from 13 s to 18 s. The coordinator changed too | 28.2 | 41 | 2.2 | |
| The same, with a top's machine destroyed at 13 s | 30.8 | 44 | 1.9 | 2.77e-9 |

So a cut costs 2.6 s, and the machine a fifth. The last snapshot took 4 to 9% of the compute. The load took 29 s, and memory peaked at 257 bytes a cell.
The warm night again waited long for its first sweep, although the median worker had begun within 0.3 s. We did not trace that.

## 6. Why are there 37 sweeps, where 200 blocks take 21?

Fifty million cells on one machine take 21 sweeps, and so do rehearsals under four tiers. **Question:** is it a few hard places among 8,000 blocks, or the pace of the upper tiers? Is the idle seventh
a wait for the worker's lock? And what does a warm night wait for? Each sweep now logs its residual. The first needs all 8,000 blocks, and the others these machines' threads and tunnels.

The build was `cf76650f` with that logging, on seed 27109501. The answers were not recomputed.

| | Cold | Warm | Cold, set-up kept |
| --- | --- | --- | --- |
| Seconds; mean sweeps | 39.7; 34 | 21.8; 28 | 24.6; 36 |
| Sweeps of the slowest machine's blocks; of the quickest's | 22; 52 | 18; 46 | 22; 55 |
| Until the first sweep; the median machine was ready at | 18.2; 8.2 | 4.4; 2.0 | 2.0 |
| From the call to the answer; a block's freeze, ms | 4.5; 46 | 4.0; 32 | 2.7; 11 |

**It is neither. The job needs 22 sweeps of every block, as on one machine, and ends when the slowest machine has made them.** From the tenth sweep on, nine tenths of the squared residual lay in 100 to 500 blocks
of one or two machines, and the median block was two digits better. Those machines are not the throttled ones, and are others in each job. Their hosts give them less, and one was also the lead.
Set-up and the snapshot wait for their own slowest in the same way. The worker's lock was held for half of all time, and its threads together waited 0.8 s a second for it.

## 7. Does relieving the slowest machines pay?

A lead now [moves blocks by measured pace](slowest-machines.md), and threads are woken outside the lock. **Question:** does that bring each phase near the mean machine's time, or do successors cost
what they gain? And can the upper tiers cycle less often? Only a fleet this large has both the scatter and the four tiers.

The model was that of run 6, and the answers were not recomputed. The heap now grew by 64 MB at a time.

| In this order | Seconds | Mean sweeps | Until the first sweep | Until the call |
| --- | --- | --- | --- | --- |
| Cold | 25.8 | 28.8 | 7.3 | 21.5 |
| Warm | 16.5 | 23.6 | 3.0 | 12.9 |
| Cold, set-up kept | 20.2 | 30.3 | 1.8 | 17.1 |
| The same, with no further relief | 22.5 | 35.4 | 1.7 | 19.2 |
| No relief, and the upper tiers cycling half as often | 18.0 | 30.3 | 2.1 | 15.0 |

Set-up took 240 ms a block, for 375. How much of that is the heap's, and how much a luckier fleet, one run cannot tell. The last three rows differ by little more than the slowest machine's luck: in the fourth one ran at half speed throughout.
But halving the cycles took the upper tiers from 1,047 thread-seconds to 457 and cost no sweeps, so it was kept. The waits for the lock fell only from 0.82 s a second to 0.70, and to 0.59 with fewer cycles.

## 8. Cheaper sweeps, and blocks twice as large

A sweep now reads fewer bytes, and a block touches the memory for its freeze while it waits for the tiers. Blocks of 500,000 cells have a tenth less overlap. **Question:** do those gains show where
the slowest machine and the upper tiers set the pace, and should such blocks be the default? They double a middle block's cycle and a successor's set-up, which only this fleet can price.

The build was `68a97fd6`, on the model of run 6 in 3,888 blocks, and the older processor. The answers were not recomputed. Earlier results were being copied off their sites meanwhile.

| | Seconds | Mean sweeps | Until the first sweep | Until the call |
| --- | --- | --- | --- | --- |
| Cold, by the coordinator's clock | 22.7 | 44 | 5.7 | 19.6 |
| Warm | 15.8 | 34 | 2.5 | 12.7 |
| Cold, set-up kept | 18.8 | 41 | 1.4 | 15.8 |

A sweep took 35 ns a cell by the clock, for 55, and the median block gained 1.3 digits a second. **But the job gained only 0.85**, at a dozen blocks on the borders of sites and middle blocks.
Some of those heard from their parents three times a second, although the parents cycled twelve times. Nearly every middle block was on another machine than its children, whose shares then queued for a round.

## 9. Middle blocks with their children

**Question:** with each middle block on the machine of most of its children, do those borders keep up, and what does the smaller traffic save? The queues were in these machines' tunnels.

On the model of run 6, in 8,000 blocks. The answers were not recomputed. The load took 39 s.

| | Seconds | Mean sweeps | Until the first sweep | Until the call |
| --- | --- | --- | --- | --- |
| Cold | **57.4** | 101 | 6.5 | 53.7 |
| Warm | 21.3 | 38 | 3.8 | 18.3 |
| Cold, set-up kept | 20.1 | 40 | 1.3 | 17.1 |
| The same, with four times the window for updates within a site | 24.0 | 46 | 2.6 | 20.8 |
| That, and the upper tiers cycling as often as before | 22.1 | 45 | 1.6 | 17.8 |

The median block was done after nine seconds of sweeps, **and the job was slower.** Two things held it, each in a handful of blocks on the border of a site.

- A block on the lead's machine heard from its parent, on the top's, three times a second. That link carries each top's share whole, to and from the lead, so every crossing between sites queued on two such links.
- In the cold job one block took itself for hard ground, after its neighbour across the slow link had been moved. It then gained 0.1 digits a second. That is [N303](bugs/N303-a-block-behind-a-stale-border-takes-itself-for-hard-ground.md).

## 10. The top at the lead

**Question:** with each top on its lead's machine, do the sites' borders keep up with the rest?

The same model, on the older processor. Three machines ran at a third of the others' pace, so this answered little. The answers were not recomputed, and the load took 34 s.

| | Seconds | Mean sweeps | Until the first sweep | Until the call | |
| --- | --- | --- | --- | --- | --- |
| Cold | 30.4 | 47 | 7.4 | 26.5 | One machine was set aside at 15 s |
| Warm | 32.4 | 37 | 12.7 | 28.5 | It was given its blocks back, set them up for twelve seconds, and was set aside again |
| Cold, set-up kept | 25.0 | 41 | 1.7 | 20.3 | |

The last blocks to converge were now those whose letters shared a link with the top's and a second tier's. A worker that comes back from quarantine should not be given a share at the start of a job, but still is.

## 11. Differences within a site

Upper units' long letters now take two bytes a value on every link. **Question:** does that end the queues, and is the answer of a new model right by the independent check, with the shorter weights and all the moves?

Seed 27109502 has 2,112,839,830 active cells. These machines had a still older processor, with no AVX-512. The load took 29 s. The cold and the warm answer were recomputed, as 6.07e-10 and 8.92e-10, where 6.09e-10 and 8.93e-10 were certified.

| | Seconds | Mean sweeps | Until the first sweep | Snapshots called to finish |
| --- | --- | --- | --- | --- |
| Cold | **52.6** | 70 | 8.0 | 4 |
| Warm | 32.7 | 45 | 6.0 | 4 |
| Cold, set-up kept | 44.4 | 73 | 3.7 | 4 |

No link queued. In the cold job all but a few blocks were done 20 s after the submit. Those few then gained 0.12 digits a second, in their discord alone, while the fleet stood nearly idle.
A middle block tells its parent only after a quarter as many shares as it has children. With one child at work, that is twice a second.

## 12. An insistent child

**Question:** does that tail go, on the same model, if a middle block also tells its parent once any child has spoken three times? Or is it the rounding of the differences?

Neither. On the newer processor the load took 24 s, and all but a few blocks were done 15 s after the submit. **But the job was not certified in 70 s.** The discord of four blocks swung between 1 and 1e-3.
It did the same with exact letters, and with the upper tiers telling each other far more often. The build of run 8, which cuts the model otherwise, certified it on the same machines in 26.1 s and 41 sweeps, after a load of 31 s.

We take it for a loosely held part of the coast that two middle blocks share. Each corrects it, and once a block and its parent answer each other fifty times a second, they outrun the tier that reconciles them.
That is a guess. **Middle blocks with their children, the top at the lead and the insistent child were all taken out again**, for a time. They are worth about a third of the iteration once that swing is damped.

## 13. The old placement with the new cut

**Question:** with the old placement, the new cut and the differences, is that model certified? If not, the cut is to blame.

It swung again, at other blocks of the same coast: 69.5 s cold and 48.0 warm, after a load of 25 s. **So the placement was not the cause.** Since run 8 the cut had changed, and so had the order in which a frame decides
its extra columns. Both were taken back. Either may only have exposed a swing that other models can meet too, and no small model shows it yet.

## 14. The cut and the coarsening of run 8

**Question:** is that model now certified as it was by run 8's build?

**No.** With `e19383de` the first night gave no figure: the benchmark failed about when the job's limit of 70 s was due, and its message was lost. The same job again was certified in 63.0 s and 102 sweeps.
Its answer was not recomputed, and the quick machines' logs were not kept, so only the count of sweeps says that it is the same swing.

**So taking back the cut and the order of columns did not cure it,** and they may be innocent. Either the swing comes and goes, and the one run of 26.1 s was lucky, or its cause is in `68a97fd6..e19383de`.
To tell which, run both builds several times on one fleet, with seed 27109502.

## 15. Which points swing, and in which tier?

The logs of runs 12 and 13 show a swing whose size stays the same for fifteen seconds, in blocks that make no local solves. So inertia is not its cause. The placement, the cut and the order of columns are back.
**Question:** at the points that move most, what does each tier hold for links, values and residuals? Does building all levels again, damping the answers, or sending exact letters end it? It has shown only at full size.

The load took 21 s, and the cold job 36.7, with all but three blocks done at 14. Building every level again did not help: that job took 27.8 s with its set-up kept. The answers were not recomputed.
**The points were not on the coast, but in a clay ten billion times tighter than the gravel above it.** A link sent their new values, and rounded their new residuals away. That is [N520](bugs/N520-a-link-rounds-a-tight-clays-residual-away.md).
So the guess of run 12 was wrong. We do not know why its trial with exact letters still swung. It left the letters between sites rounded.

## 16. Small changes as logarithms

**Question:** is the swing gone on that model? And what do these gain, each by itself: middle blocks that begin before their parents, resting after the last tally, and blocks twice as large?
The first needs that model, and the others the scatter among dozens of machines.

The swing was gone. But five of the quick machines ran at a half to a quarter of the others' pace, so the comparisons said little. The load took 33 s, and the answers were not recomputed.

| | Seconds | Mean sweeps | What held it |
| --- | --- | --- | --- |
| Cold | 22.8 | 34 | Three timid moves off one machine, and one elsewhere that came too late to pay |
| Warm | 32.6 | 38 | A machine came back from quarantine, was given its blocks, and took eight seconds over their forcing |
| Cold, set-up kept | 39.1 | 80 | The same machine was given them again, and set them up for thirteen seconds |
| The same, resting after the tally | 26.0 | 44 | |

Middle blocks began up to three seconds before the tops. The true residual was 0.8 to 1.1 times the estimate. A machine's pace in one job foretold that in the next (correlation 0.8 to 0.9),
and its pace of set-up did so poorly (0.4 to 0.7). The last blocks gained in steps, once a second or less, although every unit above them cycled ten times as often.

## 17. Where do letters wait?

**Question:** on which links do updates wait for a second, and does it end if all long letters go as differences? Do earlier and bolder moves pay? The queues are in these machines' tunnels.

Updates were now 5 to 20 ms old within a site, and 55 to 70 between sites. No border lagged. All these runs were on one fleet, in this order, and the answers were not recomputed.
Those after the first row began with wiped disks, but with memory that had been touched.

| Seconds | Load | Cold | Warm | Cold, set-up kept |
| --- | --- | --- | --- | --- |
| 8,000 blocks, with bold moves during the sweeps | 27 | 18.9 | 18.3 | 19.7 |
| 4,000 blocks, and no such moves | 20 | **15.4** | **12.0** | 13.7 |
| 8,000 blocks, and no such moves | 25 | 20.2 | 20.3 | 21.9 |

**The bold moves did harm.** A host that was setting up its new blocks seemed ten times slower, and so gave them away again. With no moves, the slowest host of a site was nearly always its lead.
Larger blocks cut the waits for a worker's lock from 0.8 s a second to 0.25, and a cell's sweep by a tenth.

## 18. The defaults

A pace now counts only sweeps, a lead gets a third less, and so large a model is cut into about 4,000 blocks. A worker also [touches its first job's memory](around-the-sweeps.md) while others still load.
**Question:** what does the job then take, and what is the limit?

By a slip it ran on the model of run 11, in 8,000 blocks. The load took 21 s, the cold job **14.7**, the warm one 12.4, and the cold one again 13.0. The answers were not recomputed.
**A second warm night took 36.9 s.** Four machines of one site seemed slow for a second while they made their forcings, and were all set aside. Their successors took sixteen seconds to get their inputs.
The price of such a move was reckoned from the run's own tasks, of which there had been none. It now grows with the rows that would move.

## 19. A new model, and the default cut

**Question:** what does a new model take with no setting changed, cold and on several nights running? Does its memory say that ten billion cells would fit on 96 machines?

The build was `e885e1ae`, on seed 27111501 in 4,320 blocks. The load took 20.0 s, and then a cold, a warm, a cold and a warm night took **11.8**, 10.3, 11.3 and 9.9. The answers were not recomputed.
No machine and no block lagged. A warm night's blocks had all begun after 1.5 s, but first swept at 2.8. We take that for the guesses on the sites' borders, which cross exactly, and are about 20 MB.
One machine with 51 million cells peaked at 9.2 GB.

## 20. Ten billion cells

At that rate 72 quick machines need 28 of their 33 GB, and would take about 30 s. **Question:** do they, and is the answer right?

**It did not run.** The side of 50,100 was over the generator's limit of 50,000, which we should have tried on one machine. We did not ask again, since the fleet had shown what we had overlooked: its disks had 1.2 TB to offer.
The 2-billion job's 114 bytes a cell would fill 1.15 TB of that, and admission reckons with about twice as much. It also reckons with about 2.4 TB of memory, which would put a tenth of the blocks on the slow machines.

## 21. The last runs

**Question:** what does the finished build take on three new models, with every answer recomputed? What do the two faults cost, and what does `c3f1440b` take on the same machines?

The build was `a1add3a5`. [The figures](../docs/results.md#two-billion-cells) have every run. The disks were wiped between models, but only the first had untouched memory.
The six recomputed residuals agreed with their certificates to three digits.

| | Measured | Mark | Cause of the miss |
| --- | --- | --- | --- |
| First night: median; worst | 12.4; 18.9 | 10; 12 | The quick machines' work alone is about 10 s |
| The next | 10.3 | 6 | Three seconds before its first sweep, and 18 sweeps |
| Load | 21.0 | 20 | |
| Sweeps | 32 | 40 | Met |
| Snapshots' share | 10% | 3% | Freezing and tallying cost five sweeps |
| A top's machine is destroyed | 2.0 times | 1.5 | Not traced. The coordinator changed too |
| A site is cut off | 5.9 s more | 7 | Met |
| Against `c3f1440b` | 4.6 times | 5.5 | |

The second model was cut into twice the blocks, since one sparse tile passed a limit that had not grown with them. That was mended, and we expected 12 s. **It took 23.9**, with 51 sweeps, on a fleet in which one machine was new.
The numbers of its jobs suggest a first snapshot that failed. That run kept no timeline, so the cause is not known. One small province too often misses its first snapshot since the cut and the order of columns came back.

**The forecast was not shown to hold.** With these runs' prices, 54 workers of eight threads and 4,320 blocks, its miniature ran by `tiers` and was not certified in 120 simulated seconds. We did not trace that.

## What ten seconds seemed to need after run 3

At the rate of run 3, 41 quick machines have about 1,300 ns of a core for each cell, after the tunnels. They spend:

| ns a cell, by the clock | Run 1 | Run 3 | For 10 s | By what |
| --- | --- | --- | --- | --- |
| Blocks' sweeps | 3,700 | 2,700 | 700 | 30 sweeps of 23 ns, for 39 of 70: fewer bytes and instructions in the frame, and scanning only the layers that switch |
| Blocks' set-up | 980 | 1,650 | 250 | Half the bytes to touch, and no move that starts from nothing |
| Upper tiers | 980 | 680 | 200 | |
| Tally, gauging, freezing, beginning | 450 | 380 | 100 | Freezing into memory that has been touched. The tally itself fell from 204 to 95 |

The 13 slow machines, which are 6% of the fleet's speed, get no blocks.

## In the lab, in turns with `c3f1440b`

`50b5f696` on 6 workers of 4 threads, and the old build on 24 of one. Seeds 27108701 to 03, on a quiet machine; every answer was checked.

| | `c3f1440b` | Now | Ratio | Mark |
| --- | --- | --- | --- | --- |
| Province, cold, s | 7.45, 8.09, 7.89 | 4.58, 4.62, 4.37 | 0.58 | 0.33 |
| Warm, s | 4.46, 10.54, 4.81 | 3.10, 2.91, 2.88 | 0.37 of the old cold | 0.25 |
| Load, s | 4.68, 5.82, 5.59 | 3.75, 3.44, 3.75 | 0.67 | 0.42 |
| Bytes a cell | 521, 534, 518 | 308, 317, 307 | | 220 |
| Basin, s | 2.38, 2.53, 2.49 | 2.21, 2.16, 2.13 | 0.86 | |
| Its bytes a cell | 288 | 201 to 204 | | 180 |

`e19383de` likewise, on seeds 27109701 to 03:

| | `c3f1440b` | `e19383de` | Ratio | Mark |
| --- | --- | --- | --- | --- |
| Province, cold, s | 9.33, 8.19, 9.29 | 3.88, 3.34, 3.70 | 0.40 | 0.33 |
| Warm, s | 5.38, 11.39, 12.26 | 2.83, 2.59, 2.65 | 0.29 of the old cold | 0.25 |
| Load, s | 5.81, 5.62, 4.97 | 4.36, 3.86, 3.88 | 0.69 | 0.42 |
| Bytes a cell | 513, 514, 517 | 291, 293, 292 | | 220 |

`bench/nightly --workers 1000 --blocks 8000 --kill worker` had not loaded after 205 s in all three runs of the new build, and in two of the old, whose third certified in 88 s. No logs were kept, and the cause is not known.

### The last measurement

`511f27c2` likewise, on seeds 27111701 to 03. Every answer was checked.

| | `c3f1440b` | `511f27c2` | Ratio of medians | Mark |
| --- | --- | --- | --- | --- |
| Province, cold, s | 91.60, 6.12, 8.97 | 3.36, 3.45, 3.31 | 0.37 | 0.33 |
| Its sweeps | 249, 33, 41 | 26, 24, 25 | | |
| Warm, s | 11.18, 10.10, 5.29 | 2.93, 2.72, 2.31 | 0.30 of the old cold | 0.25 |
| The next night from no guess, s | 10.22, 6.52, 8.28 | 3.93, 3.04, 3.24 | 0.39 | |
| Load, s | 5.73, 5.04, 6.37 | 2.91, 2.98, 3.34 | 0.52 | 0.42 |
| Bytes a cell | 1,056, 523, 530 | 296, 304, 302 | | 220 |
| Basin, s | 2.38, 2.48, 2.46 | 1.96, 1.92, 1.90 | 0.78 | |
| Its next night, s | 1.86, 1.84, 1.90 | 1.78, 1.71, 1.60 | 0.92 | |
| Its load, s | 2.35, 2.50, 2.75 | 1.90, 2.23, 2.07 | 0.83 | |
| Its bytes a cell | 288, 291, 291 | 204, 205, 204 | | 180 |

**All five marks are missed.** The new build's jobs reported no event. The old one diverged on the first seed and stepped down, and began its first two warm nights again from above.

The other families ran once each, on the new build, with `--no-resolve`. The last column is from an earlier build on 24 workers of one thread and on other seeds, so a difference may be the landscape's, the workers' or the code's.

| Family | Seed | Million cells | Load, s | Seconds | Sweeps | Bytes a cell | Earlier seconds, sweeps and bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `province`, linear | 27111701 | 25.4 | 2.94 | 2.42 | 20 | 220 | 5.2, 27, 390 |
| `coast` | 27111701 | 24.6 | 3.55 | **16.77** | 49 | 273 | 6.0, 27, 430 |
| `globe` | 27111701 | 29.8 | 6.00 | 5.19 | 24 | 337 | 8.1, 31, 530 |
| `hills` | 27111702 | 24.0 | 5.59 | 3.72 | 22 | 339 | 10, 46, 510 |
| `mountains` | 27111702 | 24.0 | 3.74 | **28.85** | 41 | 324 | 15, 21, 440 |
| `valleys` | 27111702 | 24.0 | 5.74 | 12.16 | 30 | 506 | 20, 43, 660 |
| `deep` | 27111703 | 25.9 | 3.57 | 15.31 | 37 | 339 | 24, 73, 590 |
| `delta` | 27111703 | | | **Unfinished** | | | 35, 49, 740 |

`bench/nightly --model delta --no-resolve --seed 27111703 --workers 6 --threads 4` had loaded, and was waiting for its job, when our limit of 200 s for the whole command stopped it. No logs were kept, it was not run again, and the cause is not known.
Missed snapshots were not counted. The certified snapshot of `mountains` had the number 910, and that of the second cold province 908, where all other first jobs had 907: those two may have missed some.

`bench/gallery --seed 3` on the new build, at 3.9 to 4.0 million unknowns, without the real systems:

| System | Method | Sweeps | Median seconds (worst) | An earlier build |
| --- | --- | --- | --- | --- |
| basin | `grid-tiers` | 40 | 0.87 (0.90) | 0.84 |
| basin, by `--method tiers` | `tiers` | 28 | 1.26 (1.40) | 1.65 |
| basin, numbered layer by layer | `grid-tiers` | 47 | 1.14 (1.19) | |
| wet basin | `grid-tiers` | 39 | 0.85 (0.90) | |
| ragged | `grid-tiers` | 49 | 0.94 (0.94) | 1.49, by `tiers` |
| mesh | `tiers` | 25 | **3.40** (3.41) | 2.56 |
| contrast | `tiers` | 34 | 1.42 (1.48) | 1.85 |
| channels | `grid-tiers` | 74 | 1.91 (2.00) | |
| transport | `flow-tiers` | 79 | 1.91 (1.92) | |
| cube | `tiers` | 47 | **2.61** (2.69) | 1.84, by `grid-tiers` |

The mesh and the cube are slower than they were, and the cube no longer ends by `grid-tiers`. We did not look into either.
