# T1409 A new disk for etcd is not empty

Status: open

Found by: an independent test with outside programs.

Tests: none on this branch. [The voters' patch](../one-majority.md) has a fix.

**Cause.** `freewheel etcd --replace` wants an empty folder, and counts the `lost+found` of a new ext4 disk.
