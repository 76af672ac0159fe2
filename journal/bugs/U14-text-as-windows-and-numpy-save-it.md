# U14 Text was refused as Windows and NumPy save it

Status: fixed

Found by: an independent review of other people's files and programs at `c3f1440b`.

Tests: `tests/test_text_files.py::test_a_system_is_the_same_however_it_was_saved`, `tests/test_text_files.py::test_links_are_the_same_however_they_were_saved`, `tests/test_text_files.py::test_a_link_in_doubt_is_quoted`, `tests/test_requests.py::test_json_is_read_as_windows_and_tables_write_it`

**How it showed.** JSON, Matrix Market and links with a byte-order mark were refused, by a message that did not name it. So were `"row": 4.0`, and links from `numpy.savetxt`.

**Cause.** Each reader took bytes for UTF-8, and only digits for a whole number.

**Fix.** Text with a mark is decoded before it is read, and a float that is whole is an index. Matrices, vectors and links may also have bare carriage returns, Fortran's leading space and its
exponents with no letter. Links may have semicolons, quotes and a heading, and a vector may be a bare column. A line that is refused is quoted.

**Still refused, with the reason.** An index that has lost digits (`1.23457e+06`), a decimal comma, a heading such as `target,source`, and a matrix or vector whose last number has nothing after it, since that may be cut short.

**An independent attempt.** About 35 forms of matrices, vectors and links, from SciPy and pandas, found [N183](N183-gaps-in-a-vector.md).
