# P8 Workers use more memory than they were told

Status: open

Tests: `tests/test_memory_limits.py::test_small_workers_keep_within_what_they_were_told`

**How it showed.** Workers were told a third more than the cluster says that one job needs, and jobs on two models queued up. Told of 66 MB, one took 84 MB in peace, and 90 MB once another was lost.

**Cause.** A tenth of the limit is all that is left for the program, its messages and freed memory (`node/src/runtime/limits.rs`), and freed memory is kept for 5 s.

**Proposed fix.** Set a fixed amount aside as well as the tenth. Give freed memory back before a new set-up when the limit is near. See H3 for the rest.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
