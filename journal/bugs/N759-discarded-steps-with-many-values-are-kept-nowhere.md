# N759 `series --table --discard` deletes steps whose values are stored nowhere

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_retention.py::test_values_too_many_for_the_cluster_outlast_their_command_and_its_start`

**How it showed.** Time steps observed 6,400 cells each. The command was interrupted after 8, and the next night's `--keep-last 1` deleted their start. The same command then had no way to those values, and there was no table.

**Cause.** The cluster keeps what was observed of a discarded member only if that is under 77 kB and etcd has room, and discarded it either way. The table was only in the command's memory until the end.

**Fix.** Each step's row is on the disk, in a hidden folder beside the table, before the step may be discarded. The next run reads them, and they go once the table is whole. Putting the discards off until then would not do: steps wait for those before them to be discarded.

**Cost.** One small file and its `fsync` for each step. A table that goes to a stream has no such place.
