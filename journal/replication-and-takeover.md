# Copies and takeover: the disks are the truth

## The problem

Every block's data must be on two machines of its site, stay so as machines come back with old or empty disks, and be
taken over within a fraction of a solve that lasts a second or two. A write to etcd costs 80 to 160 ms, and a site that is
cut off has no etcd at all.

## Where copies are

| Option | Verdict |
| --- | --- |
| Record each block's holders in etcd | Every repair is a write across sites, and the record is wrong whenever a disk is. It needs a second mechanism to find that out. |
| **Record only hashes; workers say what they have** | Chosen. One mechanism covers stale, empty and corrupt disks, repair, receipts and draining. |

A blob's name includes the hash of its bytes, so a copy is right or is no copy. A worker lists a blob only after it is
synced. The lead counts machines, and that count is the receipt.

**Deleting** is then the one dangerous act. Only the coordinator's list of live numbers allows it, and the list is
monotone, so an old or deposed list can only spare too much. Spare third copies are never removed: two leads that
disagreed could each remove a different one. That costs disk until the dataset is deleted.

## The successor's hierarchy

A successor needs the very same interpolation as the block that it replaces.

| Option | Cost when nothing fails |
| --- | --- |
| Copy each block's hierarchy to its mirror in the background | As many bytes again as the hierarchy, during the seconds in which the job runs |
| **Rebuild it from set-up letters that the neighbours keep** | Nothing: the letters are in their mailboxes anyway |

We built only the second, so this is a judgement and not a measurement. Set-up of one block takes tens of milliseconds on
a grid, less than copying its hierarchy would, and the job is over before a background copy would finish. It also needed
no mechanism. Every letter is a state, kept after it is sent, and sent again whenever its next hop changes. A set-up
letter is just one that is never replaced.

The successor needs no checkpoint either. It settles its patch against its neighbours' kept rings before it publishes,
which brings it to their accuracy. Checkpoints are for restarting a whole site or cluster.

## Who decides

One lead a site judges who is alive and where units run, from what the workers tell it. Its seat and the coordinator's
are claimed by compare-and-swap on the last holder's term. There are **no leases**: a lease's timeout would have to
allow for the slow link and for etcd's own elections, which is seconds, whereas a reset connection is noticed in a
millisecond. Nothing that must be right depends on there being one lead, and the coordinator's writes are fenced.

A coordinator whose write has an unknown outcome gives up its seat and claims it again. The claim fences the doubtful
write and reads the truth in one step, so there is no code for "find out whether it happened".

Suspicion starts at 250 ms within a site and stays three times the slowest answer seen lately. When several machines
fall silent together the lead waits that many times longer, and time for which it was itself asleep is not counted.

At a site of 336 the least suspicious silence is 1.9 s, since some one of so many is always late. That was half the cost of a destroyed machine. But all the workers
of one machine are seldom late together, so that is now believed in half the time.

## What a loss costs

Side 1732 on a quiet machine, struck at a live residual of 1e-4. Each column is three seeds, one run each, trusting the
certificate. The iteration also became quicker between the two, and the seeds differ.

| | Before | After |
| --- | --- | --- |
| Undisturbed, s | 3.41, 3.17, 2.60 | 2.76, 2.43, 2.12 |
| A worker killed, times that | 1.20, 1.22, 1.36 | 0.96, 1.05, 1.32 |
| The coordinator killed | 1.16, 1.18, 1.37 | 1.45, 1.17, 1.35 |
| A worker stalled for good | 1.38, **1.52, 1.57** | 1.12, 1.14, 1.44 |
| From a dead coordinator to its blocks' successors being named, s | 0.46 to 0.48 | 0.30 to 0.32 |
| From a successor's first step to the last one's joining, s | 0.50 to 1.42, median 0.90 | 0.40 to 0.66, median 0.57 |

- A killed worker is noticed in 0.05 s, and a stalled one in 0.25. A stalled lead is replaced in 0.43 to 0.57. Silence used to be allowed ten
  sweeps. Four, which "before" already has, wrongly suspected a worker on a busy machine in our first try, so it is six.
- A new lead waited 0.2 s for TCP and TLS across the slow link. A site's first heir now keeps those connections open.
- The rest was [settling](successors-guesses-and-rounding.md). Reading and checking the rows still takes 0.1 s, and set-up 0.06.

In the worst run, the 1.45, both snapshots had a large residual for their estimate, and some blocks froze only at the timeout. We did not find out why.
