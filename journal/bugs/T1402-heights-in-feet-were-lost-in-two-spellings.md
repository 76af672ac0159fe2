# T1402 Heights in feet were lost in two spellings of a projection

Status: fixed

Found by: an independent test.

Tests: `tests/test_projections.py::test_heights_in_feet_count_in_every_spelling`, `tests/test_projections.py::test_a_map_with_heights_in_another_unit_is_refused_in_every_spelling`

**How it showed.** With a compound system as PROJ's JSON or as OGC's address, a head of 10.06 was certified at 0.93. PROJ's `us-ft` was not known either.

**Cause.** JSON was turned into words for its first component alone, and the second code was sought in the first 50 letters.

**Fix.** [Every spelling gives one `System`](../reading-projections.md), with its heights. If they are there and not understood, the model is refused until an elevation states its unit.

**Cost.** None.
