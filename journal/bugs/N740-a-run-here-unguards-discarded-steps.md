# N740 A run here takes the guard off a cluster's discarded steps

Status: open

Found by: an independent test of the fix of N723.

Tests: none.

**How it showed.** `simulate --here` of the same store replaced the files of a cluster's `simulate --discard`. The cluster's next run was refused, and any other simulation wrote over them, in 3 runs of 3.

**Cause.** The run here has the same claim, so it may replace the files. Without `--discard` it gave the new ones no receipts.
