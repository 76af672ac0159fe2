# S8 Under the shipped systemd unit no Zarr can be written

Status: open

Tests: `tests/test_systemd.py::test_under_systemd_workers_write_heads_as_zarr`

**How it showed.** `fetch --out …/heads.zarr`, to a folder that the user `freewheel` owns, fails with "Read-only file system". By reading, `ProtectHome` and `PrivateTmp` also hide any store under `/home` or `/tmp`.

**Cause.** `deploy/freewheel-worker@.service` has `ProtectSystem=strict` and no `ReadWritePaths`.

**Proposed fix.** Keep the sandbox. Put a `ReadWritePaths=` line in the unit and a step in operating.md, and say so in the error. The test must then write to the folder that they name.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
