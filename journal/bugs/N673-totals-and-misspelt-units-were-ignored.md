# N673 Totals over a step, and units under another key, were ignored

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_misread_input.py::test_the_total_of_a_step_is_a_rate_only_if_that_is_one_unit_long`, `tests/test_misread_input.py::test_a_unit_counts_however_its_attribute_is_spelt`

**How it showed.** Monthly rain in `m` with `cell_methods="time: sum"` was solved as m/d, 67.6 m out. So was rain with `Units="mm/d"`.

**Cause.** Neither attribute was read.

**Fix.** `unit` and `units` count in any case. A rate that is a sum over time, and states no unit of time, is refused unless each of its steps is one unit long.

**Cost.** A night with one day's sum in plain `m` must say `m/d`.
