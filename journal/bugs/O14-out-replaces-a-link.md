# O14 `--out` replaced a link, and opened a private file to all

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_writing.py::test_a_link_is_written_through_and_a_private_file_stays_private`, `tests/test_writing.py::test_standard_output_is_never_replaced_and_takes_a_table`

**How it showed.** The link's target kept the old values under status 0, and a file of mode 600 became 644.

**Cause.** The writer followed the link to check it, and renamed over the link itself.

**Fix.** `Draft` (`model/src/draft.rs`) is now the one way to write a plain file. It resolves the place once, keeps the owner and the mode, and never replaces a device or a descriptor. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review wrote through a link to a file of mode 640 and a link to nothing yet, to a loop of links, and a table to a named pipe and to `/dev/stdout`. The loop was refused, and the rest did as they should.
