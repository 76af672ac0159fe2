# N639 A pocket with enough faint rain is said to have no solution

Status: fixed

Found by: an independent test of `13e6f4f4`.

Tests: `tests/test_budgets_of_parts.py::test_a_pocket_that_faint_rain_can_feed_is_not_called_hopeless`

**How it showed.** A ledge gave a pocket 1.2 times its well's 1e-8 m³/d. In nine blocks, three jobs of eight ended with "no solution".

**Cause.** A pocket was taken to stay cut off once the residual was small. Rain that faint is lost in the residual, and its ledge may be dry in one snapshot.

**Fix.** Tallies sum the water that has no way out at their heads. The job goes on while that could make up the pocket's lack.
