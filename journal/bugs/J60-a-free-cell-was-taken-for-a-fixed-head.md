# J60 A free cell was taken for a fixed head in an edited copy

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_edits.py::test_nor_is_one_between_fixed_heads_taken_for_one_of_them_in_an_edited_copy`

**How it showed.** A time step on a layered model's edited copy put a free cell between fixed heads at its steady head, 7.7 m off.

**Cause.** Edited rows are no tile, and had forgotten their roles. A row of one power of two was taken to be fixed ([N95](N95-a-time-step-moved-fixed-heads.md)).

**Fix.** Edited rows list their fixed heads in their annex, and pass the list on to their own copies. A copy that an earlier format stored has none. A step on it is refused if it would move such a row, since it cannot be known to be right.
An `aquifer.npz` needs no list: its load gives that row to fixed heads alone, and no edit may change a row of one entry.

**Cost.** A few bytes for each fixed head of an edited copy.
