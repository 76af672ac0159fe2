# T1408 Behind gateways, etcd 3.7 cannot start

Status: open

Found by: reading etcd's source.

Tests: none on this branch. [The voters' patch](../one-majority.md) has a fix.

**Cause.** `freewheel etcd` passes a flag that begins with `--experimental-`, and 3.7 has dropped all of those. No real 3.7 was run.
