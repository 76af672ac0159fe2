# T201 An unmounted disk with a destroyed site's last spares was drained

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_worker_stays_while_its_unmounted_disk_has_the_last_spare_of_a_destroyed_site`

**How it showed.** A site was destroyed, and a machine with its spares started without its disk. `drain` gave 0.

**Cause.** A former folder was taken to hold only the blocks of its own site.

**Fix.** It is taken to hold spares too. Its worker stays until every block of what may have crossed is seen here, or at a site that has answered since the drain began.

**Cost.** Such a worker may not be drained while another site is out of reach.
