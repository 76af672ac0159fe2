# U7 A blank `row` pumped from every row

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_requests.py::test_null_is_never_all`, `tests/test_requests.py::test_a_blank_from_a_table_is_refused_by_name_in_python`, `tests/test_requests.py::test_json_is_read_as_windows_and_tables_write_it`

**Cause.** Serde takes `null` for a field that is left out, and a limit that is left out is none.

**Fix.** `edit/written.rs` refuses it in every zone, edit, capacity, conductivity and window, and the message has its path. Python names a NaN, `pandas.NA` or masked value in the same way.

We wrote such nulls ourselves. So a stored plan is read without them, and the name of a derived model is still hashed with them, or an old job's key could not be repeated.

A simulation's `keep: null` still keeps every step. The API has always answered so, and it changes no head.
