# N701 Commands quit while one machine of two was down, whatever their patience

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_awaiting_machines.py::test_commands_outlast_the_absence_of_one_machine_of_two`

**How it showed.** `modflow --on-cluster --patience 120` ended 17 s after a worker was killed: "site site0 has 1 usable machines, and data must be on 2". So did `submit` with a vector or a night, and `simulate --send`, which `layered.solve` uses.

**Cause.** The coordinator gives up an upload that cannot be stored, and says so as it does of a full disk. Clients took that as final.

**Fix.** A load, a submission and a sent step begin again until their patience ends. The API still answers 507, since the upload is gone and asking again would not do.

**Cost.** Where the machine never returns, the refusal comes later by `--patience`.
