# N585 A lost chunk of a variable with one value, or one for each layer, was solved as its fill value

Status: fixed

Found by: a review of the fix of J50, and an independent test.

Tests: `tests/test_stated.py::test_a_lost_chunk_of_one_value_or_of_one_for_each_layer_is_refused`

**How it showed.** A night lost the chunk of a `general_head` by layer, and was certified with 20.61 m for 22.81.

**Cause.** J50 exempted every such variable, since xarray writes no chunk for an integer 0 or for `False`. It does write one for 0.0.

**Fix.** They are refused like the rest. Only single dates, and constants that read as 0, are left: [N586](N586-a-lost-flag-reads-as-false.md).

**Cost.** At first it refused the integer `bottom=0` too, which was N634.
