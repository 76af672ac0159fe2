# N723 The files of `simulate --here --discard` are not guarded

Status: open

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_the_discarded_steps_of_a_run_here_are_guarded`

**How it showed.** Any other simulation with the same `--out` replaces them. So it does a steady model's `0.npy`.

**Cause.** Neither gets a receipt.

**Tried.** Only read. Signing them is one line, but `--here` loads the store anew each time, so a store that has grown would be refused its own folder. It needs receipts that go by the data up to each step, as N724 does.
