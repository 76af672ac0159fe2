# N240 A time step on high, confined hills may never be certified

Status: fixed

Found by: `bench/regional --seeds 20657:20658 --most-cells 50000`.

Tests: `tests/test_regional_models.py::test_time_steps_on_high_hills_are_certified`

**How it shows.** The relative residual reaches 9e-10, which is under the tolerance, and the job is not certified. It starts again twice, steps down twice, and relaxes until its time runs out. No wrong answer is given.

**Cause.** That of [N176](N176-a-high-model-with-only-rain-is-not-certified.md). The bound on rounding was 9.3e-9 of the flows, so with the residual it just missed 1e-8. The tolerance should have given way, but `b` was little more than the rain.
Since rounding alone did not exceed the tolerance, the job did not give up either.

**The fix.** The same.
