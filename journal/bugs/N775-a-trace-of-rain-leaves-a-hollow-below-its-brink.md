# N775 A trace of rain leaves a hollow below its brink

Status: fixed

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_trace_of_rain_fills_a_hollow_to_its_brink`

**How it shows.** It rains on every column, heavily on a lake's shore and by 1e-17 m/d on a closed hollow. The hollow is certified up to 12 m below its brink, in 31 runs of 36. At 1e-11 m/d one run was 0.75 m off, and at 1e-8 none. `3ea999a3` does the same.

**Cause.** No survey of loose water is made where it rains on every column, since each cell then has a source that fixes its level. But so faint a source is within the tolerance. With one rainless corner, the survey runs, and 24 runs of 24 were right.

**Fix.** A hollow under its brink has its rain for its residuals. So each tally keeps the faintest source of any column, and that counts as none if it is under ten times the norm of its own
block's residuals, and under ten times what the default tolerance allows. Both have 1,000 roundings of a row added, for the trickle through dry cells. A closed face is now noticed beside any cell, and not only beside one with no source.

The model's norm alone was not used: at 200 million cells ten times that is some thousandths of the usual rain, which a dry month in Spain may be under. A block's is about 15 times less.

**Cost.** One more minimum over each batch of a tally.
