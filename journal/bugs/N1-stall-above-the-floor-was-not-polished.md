# N1 A method that stalled just above the floor stepped down, and was never polished

Status: fixed

Found by: a scene of the simulator, which failed after another change. Who ran it is not recorded.

Tests: `crates/simulator/src/story/scenes/polishing.rs::a_method_that_stalls_just_above_the_floor_is_polished_too`

**How it showed.** A few more bytes in a notice changed the simulator's timing, and `a_job_that_is_polished_keeps_its_method` failed. With no fault, 7 of 40 seeds of one of its trials stepped down from `tiers`.

**Cause.** A job was polished only if its residual came within ten times the rounding. One that came to rest a little above that counted as stalled.

**Fix.** A stall is polished too if the worst rows miss their demand and the residual is within a thousand times the rounding, which is where polishing is left anyway.
Then none of the 40 seeds stepped down. The test fails without the change.

**Cost.** A job that polishing cannot help spends up to three polishings first, and then steps down to `gauss-seidel`, as any other that stays rough does.

**Attempt to break it.** An independent review read the change, and solved seven models of the gallery at five tolerances near the floor, with this build and with `9350df9`. Each of the 35 polished and stepped down as often as before.
One ended differently, but in ten more runs on each build it failed on both, three times before and twice now. None of them was seen to take the new path.
