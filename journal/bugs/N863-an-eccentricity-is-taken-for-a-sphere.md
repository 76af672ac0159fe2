# N863 An ellipsoid that is given by its eccentricity is taken for a sphere

Status: fixed

Found by: an independent test.

Tests: `tests/test_projections.py::test_an_ellipsoid_may_be_given_by_its_eccentricity`

**How it showed.** With `+proj=longlat +a=6378137 +es=0.00669438`, or `+e`, the heads were off by 0.5%.

**Cause.** Only `+rf`, `+f` and `+b` were read.

**Fix.** Both words give the flattening.

**Cost.** Such a model must be loaded again.
