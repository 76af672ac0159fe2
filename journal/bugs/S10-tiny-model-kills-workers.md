# S10 A model of 4,608 unknowns is admitted, and kills workers of 1.5 GB

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_memory_limits.py::test_a_tiny_model_with_a_huge_overlap_has_no_worker_killed`

**How it showed.** `load basin:side=24 --blocks 576 --overlap 64` passes the check of room. Its job then killed 15 to 22 workers in 45 s or less.

**Cause.** `protocol/src/footprint.rs` counted only rows. Each block here has 575 neighbours, and 130 lists and some letters for each.

**Fix.** The estimate counts those, so workers of 200 MB refuse the model. Where it is still admitted, [H3](H3-admitted-at-a-tenth.md)'s rule holds, for a relay's letters too.
The test was an expected failure before. In the review's reproduction, on workers of 1.5 GB, the job now ends in 11 s with no death.

**Cost.** Each block's estimate is a few kilobytes higher.

**Attempt to break it.** An independent review reran the test and read the estimate's commit, and staged nothing of its own for this model. What it found in the rule that backs the estimate is on [H3](H3-admitted-at-a-tenth.md)'s page.
