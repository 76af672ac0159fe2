# N653 After a restore on full disks, no change reached a replica

Status: fixed

Found by: an independent test.

Tests: `crates/node/src/storage/replica.rs::without_room_for_a_draft_it_catches_up_by_what_it_lacks`

**How it showed.** With every disk full, etcd was lost and restored. Five tokens were added, and no replica had them.

**Cause.** A replica that has missed a version is copied anew into a second file. Only appending can use the room that N624 set aside.

**Fix.** A draft for which the disk has no room is kept in memory. Its difference from the replica is appended, in one frame.

**Cost.** Two copies of the catalog in memory for that moment. A replica of an earlier format still needs room for a second file.
