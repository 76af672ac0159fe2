# T1407 A hard-pumped strip of 26 cells creeps

Status: fixed

Found by: an independent test against MODFLOW.

Tests: `tests/test_overdrawn_hollows.py::test_a_small_aquifer_whose_steps_creep_is_left_to_the_last_resort`

**How it showed.** A well took nearly all that the water table beside it could pass. `modflow.solve` was not certified in 15 s.

**Cause.** A model that does not suit the nonlinear tiers is solved by Newton's steps, whose slopes are Picard's where a water table thins. They halved the residual just often enough never to be given up.

**Fix.** An aquifer of one block and at most 10,000 cells goes to the last resort after 30 steps above the floor of rounding. That has the true derivatives.

**Cost.** The strip takes five times the processor time of an easy one, and its job says that it stepped down. A larger model still creeps.
