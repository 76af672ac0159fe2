# M7 `modflow.solve` took files that were cut short

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_modflow_reader.py::test_a_file_that_is_cut_short_anywhere_within_a_block_is_refused`, `tests/test_modflow_reader.py::test_what_we_are_not_sure_to_read_as_modflow_does_is_refused`

**How it showed.** A list that ended in the middle of a rate was solved and certified, and a file that ended after a `BEGIN` line hung FloPy.

**Cause.** Nothing asked for an `END`, and FloPy read the files before any check of ours.

**Fix.** [Our own reader](M5-reader-misread-valid-files.md) needs every block closed, and every array whole, before anything is solved. The test cuts nine files at every byte within a block. The three that were tried on 9350df9 fail there, and the review's reproduction is gone.

**Cost.** None. A file that is cut between two blocks, or a list in a file of its own, may still be valid, for MODFLOW too.

**Attempt to break it.** An independent review read the parser, and ran the reproduction again. Its [new mutations](M5-reader-misread-valid-files.md) include files cut at random places. None hung.
