# Pacing the slow link

**The problem.** Blocks can write far more than a link carries. Updates must wait only where a newer one can replace
them, and the link must still be kept busy. `bench/flood` tries that on real processes: 6 workers sweep a random graph of
60,000 unknowns, in which nearly every row is on a border, behind links that drop from 200 to a few Mbit/s as the job starts.
At 4, a full set of 16 borders takes 70 to 90 ms, so the mark for age, 40 ms and twice that, is 180 to 220 ms.

**Age** runs from when an update is handed to the link's queue until its last byte arrives. The sender computes it from
acknowledgements, and `/v1/cluster` shows the histogram. It leaves out the hop within each site, which favours the relay.
The stalest block is measured from end to end. Every figure is the worst of the six links.

## As it is

All on a machine at load 50 to 300, from 8 s into the job, at 4 Mbit/s unless said. *Made* is updates that reached the link's queue over updates carried.

| | Made | Link busy | Fresh values | Age, median | 99th percentile | Over its mark | Stalest block | Dropped packets | Queue | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *As kept (0aef812)* | | | | | | | | | | |
| Relay, seed 5 | 50 | 98% | 86% | 76 ms | 117 ms | 0.53 | 0.8 s | 2 | 34 | 48 MB |
| Relay, seed 6 | 41 | 97% | 84% | 83 ms | 166 ms | 0.74 | 0.9 s | 6 | 31 | 44 MB |
| Relay, seed 7 | 56 | 94% | 83% | 83 ms | 332 ms | 1.49 | 0.8 s | 7 | 28 | 42 MB |
| Relay, seed 8 | 36 | 98% | 87% | 76 ms | 108 ms | 0.49 | 0.4 s | 0 | 26 | 44 MB |
| Relay, seed 9 | 62 | 98% | 84% | 76 ms | 128 ms | 0.58 | 0.9 s | 1 | 38 | 46 MB |
| Relay, seed 10 | 98 | 98% | 87% | 70 ms | 108 ms | 0.49 | 0.6 s | 0 | 34 | 42 MB |
| Relay, seed 11 | 32 | 98% | 84% | 76 ms | 108 ms | 0.49 | 0.9 s | 0 | 28 | 43 MB |
| Relay, seed 12 | 44 | 97% | 84% | 83 ms | 197 ms | 0.89 | 0.8 s | 22 | 31 | 45 MB |
| At 2.5 Mbit/s, seed 13 | 123 | 96% | 82% | 91 ms | 304 ms | 0.92 | 1.4 s | 19 | 31 | 41 MB |
| At 2.5 Mbit/s, seed 14 | 158 | 99% | 84% | 91 ms | 128 ms | 0.39 | 1.3 s | 0 | 31 | 42 MB |
| *The trials (b600c9e; removed in 3b51093)* | | | | | | | | | | |
| Relay, seed 1 | 54 | 98% | 86% | 76 ms | 128 ms | 0.58 | 0.8 s | 4 | 37 | 45 MB |
| Relay, seed 2 | 85 | 98% | 86% | 70 ms | 117 ms | 0.53 | 0.6 s | 0 | 26 | 44 MB |
| No relay, seed 1 | 20 | 96% | 85% | 108 ms | 279 ms | 1.25 | 0.8 s | 133 | 30 | 45 MB |
| No relay, seed 2 | 118 | 95% | 47% | 140 ms | 21 s | 96.03 | 32.1 s | 2,736 | 32 | 43 MB |
| First in first out, seed 1 | 27 | 86% | 80% | 18 s | 25 s | 113.97 | 0.7 s | 15 | 102,124 | 4,898 MB |

Every job but the last certified, with a checked residual and three to five reports, and nobody was suspected. Queues and memory were flat. **Fresh values had over 80% of
the link in all ten runs as kept, and the age met its mark in nine.** In the other, one link had not yet settled at 8 s. Those first seconds are still bad, with
a 99th percentile of 1.6 s: the first window is sized for a fast link, overflows the router, and TCP takes seconds to mend that.

Now that the link carries three times as much, a shared machine's blocks often write less than 50 times that. So the benchmark's link is now 2.5 Mbit/s by default.

**The relay stays, and now wins.** Without it each pair of workers paces itself by its own acknowledgements. Together they overfill the router, and in one run of two an
edge starved for 32 s. First in first out was stopped at 25 s, with a residual of 0.77.

## On new seeds

Those runs flattered us. At the default of 2.5 Mbit/s, on seeds never run before, both marks are in doubt. We suspected a later change to the link, but the commit before it does no better.

| Four labs at once on a shared machine; seeds 21, 22, 121, 122 | Fresh values | 99th percentile of age, over its mark |
| --- | --- | --- |
| 8e049f2 | 80, 80, 78, 70% | 1.09, 1.09, 1.09, 1.30 |
| 234ea1e | 78, 79, 82, 81% | 1.29, 1.59, 0.40, 0.84 |
| 052c589, one run on a quiet machine | 79% | 1.18 |

Queues and memory stayed flat, and no block went without news for more than 1.7 s.

## From 28% busy to 85%

**Our guess was wrong.** We had blamed a lead swamped by its own site. Its thread was 45 to 65% busy. A trace of every
acknowledgement showed something else: on the worst link a window of 24 kB went out in one burst, whose first frame took
41 ms and whose last took 80, and then the link was idle. With both directions full, acknowledgements wait behind the other
side's burst and come in a bunch, which lets out the next burst. Each burst queued behind itself, the window read that as the
link's limit, and it never grew. Zhang, Shenker and Clark described this in 1991.

| In order | Fresh values | Age, 99th percentile | What was wrong |
| --- | --- | --- | --- |
| Before | 22 to 28% | 166 to 279 ms | |
| Spread the window over the round trip; frames of 6 kB for 1.2; snapshots rest twice as long | 73% | 140 ms | A late lead still looked like a queue. |
| Undo a cut that did not lessen the delay | never ended | 17 s | It judged by pings that were behind the old backlog, undid every cut, and grew to 16 MB. |
| Judge only what is sent after the backlog (on a modelled link) | 91% | 235 ms at worst | A growing window raised the pace with it, until the bursts came back. |
| **Let the pace govern, and the window only bound it** | **85%**, and 69% | 108 to 128 ms | In the second run nine snapshots, all meant as the last, took a quarter of the link. |
| Rest after a failed snapshot by how far it missed; send nothing behind an overdue frame | 85% | 117 ms | |

Rates are now taken on the receiver's clock, since bunched acknowledgements say nothing about the link. What is left of the link goes to
headers, acknowledgements, pulses and snapshots. At 2 Mbit/s, with frames of 2.8 kB, fresh values had only 76%; frames are now at least 4 kB.

**A fuller link did not make the flooded job quicker.** It takes 32 to 77 s, and took 38 to 47. A value's age only fell from about 100 ms
to 76, and the job may end a whole rest, now 11 s or more, after it could have. Blocks were also being moved in most of these runs.

## A cold link

At full size the tops' sketches, 7.5 MB on the critical path, crossed at 3 to 5 MB/s of 25. The lab had hidden this, since its machines
have large buffers and no slow start. With those settings removed, and BBR, a burst ran at 3 to 13 MB/s there too. While TCP starts slowly our
frames queue in the socket, and that too was taken for the link's limit. We then paced at it, so TCP never learnt better. Now a rate that is still
rising is no limit, a limit is forgotten after a second without pressure, and the window grows steeply once it is 8% clear of one. The same burst
reached 19 to 20 MB/s in 0.6 s. These are single runs, on a machine at load 100 to 350.

Giving the link that benefit of the doubt made a flood settle later: three runs had a 99th percentile of 235 to 664 ms. So a delay of
over 400 ms is now believed at once. That was not enough (279 and 470 ms), and after such a queue the window also grows by at most 6% a round trip.

## What crosses a link at full size

Between two neighbouring sites, one way, with 2 billion unknowns. Rings and borders are counted from the grid. The rest is from
[the forecast](forecast.md).

| | Bytes | How often | Class's weight |
| --- | --- | --- | --- |
| Rings, one byte a value | 0.2 MB | each sweep of the border's blocks | 8 |
| A top's share, two bytes a value | 0.14 MB | each cycle, about 70 ms | 24, and 8 before |
| Coarse values | none | each site has its own top | |
| A snapshot's borders, exact | 1.0 MB | two or three times a job | 64 |
| A top's sketch | 7.5 MB, and 3 since it was thinned | once for a model | 64 |
| Tallies, receipts, pulses | 1 MB a job | | 256 |

That is about 5 MB/s of 25, and the median update arrives 49 ms old on a path of 40. So fewer bits would buy nothing, and we did not try them.
A profile of three simulated leads of 336 workers put decoding, differences and encoding at under a tenth of a core each, and planning at 3%. The
rest of a lead's time goes by the frame, in the kernel and the cipher. We therefore left the relay's copying alone.

With 1,000 workers to a site, blocks swept every 40 ms and their rings did swamp the lead: the median age was 152 ms. At sites of over 400 workers a
sender now keeps a relayed ring back until its last has been gone for a while, 96 ms at that size. The age went back to 49 ms, but in the same
interval blocks learnt to rest, and we did not separate the two. This has run only in the forecast.

## The first comparison, with the old window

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
| *At 763d09f, shared machine* | | | | | | | | | |
| Relay, floor from a sustained rate | 89 | 46% | 28% | 99 ms | 166 ms | 1.5 s | 0 | 32 | 30 MB |

The first-in first-out queue still let snapshots and heartbeats pass it. Without a relay, each pair of workers has a
window and a TCP connection of its own. Together they overfill the router, and the unlucky ones wait for seconds.

The main job, at side 866 with 12 workers and 48 blocks behind 22 Mbit/s, **on a heavily shared machine**, seeds 1 and 2:

| | Solve, s | Re-solve, s | Re-solve's sweeps | Busiest link's bytes for each of them |
| --- | --- | --- | --- | --- |
| Relay | 3.06, 3.30 | 4.46, 2.54 | 131, 78 | 62 kB, 77 kB |
| Relay, exact values | 3.48, 4.25 | 2.17, 3.36 | 59, 93 | 81 kB, 86 kB |
| No relay | 3.07, 2.32 | 2.89, 1.54 | 98, 49 | 66 kB, 73 kB |

**The relay stayed, and it was no clear win.** Without it the small main job was as fast or faster in these few noisy
runs, and a flood kept the link busier. But its old values were 3 to 45 times older, it dropped a thousand packets, and
its jobs made one report where the relay's made three to six. Its least window is also paid for each pair of workers,
which at 1,000 workers is hundreds of pairs to a link; that was not measured. The relay's weakness is that the whole
flood reaches the lead, in full precision, before most of it is thrown away.

## Short differences

On a slow link, a ring goes as one byte a value and a share as two: its difference from the receiver's rounded copy, with
a scale for every 64 values (`post/link/difference.rs`). Rounding so never adds up. The first letter of a run, and the one
after a loss, are exact, as are a snapshot's borders. The link is full either way at 22 Mbit/s, so the bytes hardly
change, and what is gained is fresher values. Above, differences were faster in three pairs of four, by 12 to 24%, and
twice as slow in the fourth. That is weak evidence.

## What the flood broke

1. **Snapshots took the link.** Their borders are exact, so one costs eight full sets, and they were spaced by compute
   alone. Worse, a block that outruns the link solves its own rows exactly, so the live residual said "done" at 0.78. They
   ran back to back, and updates had 15% of the link (at 2 Mbit/s). They were made to rest for ten times, and now twenty, as long as their borders
   took. Our first estimate of that time, from the window's size, was far too low; it is now measured. The price: a flooded
   job may end a whole rest, here 10 s or more, after it could have.
2. **Sites suspected each other,** and the coordinator changed, because acknowledgements queued behind the first burst.
   A far peer whose frames keep arriving late is now given twice their lateness. No run since has shown a suspicion.
3. **The window took 10 s to shrink,** by half each round trip while round trips took a second, with 290 kB in the socket.
   It now goes in one step to what the delivered rate needs, and grows back gently. The first seconds are still bad, with
   a 99th percentile of 1.6 to 1.9 s: the first window is sized for a fast link. We moved the start of the measurement from
   3 s to 8 s when we saw this, and print both.
