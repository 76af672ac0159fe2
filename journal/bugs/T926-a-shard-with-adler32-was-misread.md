# T926 A sound shard with Shuffle and Adler32 was misread

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_sound_stores_are_read_whatever_stands_before_a_checksum`

**How it showed.** In shards of over 16 MiB the certified heads were 7.7e32 m off.

**Cause.** The partial decoder of `zarrs` read four bytes too many.

**Fix.** That of [T921](T921-checksums-of-large-chunks-were-not-checked.md).

**Cost.** None.
