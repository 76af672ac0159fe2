# N624 With every disk full, a confirmed change was in etcd alone

Status: fixed

Found by: an independent list of the promises that had been weakened.

Tests: `tests/test_complete_restores.py::test_changes_reach_the_replicas_while_every_disk_is_full`

**How it showed.** Another program filled every disk. Twenty tokens were then added and confirmed, and no replica had the last.

**Cause.** A replica grows at its end, and had no room to. Nothing waits for it then, or no deletion could be confirmed.

**Fix.** Each replica has 256 KiB allotted beyond its end. A file of ballast would not do: the other program could take its room as it was freed.
No reserve lasts for ever, and some file systems allot none. Beyond it the stated limit holds, and `restore` refuses, since the lineage is still written in place.

**Cost.** That room, and one more system call for each write.
