# N688 A manifest that a site has only on a hung disk is not fetched again

Status: fixed

Found by: reading.

Tests: `crates/simulator/src/story/scenes/copies.rs::so_does_a_manifest_of_which_that_disk_has_its_sites_only_copy`

**How it showed.** By reading, and not on real processes. The site would wait for that disk to read the manifest, and ask no other site for it.

**Cause.** Blocks on hung disks were left out of the count of spares, but manifests were not.

**Fix.** They are left out alike. A site that is asked for a blob which is only on such a disk says that it lacks it, so the next is asked.
