# N587 pandas' heading became a link with spaces, quotes or a byte-order mark

Status: fixed

Found by: a review of the fix of J56.

Tests: `tests/test_places_and_gaps.py::test_nor_is_it_with_spaces_or_a_mark`

**How it showed.** `to_csv(index=False)` with `sep=" "`, with `quoting=1`, or sorted and with `encoding="utf-8-sig"`, gave certified ranks with one link too many.

**Cause.** J56 took such files for those of other programs.

**Fix.** A first line of `0` and `1` is refused however it is parted. For the one exception, see [N588](N588-a-heading-that-closes-a-ring.md).

**Cost.** A list with spaces whose first line really is the link `0 1` now needs a heading or a comment above it.
