# N240 A time step on high, confined hills may never be certified

Status: open

Found by: `bench/regional --seeds 20657:20658 --most-cells 50000`.

Tests: `tests/test_regional_models.py::test_time_steps_on_high_hills_are_certified`

**How it shows.** The relative residual reaches 9e-10, which is under the tolerance, and the job is not certified. It starts again twice, steps down twice, and relaxes until its time runs out. No wrong answer is given.

**Cause.** Not traced. The method says that it has reached its floor, so some other demand of the certificate is presumably beyond that.
