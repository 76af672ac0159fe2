# D1 A long simulation filled etcd, and the cluster never took a write again

Status: fixed

Found by: the independent review of durability at `9350df9`. Also by the review of hangs and crashes (as H6).

Tests: `tests/test_space_in_etcd.py::test_the_longest_simulation_writes_little_at_each_step_and_old_versions_do_not_pile_up`, `tests/test_space_in_etcd.py::test_new_work_is_refused_long_before_the_quota_and_deleting_makes_room`, `tests/test_space_in_etcd.py::test_a_full_etcd_is_named_by_the_doctor_and_brought_back_with_every_result`, `tests/test_space_in_etcd.py::test_a_batch_whose_extracts_would_crowd_etcd_is_refused`, `crates/protocol/src/catalog/members.rs::a_step_of_the_longest_series_writes_one_page_and_nothing_outlasts_the_series`, `crates/protocol/src/catalog/members.rs::a_series_that_was_stored_whole_is_read_and_goes_into_pages_at_its_first_change`

**How it showed.** One simulation of 20,000 steps reached etcd's quota of 2 GB in four minutes. Nothing could then be submitted, cancelled or deleted, and a restart hung. H6 is the same bug.

**Cause.** A series was written whole, twice a step, and etcd compacted only every five minutes. Nothing counted what is kept for good, such as extracts.

**Fix.** A series' members are stored in pages of 256 (`catalog/members.rs`). The coordinator compacts after each 16 MB that it writes, and measures etcd against its real quota (`node/src/etcd/space.rs`).
At half of that it refuses new models, jobs and series. `doctor` names the alarm, and `freewheel etcd --make-room` or `cluster up` clears it. etcd keeps 7,000 writes in memory at most, in place of 105,000.
The four tests of processes fail on `9350df9`. The review's reproduction now finds etcd's file at 29 MB after 8,087 steps, and at 42 MB when left to finish all 20,000. The reproduction of H6 finds the bug gone too.
The first version refused a job on a figure from before room was made, which failed a test once. A refusal now waits for a write that measures again.

**Cost.** A series has another form in etcd; the old one is read, and rewritten at its first change. Only half of the quota can be used. A batch may keep 10 million values, where it could keep 18 million.

**Attempt to break it.** An independent review ran a batch of 8,500 members that keeps 10 million values to its end, with the coordinator killed 21 times. In 502 reads no member was lost, changed or given another's job, and 200 sampled extracts were their members' own.
etcd's file reached 199 MB, and its memory 850 MB. A simulation that `9350df9` had taken past 270 of its 600 steps was finished by this build, in pages. One hole, in compacting, is on [D10's page](D10-kept-batches-stopped-every-coordinator.md).
Another: near the half, refusals came and went with etcd's wavering figure, and under load the second test failed 3 times in 16. A shortage now lasts until the figure is 32 MiB lower, and that test, unchanged, passed 28 times of 28.
By reading, the simulator's auditor is as strict as it was: it now judges each series as the store holds it, and none of its checks has changed.
