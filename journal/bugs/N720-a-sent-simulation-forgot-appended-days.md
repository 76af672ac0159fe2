# N720 A sent simulation forgot the files of appended days

Status: fixed

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_a_sent_simulation_remembers_the_files_of_appended_days`

**How it showed.** From its third growth on, a daily `simulate --send --discard --out DIR` solved its whole history again, or was refused if its `--from-job` had been deleted.

**Cause.** A sent step was signed with the grown store's origin, and looked for by that of the model as first loaded.

**Fix.** Both use the model as first loaded.

**A limit.** Receipts that were written with the grown origin still do not count. Such a history is solved once more, which needs its start.

**Cost.** None.
