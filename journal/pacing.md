# Pacing the slow link

**The problem.** Blocks can write far more than a link carries. Updates must wait only where a newer one can replace
them, and the link must still be kept busy. `bench/flood` tries that on real processes: 6 workers sweep a random graph of
60,000 unknowns, in which nearly every row is on a border, behind links that drop from 200 to 4 Mbit/s as the job starts.
A full set of 16 borders takes 70 ms, so the mark for age is 40 + 2 × 70 = 181 ms.

**Age** runs from when an update is handed to the link's queue until its last byte arrives. The sender computes it from
acknowledgements, and `/v1/cluster` shows the histogram. It leaves out the hop within each site, which favours the relay.
The stalest block is measured from end to end. Every figure is the worst of the six links.

## Three ways

Commit b5f214e has all three, chosen by `FREEWHEEL_TRIAL`, and 63f05d7 removes the losers. These are single runs on a quiet
machine unless a range is given, made at two earlier stages of the window. *Made* is updates written over updates carried.

| | Made | Link busy | With updates | Age, median | 99th percentile | Stalest block | Dropped packets | Queue | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *First stage, from 3 s on* | | | | | | | | | |
| Relay, newest wins (2 seeds) | 73-79 | 42-54% | 33-41% | 91 ms | 1,117 ms | 1.5-1.8 s | 32-90 | 32 | 34 MB |
| Relay, first in first out | 24 | 37% | 31% | 25 s | 46 s | 3.0 s | 46 | 150,094, growing | 5.1 GB, growing |
| No relay | 79 | 91% | 83% | 181 ms | 3,756 ms | 0.8 s | 922 | 16 | 30 MB |
| *Second stage, from 8 s on* | | | | | | | | | |
| Relay, newest wins (3 seeds) | 76-90 | 39-49% | 29-32% | 91-99 ms | 197-215 ms | 1.6-1.7 s | 0 | 32 | 30 MB |
| No relay | 102 | 88% | 77% | 140 ms | 8,933 ms | 7.0 s | 1,159 | 20 | 29 MB |
| *As at b5f214e, shared machine* | | | | | | | | | |
| Relay, floor from the best rate | 53 | 62% | 47% | 256 ms | 395 ms | 1.1 s | 673 | 32 | 31 MB |
| *As kept (763d09f), shared machine* | | | | | | | | | |
| **Relay, floor from a sustained rate** | **89** | **46%** | **28%** | **99 ms** | **166 ms** | **1.5 s** | **0** | **32** | **30 MB** |

In that last run, the only one of the code as kept, the age meets its mark, queue and memory are flat, nobody was
suspected, and the job made 5 reports and certified in 38.5 s with a checked residual of 8.4e-9. **The mark of 80% busy
with fresh values is missed, by far.** The cause is not established. The worst link's rate is about what the least window
gives (24 kB in 136 ms), so we suspect that a lead which is swamped by its own site delays every frame, and that this
still reads as a queue.

The first-in first-out queue still let snapshots and heartbeats pass it. Without a relay, each pair of workers has a
window and a TCP connection of its own. Together they overfill the router, and the unlucky ones wait for seconds.

The main job, at side 866 with 12 workers and 48 blocks behind 22 Mbit/s, **on a heavily shared machine**, seeds 1 and 2:

| | Solve, s | Re-solve, s | Re-solve's sweeps | Busiest link's bytes for each of them |
| --- | --- | --- | --- | --- |
| Relay | 3.06, 3.30 | 4.46, 2.54 | 131, 78 | 62 kB, 77 kB |
| Relay, exact values | 3.48, 4.25 | 2.17, 3.36 | 59, 93 | 81 kB, 86 kB |
| No relay | 3.07, 2.32 | 2.89, 1.54 | 98, 49 | 66 kB, 73 kB |

**The relay stays, and it is no clear win.** Without it the small main job was as fast or faster in these few noisy
runs, and a flood kept the link busier. But its old values were 3 to 45 times older, it dropped a thousand packets, and
its jobs made one report where the relay's made three to six. Its least window is also paid for each pair of workers,
which at 1,000 workers is hundreds of pairs to a link; that was not measured. The relay's weakness is that the whole
flood reaches the lead, in full precision, before most of it is thrown away. Holding it back at the senders is not built.

## Short differences

On a slow link, a ring goes as one byte a value and a share as two: its difference from the receiver's rounded copy, with
a scale for every 64 values (`post/link/difference.rs`). Rounding so never adds up. The first letter of a run, and the one
after a loss, are exact, as are a snapshot's borders. The link is full either way at 22 Mbit/s, so the bytes hardly
change, and what is gained is fresher values. Above, differences were faster in three pairs of four, by 12 to 24%, and
twice as slow in the fourth. That is weak evidence.

## What the flood broke

1. **Snapshots took the link.** Their borders are exact, so one costs eight full sets, and they were spaced by compute
   alone. Worse, a block that outruns the link solves its own rows exactly, so the live residual said "done" at 0.78. They
   ran back to back, and updates had 15% of the link (at 2 Mbit/s). They now rest for ten times as long as their borders
   took. Our first estimate of that time, from the window's size, was far too low; it is now measured. The price: a flooded
   job may end a whole rest, here 10 s or more, after it could have.
2. **Sites suspected each other,** and the coordinator changed, because acknowledgements queued behind the first burst.
   A far peer whose frames keep arriving late is now given twice their lateness. No run since has shown a suspicion.
3. **The window took 10 s to shrink,** by half each round trip while round trips took a second, with 290 kB in the socket.
   It now goes in one step to what the delivered rate needs, and grows back gently. The first seconds are still bad, with
   a 99th percentile of 1.6 to 1.9 s: the first window is sized for a fast link. We moved the start of the measurement from
   3 s to 8 s when we saw this, and print both.
