# T405 A member's name acted as a terminal's code, and as a formula

Status: fixed

Found by: an independent test of a shared cluster.

Tests: `tests/test_users_text.py::test_a_members_name_has_no_control_characters`, `tests/test_users_text.py::test_no_name_in_a_table_is_a_formula`, `tests/test_users_text.py::test_the_control_characters_of_a_path_are_shown_as_escapes`, `tests/test_users_text.py::test_a_members_path_makes_no_line_of_its_own`

**How it showed.** `batches ID` printed another user's names with their control codes, so a failed member could look certified. `--table` wrote `=1+1` as it was.

**Cause.** Only `/` and NUL were refused in a member's name, and nothing was escaped on the way out.

**Fix.** Such a name is refused, like a model's or a key. All that the command prints for people shows control characters as escapes, since paths, messages and names that are already stored may have them too.
In a table, text that a spreadsheet would carry out gets an apostrophe before it. A number such as `-5` does not.

**The first fix cleaned only the finished text**, so a path's newlines and plain colours passed, as an independent test found. The messages of jobs, members, batches and simulations are now each made one plain line
before they go into a report. A command's own error, on standard error, may still have several lines.
