# N521 A slow machine gets its blocks back at the start of each job

Status: fixed

Found by: runs 10 and [16](../ten-seconds.md#16-small-changes-as-logarithms) at full size.

Tests: `crates/protocol/src/lead/placement/tests.rs::a_machine_that_was_slow_at_work_gets_its_share_back_only_if_the_site_needs_it`

**How it showed.** Jobs whose set-up was kept waited 8 to 13 s for their first sweep.

**Cause.** One machine was quick when idle, and four times slower at work. Its quarantine ended between jobs, so it counted as a newcomer and got a full share, which it alone had to set up.

**Fix.** For five minutes after a worker was found slow, or was relieved by its pace, it is given no blocks to even out the load, unless it is over a tenth of its site.

**Limit.** A new lead does not know that, and a machine that is still slow after five minutes costs one job that wait again.
