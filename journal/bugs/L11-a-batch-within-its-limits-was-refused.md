# L11 A batch within its limits was refused

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_requests.py::test_a_batch_whose_file_is_just_within_the_limit_is_taken`

**How it showed.** 10,000 wells in 458 kB of JSON were refused as over 768 kB.

**Cause.** The limit is held against the stored plan, which had every `null` and empty list.

**Fix.** `SeriesPlan::text` leaves those out, and writes each number in its shortest form. `-500.0` for `-500` alone would put a compact file of 766 kB over the limit.
