# A transient run with no pause between its steps

The sequel of this page has since grown into [the march](marching.md).

**The problem.** [A stepper](simulations.md) submitted a job for each step once the step before had ended. Twelve months of the province took about
36 times as long as one steady solve, and the mark is 5. A step also seemed to need 42 sweeps where a steady solve needs 24.

## Where a step's time went

The province with a water table, side 1170, seed 11, on Riverbend's fleet with one block for each worker, at `9f5d7d0`. The machine's load was about 60 on 32 cores.

| Part of a step | Seconds | What it waited for |
| --- | --- | --- |
| Between two jobs | 1.3 to 1.5 | some twenty trips between sites, to read the heads, make `b` from them and store it twice |
| From the order to the first sweep | 0.5 | reading the guess back from the disk, three crossings, and the first slopes |
| Sweeping | 1.1 to 1.5 | |
| From the call to the certificate | 0.35 | four crossings, and the tally |

**The 42 sweeps were not the method's.** With the whole model in one block a step takes 13 to 17 sweeps, and the first takes 20. In a log of every block's
residual, those that were slow to sweep gained 0.6 digits each time and were done in 13 to 17 too. The quick ones made 50 or more, most of them on a plateau
while they waited for a neighbour or for a crossing. A job reports the mean, so it counts more sweeps the smaller its blocks are.

## Three changes

**1. A step's right-hand side is never stored.** It is the step's *forcing*, which is recharge and wells, plus the water that each cell held at the heads before, its
*past*. The forcing does not depend on the solution, so it is read and stored two steps ahead. Each block adds the water itself, from its own heads and its rows' annex, and tells
its neighbours the values on their overlap.

| Way | Against it |
| --- | --- |
| The API makes `b`, as before | It can begin only when the last step is committed |
| Hosts make `b` and store it, as they do for the gallery | A third vector is synced twice in each step, and the certificate says nothing of where it came from |
| **The tally hashes the forcing and the past** | `verify` and the budget must add the water too, and a kept step holds on to its past |

The last is also the strictest. A block that used any heads but the pinned ones voids the snapshot, so each certificate is bound to the one before it.

**2. A run is a *series* in the catalog.** We had rejected steps inside one job, because a job has one certificate and ends once. That still holds, so each step is still a job.
But the series has a place for each, which the coordinator fills in the write that acknowledges the job, and marks in the write that ends it. That same write gives the next step its past.
The old record, a text that the stepper swapped, could not stop a deposed stepper from submitting a deleted step again. It is gone, with the stepper, since `1f74e3e`.
What is left outside the protocol is a *feeder*, which submits whichever of the next three places are vacant.

**3. Blocks go on as soon as they are frozen.** A snapshot that is expected to pass names its *sequel*, the next step's run. A worker begins that from its frozen values, and
tallies in the gaps while the new run's first messages cross. If the snapshot fails, or a unit is lost meanwhile, the workers cannot go back, so the step gets a new run from what was stored.
We also considered starting the next step when the tally passes, before its vector is stored. But at this size the copies were synced before the tally came, so that would have gained nothing.

## The prediction

The error and the relative residual of each start, in month 8 of the province at side 500:

| Start | Error, 2-norm | Residual |
| --- | --- | --- |
| The last heads | 676 | 0.17 |
| **Plus their last change** | **55** | **0.044** |
| A parabola through the last three | 11 | 0.053 |
| The best combination of the last four changes, chosen with the answer in hand | 4 | 0.065 |

Beyond a straight line the residual gets no better. We put that down to drains that switch, which no smooth rule foresees. The line needs nothing stored, since a block remembers its own last
past, and a block that has lost it just starts from the last heads. From the fifth month on it saved a fifth of the sweeps in one process (19 against 25), and about a quarter in the lab (22 against 31).

## Measured

`bench/months` and `bench/nightly --model province`, with a water table at side 2340 on Riverbend's fleet, **on a quiet machine**, at `d68074f` with a switch for the sequel. Each is one run, and every step was checked against the one before.

| Seed | Twelve steps | Sweeps of a later step | One steady solve | Its sweeps | Ratio |
| --- | --- | --- | --- | --- | --- |
| 9411 | 49.3 s | 15 to 19 | 7.8 s | 32 | **6.3** |
| 9412 | 48.2 s | 15 to 20 | 6.8 s | 33 | **7.1** |
| 9411, with no sequels | 46.4 s | 15 to 18 | | | 5.9 |

**The mark of 5 is missed.** A later step takes 3.7 s, and is now bound by the processors. Of the 61 processor seconds in one of them, 42 were sweeps, 6 its start, 5 its tally, 4 gauging the flows and 3 the tops.
A step must gain seven digits where a steady solve gains eight or nine, so it needs half of the sweeps, and the mark allows it 40% of the time. A better start cannot close that gap, as the table above shows.
A cycle that gains more where storage holds the top layer could, and so could a cheaper start, tally and gauge.

**We have not shown that the sequel pays.** At full size it shortened the time from a call to the next step's first sweep from 1.4 s to about 0.75 s. But the tally then takes the processor from those sweeps, and the whole was no quicker.
With one block for each worker, where a step waits more and computes less, it was a draw too. These are twelve steps at side 640 on 9 workers, at loads of 50 to 160, so the differences of a second mean nothing:

| Seed | The old stepper | Changes 1 and 2 | And the prediction | And the sequel |
| --- | --- | --- | --- | --- |
| 21 | 147 s, with two slow steps | 74 s, with one | 18.9 s | 17.7 s |
| 22 | 41.9 s | 21.2 s | 18.3 s | 19.7 s, with two misses |

It stays for now, because it is what lets a step be stored while the next is solved, and at full size on separate machines storing has taken seconds. Time it there with and without. If it gains nothing,
remove the two files called `sequel.rs`.

## Wrong guesses

- We expected the sequel to hide a step's start at once. Its first form gained 0.1 s: a worker tallied before it spoke to its neighbours, and the right-hand side and the guess then crossed one
  after the other. Now the tally comes last, and the two cross together.
- A run learns from the last how far its live residual is off. After two lucky steps it had learnt a factor of 0.45 and called too early. The new run after that miss overshot, which taught it a
  smaller factor still, and four steps of six missed. What the tiers learn is now never under 2.
- The simulator found that a run which was cancelled just after its last step, and taken up again, began from nothing, because that step had gone to the archive (`--chain`, seed 1659).

## What is not done

- **Steps of another length still have rows and a set-up of their own.** Calendar months need four. Each is made ahead, and is kept on its own track if there is memory, but a step on another track has no sequel.
  At side 640 and a load of about 100, a calendar year took 49 and 31 s in two runs, where equal months took 16 and 26.
  Only the storage on the diagonal differs, so the cure is for a frame to take a new diagonal and keep its interpolation.
- Four steps of 58 without the prediction took 130 to 225 sweeps in the lab, two of them under the old stepper. In the one that we looked at, two blocks converged slowly while the rest were done.
  Of about 140 steps with the prediction, one took 122. We have not found the cause.
- A block that waits for its neighbours' part of the right-hand side does no useful work. That is one crossing, unless the neighbour has stalled just then.
