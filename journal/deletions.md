# When a result may go

**The problem.** Independent tests lost results in ten ways, most with no fault: [T703](bugs/T703-discard-deleted-steps-that-no-file-had.md), [T504](bugs/T504-what-ifs-deleted-the-nights.md) and [E7](bugs/E7-deleting-a-model-deleted-a-batch.md) are typical.
Each deletion had its own list of who needs what, and none asked how safe the successor was.

| Question | Who answers it |
| --- | --- |
| Does anything refer to it? | `catalog/references.rs`, asked by the only two functions that delete a job or a model |
| Which jobs is it counted with? | `catalog/kinds.rs`: one kind and one family, also for `last`, the alert and the order of copies |
| Is its successor as safe? | `coordinator/replacement.rs`, from the reckoning that `status` shows |
| Is anybody still reading it? | `coordinator/series/release.rs` |

The options below were weighed by argument. None was measured.

**As safe, and not fully safe.** Waiting until the newer result survives a site would keep every night for as long as a site is away, and fill the disks. Comparing the two keeps the last result that crossed, and the newest.
A site that does not answer may have copies, so an older result that may lie there is taken to survive a site.

**Released, and deleted later.** Refusing a discard would make the command wait for the link between sites. So the record says that a member is released, and any later coordinator deletes it.
What `--keep-last` has replaced is not recorded, since it follows from the rule. A new coordinator applies that again after ten minutes, or at the next job.

**Readers are recorded, and their places are not.** A write for each member read would double a batch's writes. A new coordinator takes each reader to need everything, until it speaks again within a second.
A reader's number is held by a name that the kernel frees with its process. So a command that is run again takes the place of the one that was killed, and need not wait out its ten minutes.
On any machine, [a worker sees it die](bugs/N583-a-killed-reader-held-discarded-members-for-ten-minutes.md).
Only those who may discard a series can hold it, or anybody could fill the owner's disks.

**Kinds are inferred.** A flag for what-ifs would be forgotten. An uploaded right-hand side is the one doubtful case: on a plain matrix it is how a night comes, and on a model from Zarr it is not.

**What stays as it was.**
- A Zarr store that was never finished does not open. Its states are synced and recorded, and the same command finishes it without their jobs.
- `--table` is written at the end. The cluster keeps what was observed of each discarded member, up to 75 kB. Beyond that, an interrupted command solves those members again.
