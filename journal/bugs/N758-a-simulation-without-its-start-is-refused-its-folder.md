# N758 A sent simulation whose start was deleted is refused its own folder

Status: fixed

Found by: an independent test of N740's fix.

Tests: `tests/test_lingering_faults.py::test_a_sent_simulation_keeps_its_folder_once_its_start_is_deleted`

**How it showed.** `simulate --send --from-job J --out DIR --discard`, the same without `--discard`, and `delete --job J`. Each later run with `--discard` is told that its last file "is from another simulation", and to remove it. Without `--discard` it goes on. Format 10 refused too, with the true reason.

**Cause.** Once the start is gone the run's claim has no inputs, so `guards` allows only the very same bytes, and the first run's last step has others than the file.

**Fix.** A file that takes a discarded step's place inherits that step's receipt. It may now give way to bytes that the folder has a receipt for from the same job and plan, since those are that very step.

**Cost.** None. Another cluster's job with the same number has other bytes, and so no such receipt.
