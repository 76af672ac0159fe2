# N304 An unfinished gradient is not taken up

Status: open

Found by: adding `gradient` to the table of writers.

Tests: `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`

**How it showed.** `gradient STORE --out x.zarr` was interrupted, or met a full disk. The same command was then refused, because `x.zarr` exists. What is left does not pass for an output.

**Cause.** Not traced. A new run probably solves to other bits, and so is taken for another export.
