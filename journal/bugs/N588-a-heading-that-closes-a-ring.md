# N588 pandas' heading is taken for a link where the other links leave just that gap

Status: fixed

Found by: a review of the fix of J56.

Tests: `tests/test_places_and_gaps.py::test_nor_is_it_where_it_would_close_a_ring`, `tests/test_link_headings.py::test_an_ambiguous_first_line_is_read_as_the_user_says`

**How it showed.** pandas saves the links `1 2` and `2 0` with spaces or a byte-order mark, under its heading `0 1`. They are solved as a ring of three.

**Cause.** A spreadsheet saves that ring as the very same bytes, and U14 requires that to be read.

**Tried.** No reader can serve both. The line is now a link only if the rest are sorted, lead to page 0 but not on from it, and lead from page 1 but not to it.
The heading of columns that were picked from a wider table, such as `1,2`, cannot be told from a link at all.

**A second attempt.** A spreadsheet puts no number in quotes, so `"0","1"` is now always refused. With spaces or a mark alone, one file has two right readings. To refuse it would undo U14, whose ring has just those bytes.

**Fix.** The user says which. A first line of `0 1` or `1 0` is refused, with any separator, until `--heading` is given. The guessing is deleted.

**Cost.** A bare list that begins so needs one flag. That includes the ring of U14, whose test now gives it.
