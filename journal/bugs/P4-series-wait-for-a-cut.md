# P4 Batches and simulations wait for a cut between sites that plain jobs go round

Status: open

Tests: `tests/test_detours.py::test_a_batch_goes_round_a_cut_between_the_coordinators_site_and_another`

**How it showed.** The coordinator's site and one other cannot reach each other, and the third reaches both. A batch submits none of its members, and a simulation stops after its first step. Both say `running`, with no obstacle.

**Cause.** The feeder runs beside the coordinator as an ordinary client, and calls each block's home directly (`api/src/client/commission.rs`). Only the workers' own letters take detours.

**Proposed fix.** Let a worker's client pass a call through a third worker, which mends P3 and P10 too. Show a wait of some seconds as the series' obstacle.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test shows the batch.

**Also seen.** In [the outside check](../../docs/promises.md#the-outside-check) at `53ee90c` (`sick`, seed 27011101), a batch waited while the coordinator was cut from one worker of its own site. The test lacks that case.
