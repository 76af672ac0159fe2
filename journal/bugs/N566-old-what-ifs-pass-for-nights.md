# N566 What-ifs of format 8 pass for nights

Status: fixed

Found by: an independent test.

Tests: `tests/test_kinds.py::test_a_what_if_of_format_8_does_not_pass_for_a_night`

**How it shows.** `c0bd6c09` solved two nights, and five what-ifs with `--stresses` and `--edits`. After the upgrade, steps from `last` began at a what-if, 21 m off, and `--keep-last 7` deleted the first night.

**Cause.** Such a record has neither a kind nor its edits. They are noticed only on a model from Zarr, in a job with no stresses.

**Fix.** A job of an earlier format that has a right-hand side of its own is of unknown kind. It is counted with the nights, but never as a replacement, so an old result goes only once enough known nights are newer.
Time steps from `last` refuse to begin at it, and say how to go on. Making the right-hand side again and comparing hashes was not chosen: a night's store is usually written over by the next.

**Cost.** After the upgrade, up to twice `--keep-last` results are kept for a while, and a forecast before the first night needs a job's number.
