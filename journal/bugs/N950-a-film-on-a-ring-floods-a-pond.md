# N950 A film on a ring floods the pond below it

Status: fixed

Found by: a night of a billion real cells, in which four places never converged.

Tests: `tests/test_real_ground.py::test_a_place_that_held_up_a_billion_cells_is_certified_in_two_blocks`

**How it showed.** Each block solved its own part, but the residual at their border wandered or grew, and the job was not certified. It did so even from the exact answer.

**Cause.** A ring's cells followed the coarse points on their line by weights from set-up, when every cell is wet. A film on a slope then rose as far as the pond beside it, and passed many times the water that the pond's rise was to get rid of.

**Fix.** A cell follows a point only across gentle faces. [The journal](../joint-solves.md) has the measurements. Each ring's message is a sixteenth longer.
