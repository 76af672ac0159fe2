# X2 A gateway's 404 was taken for absence

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `tests/test_confinement.py::test_a_gateways_404_is_not_an_absent_chunk`, `tests/test_claims.py::test_a_gateways_answer_is_not_taken_for_an_empty_place`, `tests/test_confinement.py::test_a_chunk_that_is_listed_is_not_absent_whatever_the_server_says_of_it`, `tests/test_confinement.py::test_the_marks_of_folders_at_an_object_store_are_no_lost_chunks`

**How it showed.** A chunk that got a gateway's 404 was read as fill, and the heads were certified 2 m wrong. An export whose first listing got a 404, or a page of HTML, wrote over a finished store.

**Cause.** Every 404 was absence, and any XML was a listing.

**Fix.** An object is absent only if the server says `NoSuchKey`. A 404 to HEAD, which has no body, is asked again with GET. A listing must be a `ListBucketResult` (`location/answers.rs`), and one that fails is an error.
An export also asks for `zarr.json` by name, and [claims its place](G8-export-held-other-heads.md). Both tests fail on `9350df9`, and the review's reproduction now finds all three cases sound.

**Cost.** One more request when the size of an absent object is asked. A server whose 404 has no code cannot be used.

**Attempt to break it.** An independent review had the server list a chunk, and then answer `NoSuchKey` for it. The model was certified without it and with no warning, and `seal` recorded it as left out. The same came of `ENOENT` in a folder, injected with `strace`.
A load and a seal now refuse a chunk that is listed and not found. The marks of folders, which some tools leave at an object store, are still passed over.
A second review read that change, and had a listed chunk denied in stores of Zarr 2 and 3. `solve` and `seal` refused each.
