# V5 `fetch --out heads.nc` wrote NumPy's format

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_requests.py::test_a_name_that_promises_another_format_is_refused_and_nothing_is_written`, `tests/test_requests.py::test_a_dot_that_names_no_format_is_no_extension`

**Cause.** Only `.zarr` was looked for, and only by `fetch` and `simulate`.

**Fix.** `options/names.rs` refuses another extension than the one that is written, before any work: in `fetch`, `solve`, `series`, `batches`, `simulate`, `gallery` and `import`.
`modflow.solve(hds=)` does the same. A list of foreign formats would always lack one, so any short word after the last dot counts. A number or a date does not.
