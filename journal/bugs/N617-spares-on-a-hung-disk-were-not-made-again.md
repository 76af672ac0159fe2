# N617 Spares on a hung disk were not made again

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::spares_on_a_disk_that_hangs_cross_again`

**How it showed.** A disk with the only spares of some blocks hung. Two minutes later `site_with_equations` was still true and the backlog 0. When the blocks' own site was destroyed, the result could not be read.

**Cause.** A block counted as present if any live worker had it, so it was never asked of another site. The only copy that was ordered was from the hung disk.

**Fix.** A block that is only on hung disks is lacking. Such a disk has not answered, so nothing is called lost or replaced on its account.

**Cost.** None.
