# T921 Checksums of chunks over 16 MiB were not checked

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_the_checksum_of_a_large_chunk_is_checked`

**How it showed.** One bit flipped in a large chunk with CRC32C. zarr-python refused it, and we certified heads 0.18 m off.

**Cause.** Large chunks are decoded in part, and `zarrs` then strips a checksum unread.

**Fix.** All four checksums are now filters of ours, as CRC32 was, and those always decode all that they cover.

**Cost.** An uncompressed chunk with a checksum is read whole. Shards are still read by their inner chunks.
