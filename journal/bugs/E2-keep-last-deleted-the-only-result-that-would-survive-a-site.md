# E2 `--keep-last` deleted the only result that would survive a site

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_a_result_that_would_outlive_a_site_stays_until_a_newer_one_would`

**How it showed.** Tonight's job was certified, and last night's was deleted at once. A site was lost before tonight's had crossed, so no night could be read. A simulation's `--keep-last` and `--discard` did the same to its steps.

**Cause.** The rule counted certified results, and not safe ones.

**Fix.** A result that has been replaced stays until newer ones would survive all that it would, and `status` says so. See [the rules of deletion](../deletions.md).

**Cost.** One more result of each kind lies on the disks until its successor has crossed.
