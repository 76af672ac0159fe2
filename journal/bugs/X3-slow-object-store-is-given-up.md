# X3 A slow but working object store is given up

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `tests/test_slow_stores.py::test_a_chunk_that_takes_over_two_minutes_to_come_is_read`, `tests/test_claims.py::test_what_a_slow_object_store_has_taken_is_not_written_again_when_the_writer_dies`, `tests/test_slow_stores.py::test_a_model_whose_chunk_takes_over_five_minutes_to_come_is_solved`, `tests/test_slow_stores.py::test_a_chunk_that_takes_over_four_minutes_to_write_is_written`, `crates/client/src/advancing.rs::slow_work_and_those_who_queue_behind_it_go_on_while_work_that_hangs_beside_them_is_given_up`, `crates/client/src/advancing.rs::work_that_hangs_with_a_turn_is_not_excused_by_waiting_for_another`, `crates/client/src/patience.rs::a_first_try_that_outlasts_all_patience_is_followed_by_another`

**How it showed.** A load whose one chunk came steadily over 80 s failed after 60 s. An export whose PUTs took 0.1 s each, with 1,600 chunks in a block, failed after 120 s and said that a worker "gave the wrong bytes". Each new try wrote the same chunks again from the first.

**Cause.** The client's limit of 30 s was on a whole request, and the worker's of 120 s on a whole order. The worker's own error was dropped.

**Fix.** A read is limited in its silences. An upload, during which a server says nothing, gets 30 s and a second more for each 10 kB. An order begins no chunk after 5 s, and gives back the rest, which the client orders again.
The worker's error is passed on. The first two tests fail on `9350df9`, and in the review's reproduction both the export and the read finish.

That left two limits on the whole: 300 s for any call, and 240 s for an order. Both are gone. Each request has a *pulse* of its own (`layered/src/pulse.rs`), which beats as a file is read or written, and the worker gives the request up only
when that has been still for 240 s (`client/src/advancing.rs`). Waiting for an object store, for another worker or for a turn is not standing still, since each of those is limited in the same way. A block's upload is limited in its silences too.
A client's patience now counts from about its first failure, so that a long try still leaves time to ask another worker. The third and fourth tests fail on `6996431`. The tests of work that hangs use no store.
By hand, with a quick clock, a `solve` whose read of one chunk never returned ended after two tries with "the work has not advanced for 240 s".

**Cost.** A worker whose way to the store hangs is passed over after 240 s, and no longer 120. A file of over 4 MB is synced as it is written.

**Attempt to break it.** An independent review read the first part for an order that could be given back for ever, and ran the tests. An order that gets its turn always writes a chunk. It found nothing. The first test lost only its mark of an expected failure. Another review looked in the second part for a call that never ends, with a quick clock. A store that stops in the middle of a chunk ended `solve` after 87 s, and one that never answers a write
ended `simulate` after 68 s. A relayed call to a paused worker ended after 9 s. By reading, an export's work, which goes on after its answer has begun, is watched too. The third and fourth tests fail on `6996431`, and the proxy's new delay loosens nothing.
