# N177 The default method is slow on some stacks of thin beds

Status: fixed

Found by: [an independent review](../review-of-one-answer.md).

Tests: `tests/test_terrains.py::test_a_hard_stack_of_thin_beds_needs_no_restart`

**How it shows.** The models have dozens of convertible beds of sand and clay, under an infiltration pond. Of ten at 20,000 cells, one starts again in one block, and is certified after 100 sweeps and 27 s.
In 12 blocks it was still at 0.4 after 73 sweeps. The only one that was tried at 200,000 cells was at 0.35 after 41 sweeps and 90 s. No wrong answer is given.

    bench/other-terrains --seeds 107:108
    bench/other-terrains --seeds 307:308 --cells 200000 --ways cut

**Causes.** In one block, a local step that was too long was cut cell by cell, which tore its columns apart, and only the few worst columns were then solved again.
In several, a dry coarse point moved by metres, and wet cells on the neighbours' rings followed it.

**The fix** is in [the journal](../dry-ground.md). Such stacks still take 40 to 80 sweeps, and each costs over ten times the province's.
