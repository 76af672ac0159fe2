# T207 A rebuilt site could not be drained

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_checkpoint_that_went_with_its_site_holds_up_no_drain_there`

**How it showed.** A job had ended uncertified, and a site was destroyed and rebuilt. `drain` there said to delete what was lost, and nothing was listed as lost.

**Cause.** A worker with a new folder waited for every pinned dataset, even those whose loss is never reported.

**Fix.** The [inventory](../counting-copies.md) says which datasets are missed, and only those hold a drain up.

**Cost.** None.
