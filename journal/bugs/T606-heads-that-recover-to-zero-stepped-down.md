# T606 Heads that recover to the datum stepped down to `gauss-seidel`

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_invariance.py::test_water_starts_at_rest_and_comes_to_rest_at_any_datum`

**How it showed.** Confined heads sank back to a river at 0 m. From about 1e-32 on, steps stood still. At 30 m all were certified in seconds.

**Cause.** Near zero a float has ever more digits, so each step had to gain eight more, until the residuals underflowed in single precision.

**Fix.** For the default tolerance, a head within a thousandth of the datum counts as rounded like one that far from it: by 2e-19 of the unit of length. [The journal](../datum-and-budgets.md) says why that figure.

**Cost.** An aquifer whose heads are all within about 1e-7 of the datum needs a named `rtol` to get eight digits of them.
