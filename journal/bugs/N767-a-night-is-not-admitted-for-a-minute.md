# N767 A job is not admitted when it is submitted at another worker than the coordinator

Status: fixed

Found by: the promise check and the timing of `b0c40738`.

Tests: `tests/test_lone_cells_and_basins.py::test_a_jobs_record_reaches_every_worker_at_which_one_is_submitted`

**How it showed.** `submit` was told "may yet submit" every 4 s, and gave up after a minute. That broke promise S12 in three runs of `bench/audit`, and one timed night took 68 s. Three clients that submit edits to nine workers got 3 failures where `f80abde8` did 127 jobs.

**Cause.** N761's fix left its flag out of a job's record when it was false. The record also travels between workers in postcard, which cannot leave a field out, so it could not be read there. That fix had been tried only on two workers. It was first taken for an old stall of the leads' receipts.

**Fix.** The flag is always written.

**Cost.** None.
