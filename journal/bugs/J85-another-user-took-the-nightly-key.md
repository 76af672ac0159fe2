# J85 Another user took the nightly key

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_tokens.py::test_each_user_has_keys_of_their_own`, `tests/test_tokens.py::test_a_key_that_was_recorded_without_its_user_is_still_that_users`

**How it showed.** Two users ran the manual's nightly command, whose key is the date. The second was refused.

**Cause.** Keys were the whole cluster's.

**Fix.** A worker adds the user's name to a key as it comes in, and takes it off where a job is shown. So jobs, uploads, tombstones and the archive's index keep users apart, each as it was. A record of format 8 or earlier answers to its owner's form of its key.
Refusing another's key only on the same model was not chosen: anybody could still have taken a model's next night.

**Cost.** Another user's key makes a job of one's own, where it was refused with 403. Only the cluster's own token can repeat another's submission. A user's keys `K` and `K~NAME`, with their own name, are one.
