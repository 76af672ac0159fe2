# T927 A cut listing was sealed as the whole store

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_a_listing_that_is_cut_with_no_token_is_refused`

**How it showed.** `seal` covered 1,025 of 1,182 files, and succeeded.

**Cause.** `object_store` takes a page with no token for the last, whatever `IsTruncated` says.

**Fix.** Such a page is an error, in every listing.

**Cost.** None.
