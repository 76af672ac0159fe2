# When to call a snapshot, and what to conclude from it

## The problem

A snapshot costs about as much as two to four sweeps, and three crossings of the slow link. One that is called too early fails
and delays the next. One that is called too late wastes the difference. The blocks' live residuals are free, so we extrapolate
them and call the snapshot that is expected to pass.

## The wrong guess

We assumed that the live residual is within a small factor of the true one, and allowed for 20. On six virtual machines the
true one was **70 to 130 times** larger, from the first sweep to the last, and a job of 31 million unknowns called seven or eight
snapshots in vain. At 250 million each of those took 1.2 s.

The cause is not in the blocks. Each site's coarse values are one crossing older than the other's, so the frozen vector has
a small step along the border between sites, and a step has a large residual. In rehearsal the border held 30 to 50 times the
residual of all the interior. It depends on when each site freezes, so no unit can know it.

| Option | Verdict |
| --- | --- |
| Snapshots back to back near the end | Simple, but each takes the processor from the iteration that would make it pass. |
| Add a border term to the live residual | A block cannot see the step: it has only its own site's coarse values. |
| **Assume 100 between sites and 4 within one; measure it once, three digits from the end; remember it for the next job** | Chosen at first. |
| Agree on the coarse values at the border before freezing | Would gain about a digit and a half, and cost one crossing. Built later: see below. |

We then trusted the measured factor too far. It varies with the skew of one freeze, and at full size one of 4,000 put the last snapshot
off by 17 s. It is capped at 300, and a live residual that has levelled off below the tolerance calls for a snapshot whatever the factor.

The coordinator's own site hears of a snapshot half a round trip late on purpose. Frozen at once, its values would be the
oldest, and would set the residual.

## The accord

Living with the factor was dear. The iteration ran two digits too far, the calibrating snapshot cost as much as a sweep and a
half, and the factor still changed tenfold from one freeze to the next. In 33 jobs on a quiet machine a fifth of the
first attempts missed, and the passing ones overshot by most of a digit.

We had blamed the sites alone. But rehearsal showed a factor of 10 to 200 even with no delay, and two blocks of one site also hear
their parent at different moments. So the cure is not to mend the seam between sites but to give **every block the very same
coarse values** to freeze on.

| Option | Verdict |
| --- | --- |
| Average the coarse values on the seam | Leaves a kink, and does nothing within a site. Not built. |
| Hold the tops still until all have frozen | Stops the iteration, and needs a release that cannot be lost. Not built. |
| **The tops swap one offer each, all solve the summit from those alone, and the answer goes down beside the live values** | Chosen. |

It is only a hint. A block that hears of no accord in time freezes on what it has, and the certificate knows nothing of it.

| True residual over the live estimate | |
| --- | --- |
| Before | 70 to 130 on separate machines; 3 to 700 in rehearsal |
| With the accord: ten snapshots at sides 1200 and 1732, on a busy machine | 0.2 to 19, median 2.5 |
| Four more with middle blocks | 0.3 to 43 |

In the tests' rehearsal, at one moment, values on the accord had 5 to 20 times less residual than the live ones. It adds about 70 ms
to a snapshot. The calibrating snapshot is gone: we expect a factor of 5, a miss corrects it, and the next job believes half of that.

**At full size it did worse at first.** The factor was 39 to 110, a snapshot missed, and the last block froze up to 2.2 s after the call.
The late ones had waited in vain for their accord. We guessed that the burst of copies had made the network drop packets, and wrote code to
hold the copies back; the logs showed instead [queues of coarse values](pacing.md) within a site, and that code was dropped. As for the factor, the true
residual was about what the estimate had been a second earlier. Blocks that have done their part sit out, `u` moves under them, and an
interpolated change has a far larger residual than a swept one. Such a block now sweeps once while the accord is on its way, and the
factor expected grows with the root of the number of blocks. With that, at side 1732 on a quiet machine, it was 1.5 to 18 (median 5) in the seven snapshots of six jobs,
of which one missed. From the last call to the end took 0.29 to 0.35 s.

Sitting out had a second fault. On `norne`, in 12 blocks on 4 busy workers, five blocks sat out for a second on estimates that were
hundreds of times too small, and 31 runs of 40 took 75 to 226 sweeps. When a block looked again after eight rounds of its worker, all 40 took 16 to 37. It is [now five](slow-places.md).

## No better estimate was found

The factor still varies, and a miss costs 0.3 s. We hoped that a block's [disturbance](slow-places.md#weighing-the-news) would predict the true residual better
than what its sweep leaves, since slow places hide a large error behind a small residual. Forty snapshots in twelve jobs, on a busy machine:

| The true residual, over | Median | Scatter, in digits |
| --- | --- | --- |
| **What the last sweeps left** | 6.1 | 0.47 |
| The rings' news before those sweeps | 0.2 | 0.58 |
| The coarse news before them | 1.2 | 0.52 |
| The rings' news at the freeze, which comes too late to use | 0.8 | 0.41 |

## Supervision

A method is judged by *rounds*: sweeps made with news from every source. They stop passing when anything is paused or cut off,
so no fault can look like a stall. Any takeover or silence also restarts the stretch being judged.

The fault runs found that a job could step down with no fault at all. Both tiered methods had a floor, between 1e-10 and 1e-8,
and the supervisor read the jitter on it as divergence. The floor is fixed
([successors-guesses-and-rounding.md](successors-guesses-and-rounding.md)). The supervisor now also stores a vector before it
passes judgement, so that the next method does not start from zero, and lets a method that has gained many digits start again
from there.
