# N705 A member that had set its copy aside could be left out of etcd

Status: fixed

Found by: an independent test of [N667](N667-a-copied-member-of-etcd-votes.md).

Tests: `tests/test_copied_members.py::test_one_that_was_stopped_between_its_removal_and_its_addition_joins`, `tests/test_copied_members.py::test_one_that_was_moved_to_a_disk_with_no_room_for_two_folders_starts`

**How it showed.** A member that was stopped between removing itself and adding itself failed at each start, and `--replace` refused its folder as not empty. Another had no room for a second log, and etcd panicked at each start.

**Cause.** A newcomer that etcd lacks was always taken for a line added to the cluster file. And nothing looked at the disk before a copy was set aside.

**Fix.** A copy that was set aside shows that it was a member, so it goes on with its replacement, and `--replace` overlooks such copies. Without room, it starts as it is once the others work.

**Cost.** That last member is trusted as one of five is ([N704](N704-an-old-folder-with-no-sign-of-it-votes.md)).
