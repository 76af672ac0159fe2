# J71 A gradient by recharge is 0 where there is none

Status: fixed

Found by: a review of the journal.

Tests: `tests/test_gradients.py::test_water_that_nothing_holds_has_no_derivatives_and_its_head_no_gradient`, `tests/test_gradients.py::test_more_rain_on_still_ground_is_not_said_to_do_nothing`

**How it shows.** More rain on a dry ridge, or on the pond behind it, raises the heads below. Less does nothing. The gradient said 0.

**Cause.** No flow answers to those heads, so the adjoint is 0 there.

**Fixed** for a column that is dry to its foot, whose derivative by recharge is now NaN. A head that is observed there stays at the bottom under any small change of anything else, so its zeros are true.

**Fixed** for a pond too. Each block finds its joined cells that have no source and no boundary, and the client joins those across blocks (`layered/src/sensitivity/ponds.rs`).

**Cost.** One more request to each block of a nonlinear model.
