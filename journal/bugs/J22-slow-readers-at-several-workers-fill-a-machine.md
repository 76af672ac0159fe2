# J22 Slow readers at several workers took more than their machine had

Status: fixed

Found by: reading the journal.

Tests: `tests/test_outgrowing.py::test_slow_readers_hold_only_a_part_of_what_other_workers_have_left`

**How it showed.** Eight workers were shown one machine of 1 GB. With 60 slow readers each, they held 2.0 GB together.

**Cause.** Each took its budget for answers from the whole of that memory.

**Fix.** The budget is also at most an eighth of what is left of the machine or of any control group. With 25 readers each, which fill the old budget too, and the machine's free memory kept up to date, the eight held 0.8 GB.

**Not covered.** Bodies that are arriving or being parsed still have fixed shares. That was not tried.

**Cost.** Where memory is short, slow readers are broken off sooner. Each large answer reads the kernel's figures.
