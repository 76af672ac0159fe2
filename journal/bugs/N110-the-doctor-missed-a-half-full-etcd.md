# N110 The doctor found nothing wrong while a half-full etcd refused all new work

Status: fixed

Found by: an independent review, by reading.

Tests: `tests/test_space_in_etcd.py::test_the_doctor_says_when_etcd_is_so_full_that_new_work_is_refused`

**How it showed.** With etcd past the mark at which new models, jobs and series are refused, `doctor` named no problem.

**Cause.** It looked only for etcd's own alarm, which comes at the whole quota.

**Fix.** Each worker's checkup measures its nearest member by the coordinator's own rule, and `doctor` names the problem and the cure.

**Cost.** Two more requests to etcd in each checkup, and a new field in its answer. Old versions that are about to be compacted count too, so near the mark it may warn a moment early.

**Attempt to break it.** An independent tester compared `doctor` with a submission at 31 moments while a small etcd was filled past the mark and partly emptied. They agreed each time: 7 times work was taken, and 24 times refused.
