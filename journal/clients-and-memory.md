# What clients may make a worker hold

**The problem.** Four bugs had one cause: each route bounded its own work by a few turns, and nothing bounded what lay on either side of it.
Answers waited uncounted for slow readers ([L6](bugs/L6-slow-readers-killed-workers.md)), bodies held turns while they arrived ([L9](bugs/L9-a-suspended-upload-stalled-others.md)),
watchers held every seat ([L8](bugs/L8-waiting-clients-stopped-every-series.md)), and a turn at making a block said nothing of its size ([L7](bugs/L7-one-load-killed-every-worker.md)).

**The choice.** One layer, `server/admission`, stands between every connection and the routes. So a route that is added later is covered too.

| Option | Verdict. Only the last in each group was built |
| --- | --- |
| Keep the route's turn until the answer is sent | Two slow readers would stop everybody: L9 again |
| Refuse an answer that finds no room | A quick client would have to win a lottery against hundreds of slow ones that retry |
| Spool answers to disk, as a proxy does | 500 readers of 11.5 MB take 5.7 GB of the disk that confirmed results need |
| Always drop the oldest answer | With enough slow readers none would ever finish |
| **Half the budget is never dropped, and in the other half the newest displace the oldest** | Slow clients finish in turn, and quick ones get past them. A range is read again from where it was dropped, so its reader never notices |
| Reserve an upload's declared length | Ten stalled uploads that have sent nothing would hold it all, and each would have to time out in turn |
| **Count bytes as they arrive, and let one body overdraw** | A stalled upload holds only what it sent, and loses that 3 s after somebody needs it |
| More seats | 2,000 watchers would make 1,000 linearizable reads and 13,000 requests for estimates a second |
| **More seats, and watchers share their requests** | A worker asks once for each job and version, however many wait. It uses shared futures and no task, so an embedded worker still stops when its client is dropped |

## Making a block

The growth of a worker's peak resident memory during `load --blocks 1` of about 535,000 cells, in one run each.

| Model | Bytes a cell | Stored |
| --- | --- | --- |
| Confined, eight layers; one layer | 245; 343 | 38; 73 |
| One layer with a general head in every cell | 548 | 130 |
| Convertible, eight layers; one layer | 496; 477 | 108; 157 |
| A drain in every cell; a river too | 556; 694 | 73; 86 |

One figure, 700, serves for all. It is nearly three times too high for the plainest model, whose block is then refused though it would just fit, and must be cut in two or three.
An estimate for each kind of boundary was left out, because these forms of the rows are to be replaced.

## Parsed requests

A body's length says little of [what it takes once parsed](bugs/N196-json-swelled-when-it-was-parsed.md). A limit on each list would miss the next route, so the brackets are counted, at 2 kB each.
With 180,000 edits in a body, and ten such at once, a worker of 1,000 MB peaked at 373 MB for batches, and at 651 MB for jobs, whose blocks it was making too.
Such a job was not acknowledged in 40 s, since each edit then visited every row of its block. (With an index of the edits, one on a cube of 343,000 unknowns took 5.6 s, on a crowded machine.) So requests of up to 2,048 objects have a budget of their own, and do not wait behind it.

Long lists of jobs take turns. Of 2,000 requests at once for a list of 1 MB, 1,997 had timed out in etcd and 3 were answered.
With a turn only round the archive's read, each that waited held its first read: 773 MB, and 82 answers. With the turn first, none was refused and 383 were answered before their clients left, after 12 s.
Each is one run on three busy cores, and no test holds this.

**Not covered.** Workers that share one limit each take their shares of the whole of it.
