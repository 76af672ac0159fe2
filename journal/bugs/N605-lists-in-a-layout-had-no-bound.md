# N605 A layout's lists of numbers had no bound

Status: fixed

Found by: a review of the fix of T408.

Tests: `tests/test_heavy_use.py::test_a_layout_takes_no_long_text`

**How it showed.** A tiny model could have megabytes of factors, centres or shares, which the coordinator keeps in memory.

**Cause.** T408 bounded only text.

**Fix.** The route that begins a load bounds all three.

**Cost.** A job with edits to the matrix may have 4,096 factors on its conductivity at most.
