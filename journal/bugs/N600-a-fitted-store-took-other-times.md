# N600 A fitted store took other times, widths and heads to start from

Status: fixed

Found by: an independent test.

Tests: `tests/test_imported_models.py::test_nor_does_it_take_other_times_or_another_start`

**How it showed.** With a longer step it gave 30.31 m where MODFLOW has 28.24, and with `--from-heads` 30.83 m for 40.08.

**Cause.** J55's checksum covered only properties and stresses.

**Fix.** It also covers the lengths of the steps, `transient` and the cells' widths. A simulation of such a store takes no other start.

**Cost.** None.
