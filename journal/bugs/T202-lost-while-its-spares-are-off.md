# T202 A whole result was called lost while its spares' site was off

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::nothing_is_called_lost_while_the_site_of_its_spare_is_off`, `tests/test_counting_copies.py::test_a_result_is_not_called_lost_while_its_spare_is_switched_off`

**How it showed.** One site returned empty while another was switched off. `fetch`, `status` and `doctor` called a result lost, and the last two said to delete it.

**Cause.** Sites out of reach were left out of the verdict, and so were machines that were down at a site with spares.

**Fix.** A site's word that it lacks a block is final only once all its disks have answered. A block is lost only on the final word of every site on the roster. Until then no message advises deleting.

**Cost.** Reads of what is really lost wait until the machines that are gone have been forgotten.
