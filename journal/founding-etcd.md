# How an etcd is founded

**The problem.** etcd derives its ids from a token, and that came from the authority. So an emptied etcd took in any member of the one before it ([N533](bugs/N533-an-old-member-of-etcd-undoes-a-restore.md), [N578](bugs/N578-an-emptied-etcd-has-the-old-ids.md)).
And a member that had lost its disk started under its old id while the others were down, and could elect one that was behind.

## The options

| Option | Why not, or why |
| --- | --- |
| `restore` removes members that have not started | Built first. One that returned sooner got in, and a refused restore had changed the membership |
| A token from a count beside the credentials, or from the date | On paper. A machine that is installed anew has no count, and members may start on two days |
| The first member in the file draws it, and the others after a wait | On paper. Two that start at the wrong moment draw two, and neither has a majority while the third is off |
| A member that has its `existing` peers tell it their ids | etcd serves no client before it has a majority. It is used for those that come later |
| **Empty members meet before etcd starts** | They greet each other at their ports for peers, which firewalls and gateways already pass. The first by name among a majority draws the token |

Safety needs no timing: a member starts with one token, so only one can have a majority. It tries its folder first, and starts only once a majority hold its token ([N651](bugs/N651-a-first-start-splits-etcd.md)).
It syncs the token before it tells of it, so that its death leaves no other alone with it ([N668](bugs/N668-a-dying-founder-strands-another.md)).

An empty member that finds an etcd running takes its own place if nobody has started in that. Otherwise it removes and adds itself, once all the others answer, since etcd would refuse the second step without them.

A member with an old folder compares the ids in its log with those that a majority tells it, and refuses to start. That is only for the message. It does not move its folder away by itself: it may be the others whose disks were not mounted.
A first form asked every member of the file, and so turned away the only true one when two had been added beside it. It now asks only those that its folder names.

## What no member can know

Let A and C commit a write that B lacks. A goes down, and C's folder is put back from before the write. B and C then have the bytes that they would have if C had only been down, and must go on, since one site may be lost.
A copy of its files is [known by their inodes](bugs/N667-a-copied-member-of-etcd-votes.md). But an image of the whole disk has those too, and cannot be refused. The workers' lineage catches it, as it does [a snapshot](bugs/X9-confirmation-told-before-it-is-remembered.md).
