# T504 What-ifs deleted the nights

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_no_what_if_pushes_out_a_night`

**How it showed.** A job with `--changes` and `--keep-last 1` deleted every night of its model.

**Cause.** Jobs were counted by their model. Changes, edits of the right-hand side and uploaded vectors make no model of their own.

**Fix.** A job records its kind, and so does its line in the archive. The rule counts the jobs of one owner, kind and family. See [the rules of deletion](../deletions.md).

**Cost.** Two bytes in each line of the archive. The line of a job that an earlier format archived has no kind, so the rule goes by its model, as it did.
