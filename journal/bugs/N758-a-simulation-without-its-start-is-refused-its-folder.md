# N758 A sent simulation whose start was deleted is refused its own folder

Status: open

Found by: an independent test of N740's fix.

Tests: `tests/test_lingering_faults.py::test_a_sent_simulation_keeps_its_folder_once_its_start_is_deleted`

**How it shows.** `simulate --send --from-job J --out DIR --discard`, the same without `--discard`, and `delete --job J`. Each later run with `--discard` is told that its last file "is from another simulation", and to remove it. Without `--discard` it goes on. Format 10 refused too, with the true reason.

**Cause.** Once the start is gone the run's claim has no inputs, so `guards` allows only the very same bytes, and the first run's last step has others than the file.

**Tried.** Nothing, for want of time.
