# N721 A spin-up was told to delete its own start

Status: fixed

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_a_spin_up_is_not_told_to_delete_its_start`

**How it showed.** After `simulate --discard`, the same with `--from-job LAST` was refused, and told to delete that job, the only copy of its start.

**Cause.** N702's refusal did not look at where the new simulation starts.

**Fix.** It then says to choose another name, and to keep the job.

**Cost.** None. The refusal itself remains a cost of N702.
