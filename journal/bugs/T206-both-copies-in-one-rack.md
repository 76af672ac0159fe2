# T206 Results were confirmed with both copies in one rack

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_late_copy_does_not_confirm_a_result_in_one_rack`, `crates/simulator/src/story/scenes/copies.rs::a_rack_whose_one_disk_hangs_is_not_waited_for`, `crates/simulator/src/story/scenes/copies.rs::the_replicas_are_in_two_racks`

**How it showed.** With two racks of five, a late copy was made again in the rack of the first. That rack was destroyed seconds after the results were confirmed, and took them along.

**Cause.** A receipt asked only for two machines, and the takers of a copy were cut to four before they were sorted by rack. The catalog's replicas were chosen with no regard to racks either.

**Fix.** Receipts, repair and replicas ask [one rule](../counting-copies.md), which counts racks. Takers in other racks are chosen first.

**Cost.** A receipt waits for a disk in another rack, until all of those are set aside as sick.
