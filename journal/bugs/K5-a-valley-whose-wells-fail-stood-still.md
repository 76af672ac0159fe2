# K5 A valley whose wells fail stood still for over a minute

Status: fixed

Found by: not recorded. It was known before, and was listed by the independent review of failures that were already known at `9350df9`.

Tests: `tests/test_several_solutions.py::test_blocks_agree_on_which_wells_fail_when_some_must`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** About one job in 20, on a valley of 2,304 cells in 9 blocks, stood still for a minute and was then started again.

**Cause.** Blocks disagreed on which wells had failed, which is [H1](H1-the-province-stood-still.md). The verdict was slow because blocks at rest make a round a second.

**Fix.** H1's, so that there is no standstill to judge. The test fails on 9350df9, and the review's reproduction is gone. Patience is still counted in rounds.

**Cost.** See H1.

**Attempt to break it.** See H1's. None of an independent review's 18 runs on new valleys of one layer stood still. With two layers some [did not settle](N13-wells-under-a-dry-layer-do-not-settle.md), and the slowest of those was certified in 12 s.
