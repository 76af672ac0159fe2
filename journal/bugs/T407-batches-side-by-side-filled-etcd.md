# T407 Batches side by side filled etcd

Status: fixed

Found by: an independent test of a shared cluster.

Tests: `tests/test_space_in_etcd.py::test_batches_side_by_side_keep_no_values_once_etcd_is_short_and_go_on_when_there_is_room`

**How it showed.** Forty batches that each kept a layer took etcd past its quota. Nobody could then cancel, delete or revoke.

**Cause.** Only new members asked for room. Those under way stored their values whatever was left, and they can be 5,000.

**Fix.** The coordinator keeps no member's values, nor its refusal, while etcd is short. The member's result stays, and it is read again until there is room.
A load asks again when it ends, and its layout counts towards the size of the write.
