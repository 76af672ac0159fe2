# T902 Bounds of time were dropped

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_bounds_of_time_are_never_dropped`

**How it showed.** Stamps in mid-month were taken for the ends of steps, up to 0.63 m off.

**Cause.** Python lost the encoding that names the bounds when it made whole times floats. Times in plain numbers read no bounds. Bounds that were named but absent were passed over.

**Fix.** The encoding is kept, one function reads the bounds of dates and of numbers, and absent ones are refused.

**Cost.** A `time` that names bounds which the model lacks must get them, or drop the name.
