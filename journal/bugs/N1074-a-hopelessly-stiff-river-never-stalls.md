# N1074 A job with a hopelessly stiff river never stalls, in several blocks

Status: open

Found by: an independent test of extreme values.

Tests: `tests/test_stiff_rivers.py::test_the_job_ends_and_blames_rounding`

**How it shows.** An aquifer of 768 cells has a river whose conductance is 1e22 m²/d, so rounding a head moves far more water than flows. In one block the job ends in 5 s, and blames rounding.
In four, the nonlinear tiers reach their floor, start again, and sweep on until the time limit. At 1.5e42 the job was still in `gauss-seidel` after 140 s. At 1.5e12 one run of two was certified in about a second, and the other not in 10.

Of 32 jobs with one value scaled by 1e-300 to 1e300, sixteen outlasted 20 s on shared workers. Three were given longer: two were certified, and one is the above. We recomputed one of the two, and it was right.

**Cause.** Not traced. The supervisor does not call a second stall.
