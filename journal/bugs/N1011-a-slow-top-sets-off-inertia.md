# N1011 A slow top sets off inertia

Status: fixed

Found by: [the province's cold night at full size](../where-the-time-goes.md#6-is-real-ground-certified-without-the-churn).

Tests: `crates/iteration/tests/hard_ground.rs::nor_are_quick_sweeps_under_a_slow_top`

**How it showed.** It cost time only. Three blocks took 8 s and up to 535 sweeps after the rest were done.

**Cause.** What [N303](N303-a-block-behind-a-stale-border-takes-itself-for-hard-ground.md) left: a block was not told when the top alone was silent. It tied the points that it was asked to move again and again, and then crept.
That is inferred from a window of those blocks, since the run's logs were not kept.

**Fix.** Inertia is deleted. [No model that we tried](../slow-places-at-full-size.md) needs it now.
