# J71 A gradient by recharge is 0 where there is none

Status: open

Found by: a review of the journal.

Tests: `tests/test_gradients.py::test_water_that_nothing_holds_has_no_derivatives_and_its_head_no_gradient`, `tests/test_gradients.py::test_more_rain_on_still_ground_is_not_said_to_do_nothing`

**How it shows.** More rain on a dry ridge, or on the pond behind it, raises the heads below. Less does nothing. The gradient said 0.

**Cause.** No flow answers to those heads, so the adjoint is 0 there.

**Fixed** for a column that is dry to its foot, whose derivative by recharge is now NaN. A head that is observed there stays at the bottom under any small change of anything else, so its zeros are true.

**Open** for a pond. A block cannot tell one from held water at rest: that takes the survey's marks, which are not stored with a result. Its adjoint is 0 only to the tolerance, so that does not tell either.
