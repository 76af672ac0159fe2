# N746 After a staggered start, archived results of edited models are neither read nor repaired

Status: fixed

Found by: an independent test of the operator's tools.

Tests: `tests/test_archive.py::test_archived_results_of_edited_models_are_read_and_repaired_after_a_staggered_start`

**How it showed.** The whole cluster stopped, and its machines came back more than 2 s apart. `fetch` and `verify` of an archived job on an edited model timed out, until another job was archived or the coordinator changed. Lost copies were not made again: three disks were replaced one after another, 30 s apart, and the result was gone.

**Cause.** A coordinator that waits for more machines gives orders already, and drew up the archive's list before any stand-in had been chosen. It drew it again only when the index changed. So the list named models that rested, of which the leads had no placement.

**Fix.** The list and the cares are drawn up again whenever the stand-ins are chosen.

**Cost.** None.
