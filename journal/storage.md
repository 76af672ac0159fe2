# Storage: files named by their hash

**The problem.** "Converged" is said only once the result is synced on two machines, so saving is on the job's clock: 96
blobs of 2 MB, twice, and in the lab all on one disk. And a worker's word that it has a blob is a receipt, which must
hold through a power cut. Figures are from a shared virtual machine, with ext4 without a journal.

## How to sync

We expected the two syncs of write, sync, rename, sync to dominate, and meant to write in place instead: a blob checks
itself, so a torn one does no harm. 24 processes wrote eight files each at once, five times over:

| Way | Wall time, ms | CPU for each process, ms |
| --- | --- | --- |
| Temporary name, sync, rename, sync the folder | 169 to 250 | 20 to 28, once 89 |
| In place, sync, sync the folder | 185 to 247 | 29 to 48 |
| The same with `O_DIRECT` | 180 to 236 | 13 to 16 |
| The same, with space allocated first | 193 to 256 | 12 to 18 |
| No sync at all | 24 to 49 | 15 to 18 |

The guess was wrong: the disk takes 2 GB/s however it is asked. So the rename stayed, [for a time](#many-small-blobs), and the only way to hide these 200 ms
is for the protocol to start saving before it knows that the snapshot passes. A file system with a journal may differ.

## Past the page cache

On that table `O_DIRECT` looked not worth its code. A profile of the real job said otherwise: the disk threads spent 21 of
their 26 CPU-seconds in a load on getting fresh pages for the cache, which the small test had been recycling. With direct
writes through a 1 MiB buffer, they took 4.7 CPU-seconds in the load, and 1.9 instead of 6.3 in a re-solve. These are single
runs on a loaded machine, and the load's wall time was too noisy to compare. The price is that a successor reads its
patch from the device and not from the cache.

Blobs are copied into memory and not mapped. A mapped file could change after its hash was checked, and the certificate
would then vouch for other equations.

## Many small blobs

With [a thousand workers](a-thousand-processes.md) on one disk, blobs are tens of kilobytes, and the disk counts requests and not bytes. In a trial on a shared machine, 250 threads
saved 16 blobs of 12 kB each. In a second, 1,000 threads saved four groups of four.

| Way | Writes to the device | Seconds |
| --- | --- | --- |
| Each under a temporary name, as we did | 30,500 | 0.48 |
| Each in place, and the folder synced once | 14,600 | 0.24 |
| Appended to a log, each synced | 12,600 | 0.20 |
| Appended to a log, synced in fours | 3,200 | 0.08 |
| Second trial: a log, synced in fours | 13,500 | 0.43 |
| Second trial: a file for each four, in place, with their names as hard links | 19,700 | 0.55 |

So what counts is syncing together, and a log adds little to that. We took the last way, since a folder of names stays the whole truth: deleting, scrubbing and sharing
between models work as before, and there is nothing to compact. Blobs of up to 512 kB that come while one is being synced form the next *parcel*. Nothing waits for company.
Larger ones, such as the main job's heads, are still written side by side.

At 1,000 workers, storing after the tally fell from 4.6 to 5.4 s to between 1.0 and 1.25 s with parcels. Writing in place as well gave 0 to 1.9 s in eight jobs, with a median of 0.9, so its gain is hardly shown there.
The main job is no slower: a median of 3.2 s against 3.5 s, in four alternating runs each on a noisy day (2.9 to 3.4, and 2.6 to 4.3).
A damaged index now costs one machine's copies of up to 64 blobs and not of one, and a parcel's space is free only when its last name goes.

## Receipts

- A worker can delete a blob while the news that it was saved is still in its queue. The driver drops such news, or it
  would be a receipt for nothing. Operations on one name take turns, so a slow deletion cannot remove a later save.
- At the start every file is read and hashed, and it and the folder are synced: a killed process may have written without syncing.
- A file is dropped when it is corrupt, but not when the process is merely out of descriptors or memory.
- A worker deletes what the catalog does not name, so meeting an empty catalog would destroy everything. The folder is
  labelled with the authority and with the store's identity, and refuses others. The first version also refused to start
  when the label itself had rotted; the fault tests found that.

Copies that rot unread, and an etcd that is old rather than empty, are in [keeping-data.md](keeping-data.md).
