# The transport: TCP and TLS that do as little as possible

**The problem.** The protocol acknowledges, paces and resends for itself, because only it knows what has been replaced.
What is left for the runtime is to keep strangers out, never to hold old bytes, to say quickly when a peer is gone, and
to come back quickly when a partition ends. All figures are from one 32-core virtual machine that was shared with other
work, often heavily.

## Decisions

**TCP, not QUIC.** This was not measured. The sites are joined by one connection a pair, the protocol keeps its queue
short, and the links lose little, so there is little head-of-line blocking for QUIC to cure. It would be worth building
if lossy links came to matter.

**One connection for each direction, opened on first use.** Nobody has to agree who dials, and no state is shared between
the two ends. The hello is sent without waiting for its answer. The price is that TCP's acknowledgements cannot ride on
the protocol's: a worker sends about twice as many packets as it makes writes (17,684 against 10,952; 54,851 against
25,682 on a lead). Sharing a connection was not built.

**Blobs have connections of their own, and are offered first.** A repeated offer costs 17 µs on loopback, so the protocol
can repeat itself freely. Slots are counted for each peer, so one that has stalled holds up only its own copies.

**Break silent connections early.** TCP doubles its wait after every loss. A connection for frames is dropped after 1.5 s
and a few round trips without an acknowledgement, and a fresh attempt is made every half second while the earlier ones
are kept. Frames that have waited a second are thrown away. With every packet dropped for a while, the first frame came
through this long after the end:

| Cut, s | 0.3 | 0.7 | 1.0 | 1.4 | 1.7 | 2.2 | 3.6 | 7.3 | 14.2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Healed in, ms | 339 | 755 | 367 | 67 | 124 | 282 | 406 | 223 | 5 |

A timeout is not reported to the protocol, which judges silence better. A reset or a refusal is, at once.

## What went wrong

**A handshake took 8.4 ms**, both ends together, and a job starts with one for each neighbour. We had guessed half a
millisecond and nearly did not look. The profile was all P-384, which has no assembly in `ring`. It was the default for
new keys (2.8 ms without it), and was also being chosen for the key exchange (0.54 ms with X25519).

**Workers were taken for dead while loading a model.** A blob was read straight into fresh memory on the protocol's
thread, and on this machine such a page fault can be very slow ([runtime.md](runtime.md)): that thread spent 8 and 37
CPU-seconds in them, in two loads on 24 workers. The buffer is now filled on another thread first. That the faults caused
the suspicions is an inference.

**A lost packet cost up to 1.4 s.** At an eighth of full size, most blocks had tallied 0.3 s after a snapshot's call, and a handful came at 0.5,
0.7 or 1.15 s. We had seen such stragglers among the copies, and hedged them. The spacing gave it away: it is TCP's least timeout of 200 ms,
doubling. One machine had counted 2,780 timeouts in a load and fourteen jobs. We take the same losses to be why healthy leads were deposed in mid-snapshot.
A connection within a site now resends after 20 ms, without doubling (`resending.rs`; Linux 6.15 or later).

| Side 5,590 on nine virtual machines, one model, a new night each time | Jobs | With a takeover, a move or a new lead | Seconds: median (worst) | From the call to the sum |
| --- | --- | --- | --- | --- |
| Before | 14 | 5 | 5.4 (10.9) | 0.7 to 2.2 |
| **After** | 13 | 0 | 4.4 (5.5) | 0.6 to 1.2 |

The second set ran after a restart, so its blocks lay differently, and both sets include trials of [another change](slow-places.md#weighing-the-news) that
hardly moved the time.

## What it costs

Two frames, there and back on one thread, take 18 µs with warm caches. In the main job on a loaded machine the
protocol's thread took 10 to 14% of the workers' CPU time, and encryption was about 2% of that. The cost goes by wakes,
at about 150 µs each with cold caches and the lab's routing, and there were 400 to 700 a second. So the lever is the
protocol's beat and its acknowledgements, not the cipher or the copying.

## Fuzzing

`connection` (hellos, frames and blobs behind TLS) ran 332,000 inputs and `etcd_answer` 2.1 million. `frames` rewrites the
frames among four workers while they load and solve a basin; it ran 18,000 such jobs. None found a crash. The last is
slow, and 18,000 is not many.

A later pass of 1 to 5 minutes on each of the 14 targets, on a shared machine, found three things.

- `frames` no longer compiled, and nobody had noticed. `make lint` now checks the targets.
- `connection`: a blob's header could claim a gigabyte, which was filled before any of it came. Memory now grows with the bytes.
- `zarr`: an absurd chunk size overflowed within the library. Sizes are now bounded before it sees them.

After those all ran clean, from 983 inputs for `frames`, and 9,000 to 70,000 for `layout`, `nonlinear`, `zarr` and
`connection`, to 0.2 to 2.6 million for the rest. The first five are shallow runs.

A third pass gave each target four minutes of one shared core. `gallery_name` found that the gallery could hand out a cut that no worker
would accept, with a block too large once its overlap was added; it is now refused at once. After that, at `0bbb891`, all ran clean:

| Inputs | Targets |
| --- | --- |
| 5,592 | `frames` |
| 18,000 to 40,000 | `zarr`, `nonlinear`, `layout`, `matrix_market` |
| 0.5 to 9 million | `links`, `petsc`, `gallery_name`, `connection`, `vector`, `npz`, `packed`, `patch`, `etcd_answer` |

The first two rows are still shallow. `frames`, `layout` and `connection` each first reported a timeout, at idle priority under a load of over 100.
Those inputs take 0.1 to 0.4 s, and the figures are of a second run at the usual priority.
