# N719 What format 9 wrote with a time limit may be known only with that limit

Status: open

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_old_receipts_count_once_their_time_limit_is_forgotten`

**How it showed.** A daily `simulate --discard` that began in format 9 with `--priority` or `--time-limit` is run at another pace. Its store is refused as existing, or its folder with "step 0 was deleted before it was read".

**Cause.** Old receipts and stores have a hash that includes the pace. The command tried only no pace and today's.

**Built.** It now tries every priority, with no time limit or status share, today's, and those on the cluster's record. Receipts that match are signed anew without a pace, so the folder is free for good (`test_old_receipts_with_a_pace_count_at_another`).

**What is left.** A time limit or a status share cannot be found from its hash, and the record loses it at the first run with another. A store is not signed anew, so it needs its limit again after that run. So does a folder, if that run did not name it. Both are refusals, and nothing is lost.
