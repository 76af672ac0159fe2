# T318 A drain let the catalog's last replicas go

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::the_last_replicas_stay_while_the_store_is_out_of_reach`, `crates/simulator/src/story/scenes/copies.rs::a_site_that_holds_no_blocks_can_be_drained_to_its_last_machine`, `tests/test_counting_copies.py::test_no_drain_gives_0_while_etcd_does_not_answer`

**How it showed.** With etcd down, the three machines that had the replicas were retired in turn, each with status 0. etcd's disk proved lost, and no restore was possible.

**Cause.** A drain asked only about blobs. A new replica comes only from etcd, and the leaver ignored that etcd had not taken it off the roster.

**Fix.** The lead keeps a leaver until [enough](../counting-copies.md) others have its version of the catalog. The last machines of a site leave it to another site. A worker gives 0 only once it is off the roster, and otherwise says what held it up.

**Cost.** No drain ends while etcd is down.
