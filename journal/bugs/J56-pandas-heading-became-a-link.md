# J56 pandas' heading became a link

Status: fixed

Found by: reading the manual, which admitted it.

Tests: `tests/test_places_and_gaps.py::test_a_first_line_that_may_be_pandas_heading_is_not_taken_for_a_link`

**How it showed.** `DataFrame(links).to_csv(index=False)` begins with `0,1`. That was read as a link, and a certified rank was 5.98 for 1.00.

**Cause.** A first line of numbers was data.

**Fix.** The bytes cannot tell which is meant, so a table that begins so is refused, with the one line that settles it. That holds for commas, semicolons and tabs.

For spaces and byte-order marks, see [N587](N587-pandas-heading-with-spaces-or-a-mark.md).
