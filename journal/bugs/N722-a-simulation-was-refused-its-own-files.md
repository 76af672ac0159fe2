# N722 A simulation was refused its own files

Status: fixed

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_a_simulation_is_not_refused_its_own_files`

**How it showed.** After a discarding run's files were removed, a simulation with `--from-heads` and no `--discard` was refused that folder at every run but its first.

**Cause.** N698 took any receipt that names no discarder for one of format 9, and gave it to a discarder of the same data.

**Fix.** A receipt says if it was written without `--discard`, and is then nobody else's.

**Cost.** One more field in such receipts.
