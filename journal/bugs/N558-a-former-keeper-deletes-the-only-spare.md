# N558 Once another site had joined, a short disk deleted a result's only copy away from its site

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::short_disks_keep_the_spares_that_a_new_site_has_no_room_for`

**How it showed.** A result had crossed to a second site. A third joined, with no room for spares. The second ran short and deleted 3 of the result's 8 blocks, which were then lost with the first site.

**Cause.** The new site had become the keeper of those blocks, so the old one wanted no copy of them. It asked only whether their own site had them.

**Fix.** A site's last copy of a block moves to a disk with room, or stays, whether or not the site is its keeper. Deleting it on the new keeper's word would let two sites that disagree on the keepers each rely on the other.

**Cost.** A former keeper, or a site that passed a block on, holds one copy until the dataset is deleted, even when all its disks are short.
