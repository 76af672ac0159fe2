# S10 A model of 4,608 unknowns is admitted, and kills workers of 1.5 GB

Status: open

Tests: `tests/test_memory_limits.py::test_a_tiny_model_with_a_huge_overlap_has_no_worker_killed`

**How it showed.** `load basin:side=24 --blocks 576 --overlap 64` passes the check of room. Its job then killed 15 to 22 workers in 45 s or less.

**Cause.** By reading: `protocol/src/footprint.rs` counts only rows. Each block here has 575 neighbours, and 130 lists for each.

**Proposed fix.** Count neighbours times overlap, or refuse an overlap that is many times a block's width.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
