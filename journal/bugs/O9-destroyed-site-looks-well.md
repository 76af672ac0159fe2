# O9 With a site destroyed and forgotten, every monitor says that all is well

Status: open

Tests: `tests/test_monitors.py::test_a_result_is_called_lost_once_its_site_is_destroyed_and_forgotten`

**How it showed.** After `forget SITE`, a result that had blocks there cannot be fetched. But `doctor` exits with 0, `status` shows no loss, `/v1/losses` is empty and `freewheel_losses` is 0. `fetch` waits out its patience and says "it is safe to ask again".

**Cause.** Losses come only from sites that report (`coordinator/losses.rs`), and `json/cluster.rs` hides an absent site that has nobody on the roster.

**Proposed fix.** Count the blocks at an absent site as missing, and as lost once it has no worker on the roster.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
