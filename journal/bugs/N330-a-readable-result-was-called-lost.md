# N330 A readable result was called lost

Status: fixed

Found by: the simulator, before the change was released.

Tests: `crates/simulator/tests/seeds.rs::results_outlast_racks_and_sites_and_their_spares_give_way`

**How it showed.** After a second disaster, `/v1/losses` called a result lost for good that had just been read whole, in 3 of 2,500 seeds (`--disaster` 5001019).

**Cause.** Sites tell only the fewest copies in each lot of blocks. Where the first keeper lacked one block and the second another, both said none, and that was taken for a block that nobody had.

**Fix.** A loss is for good only once every site in reach has said that it lacks the same block, with none of its workers down. Lots are also divided by their pair of keepers.
