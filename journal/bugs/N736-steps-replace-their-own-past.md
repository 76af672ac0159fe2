# N736 A series' steps replace the discarded ones that they go on from

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_steps_do_not_replace_the_discarded_ones_that_they_go_on_from`

**How it showed.** A second year of `series --out DIR --discard` started from the first one's last step. Its files had the same names, and replaced the only copies of the first year.

**Cause.** A series' files are not guarded, since each night's forecast is meant to replace the last.

**Fix.** A series whose start has a receipt in the folder is refused if it would replace an earlier discarded file. One that starts elsewhere, as a forecast does, still replaces them.

**Cost.** It reads those files once.
