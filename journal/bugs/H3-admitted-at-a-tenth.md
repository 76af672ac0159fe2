# H3 A job is admitted at a tenth of its size, and has workers killed

Status: open

Tests: `tests/test_memory_limits.py::test_a_job_that_takes_ten_times_its_estimate_has_no_worker_killed`

**How it showed.** A Poisson problem of 490,000 unknowns, in which one cell in fifty is also joined to a far one, takes ten times its estimate by `tiers`. Nine workers that were told of their 200 MB were killed 21 to 57 times. A cube in random order, and eight convertible layers by `grid-tiers`, take twice theirs.

**Cause.** `protocol/src/footprint.rs` goes by the layout alone. A worker knows its limit and samples its size, but does nothing as it nears that limit.

**Proposed fix.** Have the worker drop a unit whose set-up outgrows its share, and report that. Bound the fill of the algebraic levels. Count the convertible layers and the real overlap at the load.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
