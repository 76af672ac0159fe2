# O13 Three false statements of the monitors

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_monitors.py::test_workers_does_not_say_that_every_copy_is_in_place_while_a_block_has_none`, `tests/test_monitors.py::test_a_worker_that_is_drained_and_forgotten_leaves_the_metrics`, `tests/test_monitors.py::test_the_doctor_tells_of_an_alarm_that_makes_etcd_refuse_every_write`, `tests/test_monitors.py::test_the_doctor_tells_of_a_worker_that_died_before_it_had_drained`

**How it showed.** `workers` says "every copy in place" while blocks have no copy in reach, and operating.md makes those words the signal to reboot the next machine. A drained worker stays in the metrics with `worker_alive` 0, even after `forget`. `doctor` exits with 0 while etcd has its NOSPACE alarm and refuses every write.

**Cause.** `short_of_copies` leaves out the blocks that are missing (`display/lists.rs`). A drained worker stays in the view of `json/cluster.rs`. The doctor only reads from etcd (`checkup.rs`).

**Fix.** `short_of_copies` takes in the blocks that have no copy in reach. A worker that is silent and off the roster is left out of the view, whether or not it was draining.
One that is silent and still on it did not finish its drain, and the doctor and the page, which passed over it, now name it. Since the fix of D1 (`24c45b3`) the doctor names the alarm.
The tests fail without these changes, and the review's reproduction says that the bug is gone. The first test used to wait for `short_of_copies` to be 0, and now waits for the files of the other repairs.

**Cost.** A site stays short of copies until what it has lost is loaded again or deleted. It also brought in a false alarm, [N16](N16-moved-job-leaves-a-site-short.md), which has since been fixed.

**Attempt to break it.** An independent review read the fixes, and reran the tests but that of the alarm. It staged nothing else, and found nothing.
The changed first test is as strict: it still fails on `9350df9`, where it sees "every copy in place", and it now looks ten times and demands the opposite words too.
