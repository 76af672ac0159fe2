# T928 Marks of folders failed every export

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_marks_of_folders_are_no_strays_of_an_export`

**How it showed.** At a server that lists folders as empty objects, `head/c/0` was "not this export's".

**Cause.** `object_store` drops a key's last slash, so a mark looks like a file.

**Fix.** A listed name is a stray only if nothing is listed under it, and there is an object by that name.

**Cost.** One request for each mark of an empty folder.
