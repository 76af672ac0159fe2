# N719 What format 9 wrote with a pace is known only at that pace

Status: open

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_old_receipts_with_a_pace_count_at_another`

**How it showed.** A daily `simulate --discard` that began in format 9 with `--priority` or `--time-limit` is run at another pace. Its store is refused as existing, or its folder with "step 0 was deleted before it was read".

**Cause.** Old receipts and stores have a hash that includes the pace. The command tries only no pace and today's.

**Tried.** Only read. The cluster's record has the old pace, but loses it at the first run with another, so a fix must sign the old files anew.
