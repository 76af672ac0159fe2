# T1501 A lost machine's blocks went to the slow ones

Status: fixed

Found by: an independent study of faults and scale.

Tests: `crates/protocol/src/lead/placement/tests.rs::a_lost_workers_blocks_pass_over_the_sluggish_workers_that_hold_their_spares`

**How it showed.** Once a model had its third copies, 18 of a lost machine's 57 blocks went to machines that are five times slower, and the job waited while they were set up.

**Cause.** A third copy lands on any disk. Stored blocks were housed before the sluggish workers were ruled out, and an idle slow holder seemed quicker than a busy mirror.

**Fix.** They are ruled out first. [The figures](../faults-in-the-forecast.md).

**Cost.** None.
