# N593 With `off_site_mbit = 0`, spares at a silent site did not keep their result from being replaced

Status: fixed

Found by: reading for the mistake of [N560](N560-spares-are-forgotten-once-none-may-cross.md) elsewhere.

Tests: `crates/simulator/src/story/scenes/copies.rs::spares_at_a_silent_site_keep_their_result_from_being_replaced_once_no_more_may_cross`

**How it showed.** A result had crossed, and the setting became 0. While the site with its spares was silent, `--keep-last` would delete it for a newer one that only one site had.

**Cause.** The present setting was taken for what the silent site holds.

**Fix.** The setting has no say in that.

**Cost.** Older results stay while a site that may have them is silent.
