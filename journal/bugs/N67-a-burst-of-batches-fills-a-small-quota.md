# N67 A burst of large batches could fill a small quota of etcd

Status: fixed

Found by: a test of the project's own, in a full run under load. Who ran it is not recorded.

Tests: `tests/test_space_in_etcd.py::test_the_space_is_measured_between_one_large_batch_and_the_next`, `tests/test_space_in_etcd.py::test_new_work_is_refused_long_before_the_quota_and_deleting_makes_room`

**How it showed.** The second test failed once, in a full run under load. With a quota of 40 MB, new work was refused as it should be, but etcd raised its alarm four seconds after its start all the same. `cancel` then got no answer.
With eight clients that sent batches of 700 kB until they were refused, etcd's file reached 36 and 40 MB on `a75dfef3`.

**Cause.** The space was measured a second after a write, and work was taken on the old figure meanwhile. And the file grew at each compaction, by about as much as had been written since the last.
By our reading of that, etcd copies each page that has an old version, with the large entries beside it, before it frees any. So half a quota of plans can need a whole one.

**Fix.** The coordinator measures before it goes on whenever it has written a 64th of the quota, and compacts at once when it has written a 16th (`node/src/etcd/space.rs`).
Room for compacting counts towards the half: 32 MiB, or an eighth of a small quota. The first test fails on `a75dfef3`, 3 times of 3. The second is again as it was before this bug was found.
In 11 bursts by one client or eight, the file reached 28 MB of 40 at most, and in 5 more 12 MB of 16.

**Attempts that failed.** With the prompt measurement alone, one burst of two by eight clients raised the alarm. With prompt compaction too, the file still reached 39 MB.

**Cost.** Work is refused at 992 MiB of the usual quota, and at three eighths of one under 256 MiB. During a burst on a small quota, a long read may have to begin again.
By reading, a quota of a few megabytes can still be filled, since one write may hold 2 MB.

**Attempt to break it.** An independent review had seven clients start, finish and delete 240 batches of 700 kB while another listed the jobs, at the usual quota and at 64 MB. No batch and no read was refused, and it took as long as on `a75dfef3` (47 and 33 s).
In 20 runs of the second test the file reached 27 MB of 40 at most. But the first test failed 8 times of 28 on a loaded machine: its own ballast, in entries of 1 MB, grew etcd's file to the quota.
It now puts as much in entries of 32 kB, and asserts the same: it passed 32 times of 32, with a file of 28 MB at most, and still fails on `a75dfef3`, 3 times of 3.
The like ballast of `test_refusals_for_want_of_room_do_not_compact_away_the_revision_of_a_long_read` took the file to 36 MB, and is made in the same way now.
Another review read both changes: the megabytes, the quota and the assertions are the same, so they are as strict.
