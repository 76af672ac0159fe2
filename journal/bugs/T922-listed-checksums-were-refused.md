# T922 Sound stores with listed checksums were refused

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_sound_stores_are_read_whatever_stands_before_a_checksum`

**How it showed.** Fletcher32 after a compressor was called invalid, and the CRC32C of `numcodecs` not supported.

**Cause.** `zarrs` misses the last byte of an odd length, and knows CRC32C only by Zarr's own name.

**Fix.** That of [T921](T921-checksums-of-large-chunks-were-not-checked.md).

**Cost.** None.
