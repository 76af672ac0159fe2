# The simulator, its checks, and the model check

## The problem

The promises are about what happens when faults meet at the worst moment. A run on real processes takes most of a
minute and cannot be repeated exactly. We wanted a hundred thousand runs, each of which replays from one number.

```sh
cargo run --profile simulation -p freewheel-simulator -- --seeds 0..1000     # search
cargo run --profile simulation -p freewheel-simulator -- --varied            # only every tenth seed
cargo run --profile simulation -p freewheel-simulator -- --series            # time steps
cargo run --profile simulation -p freewheel-simulator -- --replay 41         # --level trace shows every notice
bench/sabotage                                                               # the checks can fail
make simulate                                                                # the long form of everything
```

## What a seed is

One to three sites of two to four machines, some slow and some with two workers, running the real `Worker` with the real
methods. One or two users load small basins, cubes and random M-matrices, and submit up to six jobs each, of every kind.
One seed in three hundred has 66 blocks a site, so that the tiers have middle blocks. Meanwhile up to nine faults of
eighteen kinds overlap. Half of them wait for a cue: a blob being written, a write on its way to the store or just made,
an election. Most are aimed at the coordinator, a lead or the host of an upper tier. A tenth of the seeds have one fault
only, to check what is promised *while* it lasts: that the others keep stepping, and that a job with no copy left pauses.

Every tenth seed is *varied*. It also brings decision processes and wetlands, the maximum norm, reductions, error bounds
and the Krylov method, and at times an operator who restores the store from a backup. Keeping these apart leaves the
other seeds their workloads, so one that once found a bug still tries the same thing.

## Decisions

- **Our own event loop**, since the protocol does no I/O. Users and faults are `async` functions on a single-threaded
  executor, so that a story reads from top to bottom, and a test can tell its own (`tests/false_convergence.rs`).
- **Real numerics on tiny systems, not stand-in units.** They are a small part of the cost: the profile is flat, with
  allocation first at about an eighth. Both deadlocks that we found lay between the protocol and the units, where
  stand-ins would have hidden them.
- **The auditor looks at the store and the disks as they change**, not only at what clients hear. It recomputes
  residuals from the whole system with its own code, and checks an error bound against the error that it finds by
  elimination or by value iteration. Only the groundwater equations are evaluated by the product's code.
- **"On two machines" means since the request.** A receipt is always older than the news of it, so a copy that a fault
  took after the request counts. One that was taken before does not. The protocol failed this at first.
- **A step down is judged by retrial.** "No fault makes a job step down" cannot be checked by forbidding it, since the
  bold methods do fail on some systems. So such a job is run again twelve times on the same fleet in peace, and it is a
  breach unless the same method fails there for the same cause, or did so before the first fault. A fault that hurts a method which is marginal anyway goes unseen.
- **The watchdog counts as a failure.** A run that stands still is set up anew after 30 s, which would turn any deadlock
  into a mere delay. The auditor takes that as a breach, unless a fault has just lasted over ten seconds.
- **Slow clean seeds are worth reading.** Three bugs broke no check at first, and showed only as long silences
  (`--stalls-over`).

The first storm began up to 2 s after the start while a job took half a second, so many faults fell on an idle cluster.
Users now keep submitting until the last fault has begun.

## Results

Seeds 0 to 99,999 on commit 52d7b45: **all clean**, in 787 s on 8 threads of a shared machine.

| | |
| --- | --- |
| Simulated time | 148 hours; 612 million frames |
| Faults | 316,384, and at least 14,000 of each kind |
| Jobs certified, each result recomputed | 201,302: tiers 135,463, grid tiers 6,118, plain 44,899, Gauss-Seidel 14,822 |
| Jobs cancelled; not certified (time limits, hopeless tolerances, failed methods) | 16,281; 9,257 |
| Jobs paused for want of a copy | 9,556 |
| Reports recomputed from their frozen vectors | 235,082 of 273,372 |
| Workers drained; watched while another was paused | 13,510; 13,346 |
| Jobs that had a setback, and whose method fails in peace too | 208 |
| Deleted jobs brought back by an earlier try of their own `submit` | 27 |
| Longest time without a fault and without a commit | 33 s (seed 26087; not examined) |

This was the fourth start of the long run. The first three were stopped at their failures: three bugs in the protocol
and two in the checks. The last bugs came about once in 25,000 seeds, so rarer ones probably remain.

The bugs are in [bugs-found-by-the-simulator.md](bugs-found-by-the-simulator.md).

## Deliberate bugs

`bench/sabotage` patches a copy of the source, so the product has no switch that turns a bug on.

| Bug | Caught as | First seed |
| --- | --- | --- |
| A live border in a snapshot | a report whose vector has another residual | 1 |
| A receipt before the sync | a block confirmed on one machine | 6 |
| An unfenced coordinator | a record's version written twice | 6 |
| A block counted twice | a report whose vector has another residual | 0 |
| A tolerance twice too lax | a converged result over its tolerance | 5 |
| One copy | a block confirmed on one machine | 1 |
| Blocks that wait for each snapshot | a worker standing still | 17 |
| A job that never pauses | a job running with no copy of a block | 3 |
| Garbage that is kept | a dead blob on a disk | 0 |
| Blocks that rest until the last snapshot is stored | a worker standing still | 85 |
| No scrub | a rotten blob that nobody noticed | 15 |
| Any store's lineage is trusted | a needed blob deleted | 250 |

The seeds are from the first run, and shift as the protocol changes.

A live border alone is harmless: the border hashes void the snapshot. The planted bug has to remove that check too.

## False convergence

Two blocks, 300 ms apart, each solve their half against a stale border. The sum of their own residuals falls under
1e-10, so any stop on local flags would fire. A snapshot called after that moment has a residual of 0.2. The job goes on,
and certifies below 1e-8.

## The model check

With `stateright`, in two halves (`crates/simulator/tests/model_checking`). One model of both would multiply their
states. Messages are sets of all that was ever sent, which covers every loss, repeat and reordering.

| Model | States | In CI |
| --- | --- | --- |
| Cut: 3 blocks, one with two hosts, 2 crashes; on the real certificate code | 97,690 | yes |
| Cut: 2 blocks, 2 snapshots, 1 crash | 248,497 | yes |
| Commit: 2 blocks, 2 machines, 2 coordinators with a snapshot each, cancellation, writes in doubt, collection | 37,163 | yes |
| Commit: 2 snapshots each | 1,107,693 | no |
| Commit: 3 coordinators | not finished after three minutes on a shared machine | no |

It found nothing wrong with the design, and catches all ten mutants. The instructive one is that snapshot numbers
without border hashes are *not* enough once a block can have two hosts. The commit half is a model written by hand from
the code, so it checks the design; the simulator checks the code. Its first version, with deletion and wiping as steps of
their own, had not finished after a minute and more. Deleting at the earliest moment is the worst case, and made it small.

## Not covered

The runtime's own code (sockets, files, etcd), a store that lies or loses data, messages long enough to fill a window,
the lockstep yardstick, and fleets of more than about two dozen workers.
