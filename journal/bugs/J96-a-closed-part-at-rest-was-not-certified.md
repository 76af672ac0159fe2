# J96 The solver object did not certify a closed part at rest

Status: fixed

Found by: a review of the journal.

Tests: `tests/test_solver_object.py::test_a_right_hand_side_of_zeros_does_not_empty_a_closed_part`

**How it showed.** With `b = 0` and a guess that gave a closed part a level, `Solver` blamed rounding.

**Cause.** A relative tolerance then allows no residual, and only 0 has no rounding.

**Fix.** Each closed part is put at the mean of its guess. A tolerance that was not named settles for twice the bound on rounding, and shows that as its `atol`.

**Cost.** None.
