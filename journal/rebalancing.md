# Moving work off a site, and back

**The problem.** A review of the fleet destroyed a site. Tonight's job was refused until an operator loaded the model again and repeated the submission.
When the site was rebuilt, the blocks stayed at 24, 12 and 0. Only a load under a new name spread them, and that model refused `--from-job` of the old.

## New shares

[A twin](losing-a-site.md) could only give a lost site's share, whole, to another. A cut depends on the shares, so any other shares meant other blocks.

| Option | Why not, or why |
| --- | --- |
| Cut afresh, and gather the guess by row numbers | The best borders between sites. But a paused job's hashes no longer fit, and each block of a guess needs pieces of several |
| Split shares, and name a site once for each piece | No new stored form, but each piece gets a top of its own, and every rebalancing adds more |
| **Keep the blocks and their order, move the bounds between sites, and record the shares of the cut** | Chosen. `Layout::cut` lets a later load make the same blocks, which the gallery's mesh needs even to make one |

Only the last was built. A lost site's share is now divided too, so a survivor of three needs half as much memory again, and not twice as much.
The price is a border between sites that follows the order of the tiles, and may be longer than a fresh cut's.

Blocks are made again from the gallery or the store where they can be. By arithmetic, 30 GB of rows would take twenty minutes of a link. Copying is what is left for a matrix from a file, or a store that is gone.

## Who decides

The coordinator says when and what, so that the simulator can break it. The API does the work, as one more chore, since only it can read a store.

- **Only what is waited for moves.** To move every model would double the disks for a site that is back in an hour.
- **Nothing is recorded.** A paused job is in the catalog, and a refused client asks again. The price is that a new coordinator starts the wait anew.
- **A job keeps its user's request**, up to 16 KiB, until it ends. Repeating that was already the way to move a job with edits or stresses. A recipe in the record would have needed a rule for each kind of derived model.
- **The client waits.** A submission cannot be acknowledged before its data is stored, so its refusal promises the move, and that uses up no patience.

Five minutes was chosen, and not measured: it is longer than a reboot or a restart of a site, and a twin does not move back by itself.

## The warm start

A dataset is sought where its model has its blocks. So a result on the old model is copied, by the first job that asks for it, into that job's own guess. The coordinator holds the copy's hash against the result's.
If the copy fails and the guess only saves time, the job starts from zero and says so.

## What was not foreseen

Workers remember what a name meant, and found out that it had passed to a twin only by being refused. After a rebalancing the old model refuses nothing, so each worker would have gone on using it.
A submission from that memory now says so, and is refused if the name has passed on.

At first the promise was only passed up from the worker's own calls. But a night also asks each site to compare its copy of the store, and `bench/disasters lost-site` showed that waiting out its own minute for the lost one.
With the real five minutes the client would have given up. Now a submission that has taken two seconds asks the coordinator beside whatever else it is doing.
That look first read the name after those two seconds, when it could mean the twin already, and the minute was waited again. It reads it at the start.

## Checks

In `bench/disasters lost-site`, with the stated time at 12 s, tonight's jobs on two small models were certified 23 s after the site was destroyed, and each rebalancing took under 2 s. No large model was timed.
`simulate --lost-site` lets a storm strike just as the work is being moved.
