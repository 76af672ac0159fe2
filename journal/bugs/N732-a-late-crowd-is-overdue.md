# N732 A crowd on two slow machines is overdue after a fault

Status: open

Found by: the simulator, on `--crowd` 96658840 with its users 4 ms late.

Tests: `crates/simulator/tests/seeds.rs::no_job_of_that_crowd_waits_long_for_a_lucky_fence`

**How it shows.** The story may take a quarter longer than its median in peace, which comes to 565 s. It takes 703 s. Given that long, it is clean, and no job outlasts its user's patience. The test passed when N693 was fixed, and has failed since that was merged with other fixes.

**Cause.** Not found. With its users 0 to 4 ms late, the story takes 423, 396, 452, 543 and 597 s in peace. In the storm it takes 507, 540 and 703 s, for 0, 2 and 4 ms.

**Tried.** Only those measurements. The test's limit and seed are as they were.

Since J11's fix changed the messages, that story ends in time, and its test is no longer expected to fail. Nothing was mended for it, so the bug stays open, and no test shows it now.
