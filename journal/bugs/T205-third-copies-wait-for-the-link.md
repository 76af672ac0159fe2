# T205 Third copies waited for the link between sites

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::third_copies_do_not_wait_for_a_backlog_between_sites`

**How it showed.** A batch made results faster than the link carried them. 40 s later many were still on two machines, and were lost with those.

**Cause.** Eight datasets were worked on at a time, and one that only waited for the link took such a turn.

**Fix.** Copies within a site have eight turns of their own.

**Cost.** Up to twice as many archived datasets are in view at once.
