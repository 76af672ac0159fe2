# N660 Two forms of an epoch gave other dates than xarray's

Status: fixed

Found by: a trial of a lead that an independent test had left.

Tests: `tests/test_misread_input.py::test_an_epoch_on_which_programs_differ_is_refused_with_the_cure`

**How it showed.** `days since 200105` was May 2001, where xarray has 20 January 2005. Midnight in `UTC+1` was 23:00, where xarray has 01:00 and cftime 00:00.

**Cause.** Programs differ on both, and we chose one reading.

**Fix.** A new load refuses either, with the way to write it. A stored model keeps its dates.

**Cost.** Such a store needs its attribute rewritten before it is loaded or simulated again.
