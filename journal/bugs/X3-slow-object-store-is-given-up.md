# X3 A slow but working object store is given up

Status: open

Tests: `tests/test_slow_stores.py::test_a_chunk_that_takes_over_two_minutes_to_come_is_read`

**How it showed.** A load whose one chunk comes steadily over 80 s fails after 60 s, with the status of bad input. An export whose PUTs take 0.1 s each, with 1,600 chunks in a block, fails after 120 s and says that a worker "gave the wrong bytes". By reading, each new try writes the same chunks again from the first.

**Cause.** `layered/src/location/bucket.rs` leaves the client's limit of 30 s on a whole request. `WRITING_LIMIT` (`api/src/server/exports.rs`) is of a whole order, whose chunks are written one after another, and the worker's own error is dropped.

**Proposed fix.** Limit silence, and not the whole. Size an order by its chunks, write several at once, and pass over those that are there.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test shows the read, under a clock that runs fast. The export has no test yet.
