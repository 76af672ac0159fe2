# N698 Another simulation wrote over the discarded steps in a folder

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_rival_simulations.py::test_nothing_else_writes_over_the_discarded_steps_in_a_folder`

**How it showed.** After `simulate --out heads --discard`, any other `simulate` or `series` with `--out heads` replaced `0.npy` and the rest, which were the only copies. Python writes such folders only as scratch.

**Cause.** Receipts were read only to spare work.

**Fix.** A receipt names the simulation that discards, by its data as first loaded, its options and its start. Before anything is begun, both commands refuse to replace an intact file with another simulation's receipt. `simulate` asks again of a file that has appeared since.

**A limit.** Receipts of format 9 do not say whether a step was discarded, so they count once their simulation has run again. The files of a `series` may still be replaced, as a nightly forecast does, and so may a single file that is given by name.

**Cost.** A script that sends several discarding simulations to one folder must remove the files between them.
