# Counting copies

**The problem.** Racks, spares and the catalog's replicas came later than receipts, repair, short disks, the scrub, drains and the verdict of loss. Each of those counted in its own way.
Independent tests found eleven bugs from that: T201 to T203, T205 to T207, T305, T306, T311, T318 and J81, in [bugs](bugs).

**The choice.** `coordinator/cares.rs` lists the datasets that must outlive a machine, and says of each whether its loss is reported. `lead/copies.rs` has the rule, in two steps:

| Step | Is | Asked by |
| --- | --- | --- |
| Enough | Two machines, and two racks unless one has over four fifths of the well workers | Receipts, repair, the catalog's replicas, drains, `short_of_copies` |
| The complement | With the third copy, the second rack, and the copy at another site | Spares, short disks, drains, `survives` |

**Racks are counted among well workers.** Counting those on the roster would make a job wait for a rack whose one disk hangs. So while a rack is down or sick, results are confirmed in the other, and are shown so.

**A spare with nowhere to go stays.** Before, it was deleted, so that a job could always have its room. But then `survives` went back on its word with no failure at all.
The other way out was never to show a spare that might go, and then nothing could be shown. The cost is that spares no longer count as free room, so a site whose disks are all full refuses work sooner.
`survives` shows no copy beyond the complement, since such a one may still go.

**A drain waits for the complement only where a disk can take it.** Otherwise three machines could never become two.

**A drain needs etcd.** A worker that left without getting off the roster would be waited for by every restart, restore and verdict, though its disk had been given up.

**A former folder is taken to have held all that it could.** Nobody records where copies are, so that is all that can be known. It holds a drain up only for what the operator is told of, and so can mend.
