# N676 Cliffs, many ledges and full pores counted as endless

Status: fixed

Found by: reading [the budgets of parts](../budgets-of-parts.md).

Tests: `tests/test_limited_water.py::test_no_more_comes_over_a_cliff_than_can_fall`, `tests/test_limited_water.py::test_nor_from_perched_water`, `tests/test_limited_water.py::test_nor_from_more_ledges_than_a_block_reports`, `tests/test_limited_water.py::test_full_pores_take_no_more_rain`

**How it showed.** Aquifers with no solution were certified, if their lack was under the whole model's tolerance. A confined well took 250 times what could fall from a tarn, at −268 m.
So it was under perched water, and in a pocket with 1,000 ledges. An island with full pores and no elastic storage took more rain.

**Cause.** The most that a part could get or lose was taken to be infinite for a shore under any boundary, a fixed head, a perched face, any storage, and a body whose shores a block had no room to report.

**Fix.** A cliff under held water carries no more than it would with the lower cell empty, and a free fall is such a cliff. Pores take only what they have room for.
The shores that are not reported bring what the slopes above them can spare.

**Cost.** A tally evaluates the rows at the foot of the shores that it reports.

**Limits.** A body with over 256 shores that are each fed from another block, or by a boundary, still counts as supplied. A support was never counted as water: two wells that only one could have fed were not certified.
