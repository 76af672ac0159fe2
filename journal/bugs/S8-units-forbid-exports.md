# S8 Under the shipped systemd unit no Zarr can be written

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_systemd.py::test_under_systemd_workers_write_heads_as_zarr`

**How it showed.** `fetch --out …/heads.zarr`, to a folder that the user `freewheel` owns, fails with "Read-only file system". By reading, `ProtectHome` and `PrivateTmp` also hide any store under `/home` or `/tmp`.

**Cause.** `deploy/freewheel-worker@.service` had `ProtectSystem=strict` and no `ReadWritePaths`.

**Fix.** The sandbox stays. The unit lets workers write under `/data`, as the documents' examples do, and operating.md has the step that gives it to them and the lines that add other folders.
`/tmp` and `/var/tmp` are now empty and read-only, since an export to a private one would be lost. `/home` is hidden in a way that `BindPaths=` can open. `ProtectHome=tmpfs` was tried for that, but systemd 252 left it writable.
An error that the sandbox may have caused names the cure (`layered/src/location/sandbox.rs`). The test, under a real systemd, exports to the documented place, is refused in three others, and then applies the documented cure.
It has another folder for `/data`, which it could make only in the computer's own root. It fails on `9350df9`, and the review's reproduction now passes.

**Cost.** A worker may write under `/data`, wherever its user may. Its temporary files go to `/var/lib/freewheel`.

**Attempt to break it.** An independent review reran the test and the reproduction under systemd, and otherwise only read the unit and the advice in errors. It found nothing. The rewritten test is stricter: the export must succeed, where before one message had to be absent.
