# Scenarios and time steps

**The problem.** A hydrologist runs the same basin a hundred times with a few wells changed. Uploading each right-hand side
sends 8 bytes an unknown over the slow links, and a time step would fetch the heads first. At 10 million unknowns that fetch alone takes
2.5 s, twice as long as the solve.

## Edits are made by the API, not by the protocol

The gallery's right-hand sides are *recipes*: the coordinator orders them, and a host makes its block as one of its tasks. We
meant to add edits there. But a time step's right-hand side needs the last heads on each block's overlap, which lie with other
workers and at other sites, and a result covers only own rows. That would have been a new exchange between blocks, with its own
takeovers, in the code that the promises rest on.

So edits use the upload path. The worker that takes the submission reserves a dataset, and sends each home the edits in place
of the bytes. A home reads its neighbours' heads as any client would, checked against the certificate's hashes. To the protocol it is
an ordinary upload, acknowledged by the same receipts, and it needed two small changes: a guess may come from a model that is
cut alike, and such a model starts from the other's placement. The price is trips between sites, measured below.

## Changed coefficients make a model

A job with its own rows would have been tidier for the user. But set-up, the proof of an error bound and the memory that a worker
keeps warm all belong to a model, and every step of one length should share them. So an edited matrix is a model, named by the
hash of its edits.

Blobs are named by dataset, block and hash. Naming them by hash alone would have shared unchanged blocks, but would have
needed a count of references in the one place that decides what may be deleted. A **hard link** has the file system count. A
worker that is given or offered a block that it has under another name reads its own copy, to be sure that it has not rotted, and
links it. The mirror is then sent nothing.

## The series lives in the client

Each member is an ordinary job, whose key is the hash of its name, edits, options and predecessor. Running the series again
finds them. A series in the catalog would go on without its client, but would be a second kind of thing to queue, cancel and recover.

## Measured

`bench/scenarios`, on the riverbend fleet of 24 workers: a basin of 10.0 million unknowns in 48 blocks. Every result was
fetched and checked by `bench/edited_basin.py`. **The machine was shared, at a load of 60 to 130 on 32 cores**, so the
workers did not have their cores to themselves. The clock stops between rounds of ten, for the checks.

| Run | Certified | Seconds | An hour | Of which a job was running | Worst checked residual |
| --- | --- | --- | --- | --- | --- |
| 100 scenarios, seed 21, a worker killed in the 46th | 100 | 186 | **1,939** | 94% | 9.1e-9 |
| 100 scenarios, seed 31, likewise, in rounds of 20, at 471f5f4 | 100 | 186 | **1,940** | 96% | 9.9e-9 |
| 100 scenarios, seed 73, likewise, at afccb6e, **on a quiet machine** | 100 | 148 | **2,434** | 95% | 9.8e-9 |
| 20 scenarios, seed 11, a worker killed in the 10th | 20 | 34 | 2,130 | 87% | 9.3e-9 |
| 12 monthly steps, seed 22, a worker killed, load up to 300 | 12 | 36 | 1,191 | 41% | 6.9e-9 |

| In the first run | Jobs | Running time, median (worst) | Sweeps |
| --- | --- | --- | --- |
| The basin itself, from zero, set-up included | 1 | 1.28 s | 40 |
| 1 to 20 new wells | 60 | 1.32 s (3.86) | 31 |
| Recharge changed over a region | 25 | 1.79 s (3.76) | 36 |
| Conductivity changed in a zone, with a new set-up | 15 | 1.84 s (2.17) | 29 |

Three scenarios are in flight at once, so editing hides behind the solve before. **Time steps cannot hide it: each waits about
1.8 s between one job's end and the next one's start**, for what we count as fifteen trips between sites, most of them reads of etcd and new
connections. It was about as long on a basin of 74,000 unknowns. Reserving the next step's dataset while the last one runs
would hide about a third of those trips, and a step made by the protocol nearly all. Neither is built.

## Wrong guesses

- We expected a warm start to save half the sweeps. It saved a tenth to a quarter, and no time that we could measure here.
  The tolerance is relative to all of `b`, so a start that is right to two digits still has six to gain.
- A paused job says to load the model again. For an edited model that was no cure, since the edited one was found by name and
  not made again. Repeating the submission now makes it.
- The test that kills one worker after another failed three times in three, and not in the series: `cluster up` restarted a
  killed worker while its last threads still held its port.
