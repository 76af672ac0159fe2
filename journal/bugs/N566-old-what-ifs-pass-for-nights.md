# N566 What-ifs of format 8 pass for nights

Status: open

Found by: an independent test.

Tests: `tests/test_kinds.py::test_a_what_if_of_format_8_does_not_pass_for_a_night`

**How it shows.** `c0bd6c09` solved two nights, and five what-ifs with `--stresses` and `--edits`. After the upgrade, steps from `last` began at a what-if, 21 m off, and `--keep-last 7` deleted the first night.

**Cause.** Such a record has neither a kind nor its edits. They are noticed only on a model from Zarr, in a job with no stresses.

**Tried.** Nothing was built. To take every such job for a what-if would misjudge the real nights. The right-hand side could be made again from the stresses, if they are still there, and its hash compared.
