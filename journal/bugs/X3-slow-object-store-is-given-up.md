# X3 A slow but working object store is given up

Status: open

Tests: `tests/test_slow_stores.py::test_a_chunk_that_takes_over_two_minutes_to_come_is_read`, `tests/test_claims.py::test_what_a_slow_object_store_has_taken_is_not_written_again_when_the_writer_dies`, `tests/test_slow_stores.py::test_a_model_whose_chunk_takes_over_five_minutes_to_come_is_solved`

**How it showed.** A load whose one chunk came steadily over 80 s failed after 60 s. An export whose PUTs took 0.1 s each, with 1,600 chunks in a block, failed after 120 s and said that a worker "gave the wrong bytes". Each new try wrote the same chunks again from the first.

**Cause.** The client's limit of 30 s was on a whole request, and the worker's of 120 s on a whole order. The worker's own error was dropped.

**Fix, of the cases above.** A read is limited in its silences. An upload, during which a server says nothing, gets 30 s and a second more for each 10 kB. An order begins no chunk after 5 s, and gives back the rest, which the client orders again.
So the worker's limit, now 240 s, is in effect on one chunk. The worker's error is passed on. The first two tests fail on `9350df9`, and in the review's reproduction both the export and the read finish.

**What is left.** A client gives any call to a worker 300 s in all (`ANSWER_LIMIT` in `client/transport.rs`). So a load still fails if one call must read for longer, which the third test shows. By reading, so does an export whose one chunk takes over 240 s.
The cure is for a call to report its own progress. A count for the whole worker would be simpler, but one simulation's reading would then keep every hung call to that worker waiting. Neither has been tried.

**Cost.** A worker whose way to the store hangs is passed over after 240 s, and no longer 120.

**Attempt to break it.** An independent review read the fixed part for an order that could be given back for ever, and ran the tests. An order that gets its turn always writes a chunk. It found nothing. The first test lost only its mark of an expected failure.
