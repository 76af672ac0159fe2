# N545 A what-if ran with another what-if's set-up

Status: fixed

Found by: an independent test.

Tests: `tests/test_what_ifs.py::test_the_same_lens_in_another_block_gets_a_set_up_of_its_own`

**How it showed.** After a job with a lens in one block of a uniform model, one with the same lens a block further took 20 times the sweeps, or stepped down.

**Cause.** The mark of a job's matrix was the sum of its blocks' marks, which do not say where they lie.

**Fix.** It is the hash of the blocks' numbers with their marks.

**Cost.** None.
