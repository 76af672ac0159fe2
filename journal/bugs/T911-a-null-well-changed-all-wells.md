# T911 A null well or system changed all of them

Status: fixed

Found by: an independent test with files that libraries wrote.

Tests: `tests/test_places_and_gaps.py::test_a_null_in_a_plan_does_not_mean_all`

**How it showed.** A change with `"well": null` or `"system": null` changed every well or system.

**Cause.** Only rows, columns, layers and steps were read as limits, which cannot be null.

**Fix.** So are wells and systems now, and the system and zones of an observed flow. A null `factor` of a conductivity is refused too.
