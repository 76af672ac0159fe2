# T203 A short disk deleted its rack's only copy

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::short_disks_keep_the_only_copies_of_their_rack_and_of_their_site`, `crates/simulator/src/story/scenes/copies.rs::the_spares_of_a_short_disk_move_to_one_with_room`, `crates/simulator/src/story/scenes/copies.rs::a_drain_leaves_a_result_on_as_many_machines_and_racks`

**How it showed.** One rack's disks ran short, and deleted their copies as spares. The other rack was destroyed, with certified results.

**Cause.** A copy could go if two other machines had one, in whatever racks. A drain counted in the same way.

**Fix.** A copy goes only once the block has its [complement](../counting-copies.md) without it, so it is first made again on a disk with room. A drain waits for the same. The simulator holds every such deletion against the machines, racks and sites that are left.

**Cost.** Spares no longer count as free room, so a site whose disks are all short refuses work sooner.
