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

The guess was wrong: the disk takes 2 GB/s however it is asked. So the rename stays, and the only way to hide these 200 ms
is for the protocol to start saving before it knows that the snapshot passes. A file system with a journal may differ.

## Past the page cache

On that table `O_DIRECT` looked not worth its code. A profile of the real job said otherwise: the disk threads spent 21 of
their 26 CPU-seconds in a load on getting fresh pages for the cache, which the small test had been recycling. With direct
writes through a 1 MiB buffer, they took 4.7 CPU-seconds in the load, and 1.9 instead of 6.3 in a re-solve. These are single
runs on a loaded machine, and the load's wall time was too noisy to compare. The price is that a successor reads its
patch from the device and not from the cache.

Blobs are copied into memory and not mapped. A mapped file could change after its hash was checked, and the certificate
would then vouch for other equations.

## Receipts

- A worker can delete a blob while the news that it was saved is still in its queue. The driver drops such news, or it
  would be a receipt for nothing. Operations on one name take turns, so a slow deletion cannot remove a later save.
- At the start every file is read and hashed, and the folder is synced: a killed process may have renamed without syncing.
- A file is dropped when it is corrupt, but not when the process is merely out of descriptors or memory.
- A worker deletes what the catalog does not name, so meeting an empty catalog would destroy everything. The folder is
  labelled with the authority and with the store's identity, and refuses others. The first version also refused to start
  when the label itself had rotted; the fault tests found that.

Copies that rot unread, and an etcd that is old rather than empty, are in [keeping-data.md](keeping-data.md).
