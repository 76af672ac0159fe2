# N762 `verify` fails obscurely between builds of different formats

Status: fixed

Found by: an independent test of J95's fix.

Tests: `tests/test_lone_cells_and_basins.py::test_a_check_of_another_build_is_refused_as_such`

**How it showed.** The new command on a running cluster of format 10 said "some blocks were not counted", which reads as lost data. The old command on a new cluster said "Hit the end of buffer".

**Cause.** A check and its tally are binary, and both have changed. Nothing compared the builds.

**Fix.** Both sides refuse, and say to use the workers' build. Putting the new fields last was tried first, and the tallies still could not be read. The test shows the worker's refusal; the client's was seen with `6593cca4`'s workers.

**Cost.** None.
