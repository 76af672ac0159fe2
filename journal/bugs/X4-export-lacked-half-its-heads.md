# X4 An export over machines that did not share the place ended with 0

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `tests/test_claims.py::test_tries_that_were_begun_at_places_of_one_name_do_not_add_up_to_a_store`, `tests/test_claims.py::test_a_store_that_lacks_a_chunk_is_not_finished`

**How it showed.** Two machines saw different places by one name. After a failed try that each had begun, the third ended with 0, and half the heads were NaN.

**Cause.** The marker was the same in every try, and nothing looked whether the recorded chunks were there.

**Fix.** The marker's name has a random nonce, which `Begin` returns and every order carries. Before `zarr.json` is written, the heads are listed and held against the records: none may lack, but for other sites' under `--by-site`, and there may be no others.
Both tests fail on `9350df9`. The review's reproduction finds no such store on four clusters.

**Cost.** One listing of the heads at the end of an export.

**Attempt to break it.** An independent review read the nonce's way through `Begin`, the orders and `--by-site`, and ran the tests. Its [exports under kills](G8-export-held-other-heads.md) finished no store that lacked a chunk. It found nothing.
