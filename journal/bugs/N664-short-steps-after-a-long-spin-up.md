# N664 `import` rounded short steps after a long spin-up

Status: fixed

Found by: a trial of a lead that an independent test had left.

Tests: `tests/test_misread_input.py::test_short_steps_after_a_long_spin_up_keep_their_lengths`

**How it showed.** After a steady period of 1e9, steps of 3e-6 were 2.98e-6 long.

**Cause.** The spin-up's length was subtracted from MODFLOW's clock.

**Fix.** The steps' own lengths are added up.

**Cost.** Times of a model that is imported again may differ in their last digit.
