# T1304 pandas' heading `1,0` was read as a link

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_link_headings.py::test_an_ambiguous_first_line_is_read_as_the_user_says`, `tests/test_link_headings.py::test_every_command_that_reads_links_takes_the_flag`

**How it showed.** A table's two columns were turned round and saved by pandas. The ranks were certified with one link too many.

**Cause.** Only `0 1` was suspected of being a heading.

**Fix.** That of [N588](N588-a-heading-that-closes-a-ring.md).

**Cost.** Any other two numbers are a link, so a heading such as `1,2` needs `--heading yes`, and nothing asks for it. To ask would refuse nearly every bare list.
