# O13 Three false statements of the monitors

Status: open

Tests: `tests/test_monitors.py::test_workers_does_not_say_that_every_copy_is_in_place_while_a_block_has_none`, `tests/test_monitors.py::test_a_worker_that_is_drained_and_forgotten_leaves_the_metrics`, `tests/test_monitors.py::test_the_doctor_tells_of_an_alarm_that_makes_etcd_refuse_every_write`

**How it showed.** `workers` says "every copy in place" while blocks have no copy in reach, and operating.md makes those words the signal to reboot the next machine. A drained worker stays in the metrics with `worker_alive` 0, even after `forget`. `doctor` exits with 0 while etcd has its NOSPACE alarm and refuses every write.

**Cause.** `short_of_copies` leaves out the blocks that are missing (`display/lists.rs`). A drained worker stays in the view of `json/cluster.rs`. The doctor only reads from etcd (`checkup.rs`).

**Fixed in part.** Since the fix of D1 (`24c45b3`) the doctor names the alarm. Its test fails on `9350df9`, and now passes.

**What is left.** The first two statements, whose tests are expected to fail. Count missing blocks in what `workers` says, and drop a drained worker from the view.
