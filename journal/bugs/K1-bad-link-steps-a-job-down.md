# K1 A link that turns slow or lossy makes a job step down

Status: open

Tests: `crates/strategy/tests/jobs/pace.rs::a_snapshot_that_shows_a_great_gain_condemns_no_method`, `tests/test_bad_links.py::test_links_that_turn_lossy_make_no_job_step_down`

**How it showed.** A basin is certified by `grid-tiers` in 0.5 s. The links between sites then become congested, or lose 3% of packets, and the same job steps down. In one run none of 88 jobs stepped down in peace, and 4 of 26 on lossy links. The check of the promises found it again, as P5.

**Cause.** A lap is a round that took the link's least ever round trip (`coordinator/vigil.rs`). A round needs only some letter from each source, however old. Blocks that spin while they wait inflate the cost, and the verdict is fixed at the call (`pace.rs`).

**Proposed fix.** Let a job step down or give up only on a verdict from a run that was calm from its start. Count laps by the present age of what arrives.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test in the lab failed in two runs of three. The other shows only that the verdict is fixed at the call, and fails every time.

**Perhaps the same.** In [the outside check](../../docs/promises.md#the-outside-check) at `53ee90c` (`coordinators`, seed 27011110), two jobs stepped down just after the coordinator's disk had hung, under a load of about 210 and with no fault of a link.
That has not been reproduced, so it has no test of its own. A fix must cover it, or it must be given a number.
