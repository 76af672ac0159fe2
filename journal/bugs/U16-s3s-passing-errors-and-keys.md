# U16 A passing error of S3 ended a command, and a key with `@` was refused

Status: fixed

Found by: an independent review, with files as other programs write them.

Tests: `tests/test_saved_stores.py::test_a_passing_refusal_of_an_object_store_is_outlasted_and_a_key_may_have_an_at_sign`

**How it showed.** One `400 RequestTimeout` ended `seal` at once. A prefix with an address in it was refused as credentials.

**Cause.** `object_store` repeats by status, and no 400. We looked for `@` in the whole name.

**Fix.** The codes that Amazon's own clients repeat are handed on as 503. `@` is refused only in the bucket, or after a bucket with a colon, since a secret may have a slash in it. It was tested against a server on this machine only.

**An independent attempt.** Stores under keys with a space, `+`, `=`, `%20`, `#`, `@`, `:` and an accent were sealed and checked, one of them through `SlowDown` and `RequestTimeout` on reads, writes and listings. Nothing was found.
