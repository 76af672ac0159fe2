# N862 A heading that is a comment costs the first link

Status: fixed

Found by: an independent test.

Tests: `tests/test_link_headings.py::test_a_heading_that_is_a_comment_does_not_cost_the_first_link`

**How it showed.** `numpy.savetxt(header='from,to')` writes `# from,to`. With the truthful `--heading yes`, the first link was dropped.

**Cause.** The option meant the first line that is no comment.

**Fix.** Under a comment, `yes` is refused for a line of two numbers, unless it is pandas' `0 1` or `1 0` and no comment is a known heading.

**Cost.** None. With no option, `0 1` under a comment is still a link, since published graphs begin so. That is wrong for pandas' heading under a comment, which needs `yes`, as the manual now says.
