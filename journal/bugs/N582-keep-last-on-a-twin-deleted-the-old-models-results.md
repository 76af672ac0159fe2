# N582 `--keep-last` on a twin deleted the old model's results

Status: fixed

Found by: [the check of the promises](../audit.md), on `9483ac90`.

Tests: `tests/test_rebalancing.py::test_keep_last_counts_the_nights_of_the_model_before_a_twin_and_then_frees_that`

**How it showed.** `twins` and `relocation` broke RL4 and US4. Results were gone that the manual had promised would stay with the old model. No release had it.

**Cause.** Retention had come to count a whole family, and the manual was changed to match.

**Fix.** It still goes by a job's kind and family, and within that by the twin, which `family` itself is found from.

**Cost.** Each twin keeps its last results until its model is deleted, as before.

**Since.** That cost filled disks ([T1201](T1201-keep-last-fills-short-disks.md)), so the promise was changed on purpose: nights are counted across twins. A result still stays until newer ones are as safe.
