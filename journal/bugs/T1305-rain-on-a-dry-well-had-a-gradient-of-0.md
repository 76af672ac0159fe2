# T1305 Rain on a dry well had a gradient of 0

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_gradients.py::test_rain_on_a_dry_ridge_or_behind_it_has_no_derivative_whatever_terms_they_have`, `tests/test_gradients.py::test_a_table_for_pest_does_not_sum_a_missing_derivative_as_0`

**How it showed.** A failed well stood on a dry ridge. The derivative by recharge there was 0, and a difference gave 485. So it was under a dry drain, in a hollow that was pumped dry, and in one whose wells balanced.

**Cause.** A column counted as dry only if nothing answered to its head, and a well at its foot does. A hollow counted as a pond only if it had no source.

**Fix.** A rainless column is dry if its head is within a millionth of its thickness of its foot, whatever terms it has. A pond is any water in which no well or boundary answers to the head.
`for_pest` keeps a NaN that it summed as 0.

**Cost.** Blocks with rain and no boundary now tell the client of their rims too. `pumping` stays the derivative for more pumping, and a boundary at its switch gives one side's.
