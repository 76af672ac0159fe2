# G17 A value that overflows in assembly makes a job that never ends

Status: open

Tests: `tests/test_odd_cells.py::test_a_recharge_that_overflows_is_refused_or_ends_its_job`

**How it showed.** One cell's recharge is −1.8e308, over a water table. The load succeeds. The job stays `running`, with "block 0 is damaged ... load the model again", which cannot help.

**Cause.** `Stress::check` sees the rate, and not rate times area. Rows that workers make are first checked when a job starts, and a block that fails that check is waited for.

**Proposed fix.** Check each patch as it is made. End a job whose block is invalid though its hash is right.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
