# N141 A spreadsheet's failed formula was taken for a comment

Status: fixed

Found by: reading a list of links in 42 of the forms that spreadsheets give it.

Tests: `tests/test_text_files.py::test_a_formula_that_failed_is_no_comment`

**How it showed.** The line `#N/A,1` in a list of links was passed over, and the graph was ranked without that link.

**Cause.** Any line that began with `#` was a comment.

**Fix.** A spreadsheet's error values are data, and so are refused with their line.
