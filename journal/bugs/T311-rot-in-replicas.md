# T311 Rot in the catalog's replicas was never found

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::rot_in_the_replicas_is_mended_within_two_rounds`, `tests/test_counting_copies.py::test_the_scrub_mends_a_replica_of_the_catalog`

**How it showed.** One bit rotted in each of three replicas, rounds apart. Jobs that were confirmed afterwards were gone when etcd was lost.

**Cause.** The scrub read only blobs. Changes were appended behind the bad frame, and counted as synced, though a reader stops at that frame.

**Fix.** Each round of the scrub reads the replica from the disk. One that has rotted falls back to its last sound version, and catches up like any that has missed a change. A site whose replicas lag for 10 s is shown as short of copies.

**Cost.** One read of each replica in each round. Its writes wait meanwhile.
