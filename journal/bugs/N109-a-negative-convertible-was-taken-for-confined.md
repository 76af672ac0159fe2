# N109 A negative `convertible` was taken for confined

Status: fixed

Found by: an independent review, by reading.

Tests: `tests/test_zarr.py::test_a_negative_convertible_is_not_taken_for_confined_unless_its_cell_is_inactive`

**How it showed.** A store whose `convertible` was copied from MODFLOW's `ICELLTYPE`, with -1 for a water table, was solved as confined, without a word.

**Cause.** The flag was read as "more than 0".

**Fix.** A negative value in an active cell is refused, with its place and the cure. In MODFLOW it means either, by the option `THICKSTRT`, so we do not guess.
The same review asked about NaN in `recharge`. That means none, as it does for the other stresses, and is now documented.

**Cost.** A store that meant confined by a negative value must say 0.

**Attempt to break it.** An independent tester gave a negative value in 7 forms, each to a solve in Python and to `load`, and also as a coordinate and to both kinds of simulation. All 17 were refused. NaN and -0 are taken for confined.
