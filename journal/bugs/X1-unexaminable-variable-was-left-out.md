# X1 A variable whose folder could not be examined was left out

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `tests/test_confinement.py::test_a_link_that_leads_nowhere_is_an_error_and_not_an_absent_variable_or_chunk`, `crates/layered/src/location/directory.rs::a_file_that_is_there_is_not_absent_because_opening_it_missed_it`

**How it showed.** `recharge` was a link to a folder that was not mounted, or one `stat` of it failed. The model was certified without recharge.

**Cause.** The listing asked `is_dir()`, which is false on any error.

**Fix.** A name's kind comes with the listing, and any error in examining it is passed on. A file is absent only if no link on its way leads nowhere, and if the store itself has not been removed.
The test fails on `9350df9`. The review's reproduction, which also injects `EIO` and `ESTALE`, gets no wrong answer.

**Cost.** Any link that leads nowhere or [out of the store](S1-a-store-read-any-file.md) is an error, even if it is no variable.

**Attempt to break it.** An independent review reran the reproduction. By reading, a file that one `open` missed was taken for absent even when the next look found its name, as on a network's file system that is behind.
It is now opened again, and is an error if it stays so. For a file that every look misses, see [X2](X2-any-404-was-absence.md).
