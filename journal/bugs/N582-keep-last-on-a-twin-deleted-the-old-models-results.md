# N582 `--keep-last` on a twin deleted the old model's results

Status: fixed

Found by: [the check of the promises](../audit.md), on `9483ac90`.

Tests: `tests/test_rebalancing.py::test_keep_last_on_a_twin_leaves_the_results_of_the_model_before_it`

**How it showed.** `twins` and `relocation` broke RL4 and US4. Results were gone that the manual had promised would stay with the old model. No release had it.

**Cause.** Retention had come to count a whole family, and the manual was changed to match.

**Fix.** It still goes by a job's kind and family, and within that by the twin, which `family` itself is found from.

**Cost.** Each twin keeps its last results until its model is deleted, as before.
