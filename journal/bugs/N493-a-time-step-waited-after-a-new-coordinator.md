# N493 A time step stood still for 30 s after a change of coordinator

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/tests/seeds.rs::a_step_does_not_wait_for_workers_that_took_an_earlier_coordinators_next_step`

**How it showed.** In `--chain` 2730038351, one of 10,000 such seeds, a step waited for a snapshot until it was set up anew. Nothing was wrong or lost.

**Cause.** The workers had frozen the step and gone on to its sequel when the coordinator fell. Its successor at once called a snapshot, with a sequel of its own.
It then heard that the workers had left the run, and took that for their answer to its own call. They could not go back, and never froze again.

**Fix.** A coordinator gives no sequel to a run that it did not number. So it recalls the workers as soon as they say that they have left.

**Cost.** After a change of coordinator, one step does not overlap the next.
