# N666 A filter whose type is written `<u1` is refused

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_saved_stores.py::test_every_usual_codec_is_read`

**How it showed.** zarr-python keeps a filter's type as the user wrote it, and reads it back. We said that it is not supported.

**Cause.** Only NumPy's own spelling, `|u1`, was known.

**Fix.** Every mark of order that means the same bytes is taken.
