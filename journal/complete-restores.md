# When a restore is complete

**The problem.** `restore` took a majority of each site's machines for proof, and dropped certified jobs in two ways ([T313](bugs/T313-a-restore-trusts-a-majority-that-was-down.md), [T302](bugs/T302-a-restore-goes-by-an-old-roster.md)).
The first design assumed that half of some site's machines confirm each change. In truth a lead asks that only of the machines that are up, and that may be one.

## The options

Only the last was built. The others were weighed on paper.

| Option | Why not, or why |
| --- | --- |
| Confirm only on a majority of the roster | Each new coordinator makes a confirmation, and reads wait for it. A site that had lost two of three machines, or a rack, would serve nothing, though its results are promised to survive that |
| A quorum that shrinks with the consent of the last one | It would do where machines go one at a time. Two of three that go at once stop the cluster just the same |
| Go on with a majority, and say `complete: false` | Work then goes on in a second history, which cannot be merged with the first. The operator must choose that |
| **Wait for every disk** | It costs the running cluster nothing. A restore after any disk is lost needs `--accept-loss` |

## The argument

Let the best copy end at version v. Suppose that a client was told of a later version w, or of one in another history.

1. Before that, some worker had synced a lineage with w. That holds however few machines were up, and whichever sites were passed over: one site must have secured w, on one disk at least.
2. That worker was on the roster of v, or joined later. The copy has the roster's folders, and its numbers of workers and of machines at each site. A change in any is itself a confirmation, so it reaches the replicas.
3. If it was on that roster, the restore waits for its folder. An empty folder is no disk. If it joined later, its machine is in the cluster file, and the restore waits for a disk of each of those.
4. If it was drained since, those that stayed had w too, and the same holds for them. If it was forgotten, the operator gave up what it knew.
5. So some offer has heard of w. The copy lacks it, and the restore refuses.

It rests on the cluster file naming every machine, and on no disk having been put back from an image. A machine that is started by hand under another name, or a slot that is added, while *every* other worker is down, is in no record that outlasts etcd.
The cluster waits for most machines of a site before it starts again, which leaves that little room.
The roster's folders are an entry of their own, since the counts go out with every delta. The machines' names come from the cluster file.

`crates/simulator/src/story/scenes/restoring.rs` lets any one or two machines confirm, at one site and at two, and lets a new set of machines take over from the old. Those that were down then come to the restore first.

## What turns up later

The lineage leaps at a restore, so that every disk accepts it. That also hid what had been left out. The catalog now keeps the lineage from which each leap was made, in `catalog/leaps`, and so can say whether it truly has some version.
A starting worker, `backup` and `restore` all ask that. The worker moves such a replica aside and joins. To refuse to join would have kept its copies of all other results out too.

Going back takes `--prefer-backup` as well as `--accept-loss`. The latter is now needed whenever a disk is missing, and must not also mean that an old file outranks a month of work.

## What a refusal leaves

The catalog, the workers' folders and etcd's members are as they were. But etcd stays closed until every disk has come and shown that it is up to date. The workers then open it themselves.
No rule can do better. Let two of five machines be away. In one history they confirmed a deletion, and etcd was then put back from before it. In the other nothing was deleted, and the restore was needless.
etcd and the three disks have the same bytes in both. To open it in the first serves the deleted job ([N574](bugs/N574-a-refusal-opens-an-old-snapshot.md)). Only the operator knows which it is, and says so with `restore --cancel`.

## The cost

- A restore with any disk missing needs `--accept-loss`, says `complete: false`, and [revokes the named tokens](bugs/J82-a-restore-brings-back-a-revoked-token.md).
- One more confirmation whenever the number of workers changes.
