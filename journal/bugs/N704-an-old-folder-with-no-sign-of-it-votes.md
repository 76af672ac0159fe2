# N704 An old folder of etcd that bears no sign of it votes at once

Status: fixed

Found by: an independent test of [N667](N667-a-copied-member-of-etcd-votes.md), and a check of the promises (W15).

Tests: `tests/test_copied_members.py::test_nor_does_an_old_folder_that_bears_no_sign_of_it`, `tests/test_passing_over_disks.py::test_nor_does_it_take_back_a_deletion`

**How it showed.** In N667's story a deleted job is still served, while every member and worker that knows better is down, if:

- the folder is the one that a move left behind, which is also how a disk's image looks;
- it is a copy without a stamp, as from before format 10;
- most members were put back from copies, without `freewheel restore`.

By reading, the same goes for a copy that was made during a member's last run and is written over its files with their times, and for a snapshot from the time of a refused restore, whose old offers can clear it.
And a copy follows a working leader as it is, and so could vote before it has caught up, if one more of five is down or its disk has no room for a second folder.

**Cause.** All of the evidence is within the folder.

**What was tried, on paper.** Each cure keeps some sound cluster from starting.

| Cure | What it would stop |
| --- | --- |
| A note of the latest stamp outside the folder | True folders that return after their members have run on empty ones, as when disks were not mounted. They look just like folders that were left behind. An image of the whole machine has the old note anyway |
| Copies of most members stay closed until every disk has come | An etcd that was moved to other disks, while one machine is away |
| One of five waits for all the others | Two moved members, which waited for each other when it was so |

For an image, [no rule can work](../founding-etcd.md#what-no-member-can-know).

**What was built first.** The first cure, turned round. A member notes beside its credentials each anchor that it has *run on from*, and not the latest one (`SpentAnchors` in `node/src/etcd/copied.rs`).
A folder with such an anchor, or with none where the member has had one, is a copy. A run on an empty folder spends nothing of the true one, so that starts when it is mounted again.
That closes the first two cases, whose tests now pass. A start that was cut off between two anchors is known by its empty stamp, and makes no copy.

**Cost.** The member's unit may write in the folder of credentials, a line for each start. A move that is taken back after a start counts as a copy. So does a true folder from before format 10 that was not mounted at the member's first start on this format.

**What that left.** An image that has the old note too, or is from the member's last run; credentials that are read-only; and copies of most members.
The note could tell most of those from a move. But a start on a copy spends the anchor that it shares with its original, so that rule would refuse the true folders when they are brought back. It was not built.

**Fix.** No stamp can mend it, since the site that confirmed and the site that vouched shared no disk. [One majority of voters](../one-majority.md) now does both, so the workers that missed the deletion do not answer. The cost is that a minority never does.
