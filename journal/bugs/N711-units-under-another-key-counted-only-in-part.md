# N711 Units under another key, and sums over several axes, counted only in part

Status: fixed

Found by: an independent test of the fix of N673.

Tests: `tests/test_other_labels.py::test_percentages_are_refused_under_any_key`, `tests/test_other_labels.py::test_times_have_their_units_under_any_key`, `tests/test_other_labels.py::test_a_sum_that_time_shares_with_other_axes_is_no_rate`

**How it showed.** A multiplier of 100 with `Units="%"` was certified 194 m out. With `Units="days since 1900-01-01"` the first step lasted 45,000 days. A total with `cell_methods="time: lat: lon: sum"` passed as a rate.

**Cause.** Only the sizes of units were read under other keys, and only the very words `time: sum` were looked for.

**Fix.** Every reader of a unit goes through `unit_of`. The method of time is the first after its list of axes.

**Cost.** None.
