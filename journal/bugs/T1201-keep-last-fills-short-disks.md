# T1201 On short disks `--keep-last` deleted nothing, until the night was refused

Status: fixed

Found by: an independent test, of months of operation.

Tests: `crates/simulator/src/story/scenes/copies.rs::on_short_disks_replaced_nights_go_but_for_the_newest_that_has_its_spares`, `crates/simulator/src/story/scenes/expiry.rs::nights_are_counted_across_moves_and_the_twins_that_they_empty_are_freed`

**How it showed.** With `--keep-last 30` and room for 13 to 20 more nights, 43 and 50 results were kept, and the next night was refused as too large.

**Cause.** A short disk takes no spares. So new nights were less safe than old ones, and an old one went only once 30 newer ones were as safe.
Each outage of a site also left two more twins, whose nights were never counted with the newest twin's.

**Fix.** A lead says when fewer of its machines have room than a result has copies. One newer result that is as safe is then enough, so the newest night that has its spares stays, and all others go in their turn.
To delete that one too would have left nothing that survives a site. Nights are counted across a model's twins, and a twin that has no jobs left is freed.

**Cost.** On short disks one more result is kept, and only one may survive the loss of a site.
