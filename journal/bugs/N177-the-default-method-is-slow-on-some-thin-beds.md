# N177 The default method is slow on some stacks of thin beds

Status: open

Found by: [an independent review](../review-of-one-answer.md).

Tests: `tests/test_terrains.py::test_a_hard_stack_of_thin_beds_needs_no_restart`

**How it shows.** The models have dozens of convertible beds of sand and clay, under an infiltration pond. Of ten at 20,000 cells, one starts again in one block, and is certified after 100 sweeps and 27 s.
In 12 blocks it was still at 0.4 after 73 sweeps. The only one that was tried at 200,000 cells was at 0.35 after 41 sweeps and 90 s. No wrong answer is given.

    bench/other-terrains --seeds 107:108
    bench/other-terrains --seeds 307:308 --cells 200000 --ways cut

**Cause.** Every column is in the region of the local solves, and still each bed drains as a slow front. Why Newton's steps gain so little there is not traced.
