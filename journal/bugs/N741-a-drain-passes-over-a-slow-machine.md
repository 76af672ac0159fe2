# N741 A drain leaves blocks on two machines of three

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_drain_gives_third_copies_to_a_slow_worker_if_no_other_can_take_them`

**How it showed.** Four times, `drain` gave 0 with blocks on two machines of their site that had been on three, though a fourth was alive and had room. Nothing was lost.

**Cause.** A worker that is set aside as slow counts as having no room for a spare. The one log that was kept says that one was, and the simulator shows it with a worker that crawls.

**Fix.** A leaver's spares go to such a worker if no other can take them. One that is set aside for its disk still gets none.

**Cost.** Such a drain waits for the slow worker's copies.
