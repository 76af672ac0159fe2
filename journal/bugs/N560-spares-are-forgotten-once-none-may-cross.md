# N560 With `off_site_mbit = 0`, spares that had crossed counted neither for the verdict of loss nor for a drain

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::spares_that_have_crossed_still_count_once_no_more_may`

**How it showed.** A result had crossed, and the cluster restarted with the setting at 0. Its site lost its disks while a machine with its spares was off. It was called lost for good, and that machine was drained without its disk. With the disk back, the result was whole.

**Cause.** Both took the present setting for what the disks hold.

**Fix.** Whatever the setting, the verdict waits for every disk of every site, and a former folder is taken to hold spares.

**Cost.** In a cluster that never sent spares, they too wait for machines at other sites to answer or be forgotten. A machine on a new disk there is not drained while another site's result is lost and not yet deleted.
