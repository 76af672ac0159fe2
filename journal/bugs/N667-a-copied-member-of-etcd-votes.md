# N667 A member of etcd that was put back from a copy voted at once

Status: fixed

Found by: an independent check of the promises (CD1, W15, W30).

Tests: `tests/test_copied_members.py::test_it_does_not_elect_one_that_is_behind`, `tests/test_copied_members.py::test_it_catches_up_unaided_while_the_others_run`, `tests/test_copied_members.py::test_folders_may_be_moved_to_other_disks`, `tests/test_copied_members.py::test_a_change_of_owner_makes_no_copy`, `tests/test_copied_members.py::test_two_of_five_that_were_moved_do_not_wait_for_each_other`

**How it showed.** Members a and c committed a deletion while b was down. Then a went down, and c's folder was put back. b and c elected a leader, and the workers that had missed the deletion served the job, in 3 runs of 3.

**Cause.** A member started on any folder that had a log. We had shown that the bytes of a copy cannot give it away, and had taken that to mean that nothing can.

**Fix.** No program can copy the time at which a file was created. `freewheel etcd` notes that of an empty file in the folder, and also holds that of the newest log against its time of writing (`node/src/etcd/copied.rs`).
A member with a copy does not start. Once the others work without it, it sets the copy aside and joins anew. If most members have copies, etcd was put back or moved as a whole, and they start.

**What no rule can do.** A disk that is rolled back beneath its file system has the old times too: [the design](../founding-etcd.md#what-no-member-can-know) shows that it cannot be refused. For that, and for an etcd that is put back as a whole, there is [the workers' lineage](X9-confirmation-told-before-it-is-remembered.md).
Copies of most members could also be kept closed until every disk has come, as after a refused restore. That was not built, so W15's stale answers remain for them.

**Cost.** A folder that was moved to another disk passes for a copy. Its member joins anew, or waits if the others have no majority, until its operator removes the stamp.
A folder has no stamp until this build has started on it. The members of a local cluster have none.

**Attempt to break it.** A first form went by the time at which an inode changed, and an independent test broke it. `chown -R` passed for a copy, so a rolling restart lost the majority, and one true copy passed for most.
The cure then missed `cp -a` onto a folder that was not emptied, so each start now makes a new anchor. What is still missed is [N704](N704-an-old-folder-with-no-sign-of-it-votes.md).
Two moved members of five were also both set aside, and waited for each other. Where the others work but one is down, a copy now starts as it is, and follows their leader.
