# N618 One cut path held up drains and repairs

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_cut_path_does_not_hold_up_the_drain_of_another_machine`

**How it showed.** Two machines of four could not reach each other. The drain of a third moved 12 blobs in each 10 s, and failed. Second and third copies came as slowly.

**Cause.** Each copy was first tried across the cut, and kept one of its holder's six places for 10 s.

**Fix.** A plan passes over every pair of holder and taker between which a detour is reported.

**Cost.** None. A cut that no worker has noticed is still tried.
