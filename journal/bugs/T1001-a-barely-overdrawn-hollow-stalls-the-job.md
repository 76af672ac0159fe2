# T1001 A barely overdrawn hollow stalls the job

Status: fixed

Found by: an independent test on real ground.

Tests: `tests/test_overdrawn_hollows.py::test_a_well_that_asks_a_thousandth_too_much_gets_what_reaches_its_hollow`, `crates/iteration/tests/hard_ground.rs::a_well_that_asks_slightly_too_much_empties_its_hollow`

**How it showed.** One well asked a thousandth more than reached its hollow. The job stepped down to `gauss-seidel`, and was never certified.

**Cause.** The level must fall by hundreds of metres, until the well fails, and the small imbalance stays the same all the way. The symmetric slopes take the films round the hollow for ground, so a cycle moved it by centimetres.
A local solve had the true derivatives, but any useful step raised the imbalance and was cut.

**Fix.** [The leap](../real-ground-solves.md), with coarse levels and an active set for wells in each of its steps. A hollow that no one block holds whole is [N810](N810-a-wide-hollow-across-a-border-stalls-the-job.md).

**Cost.** A block that is slow through no fault of its own may spend a twentieth of its rows a sweep on leaps.
