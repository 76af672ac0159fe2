# J82 A restore brought back a revoked token

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_restore_that_may_lack_a_revocation_leaves_no_named_token`

**How it showed.** A token was revoked while every disk was full. After `restore --accept-loss` it worked again.

**Cause.** A revocation is a change like any other, and may be among those that are lost.

**Fix.** A restore that is not complete revokes every named token, and says so before and after. Room set aside for revocations would have covered full disks only, and not an old backup or a missing machine.

**Cost.** After such a restore every user needs a new token. Their work stays theirs, since it goes by name.
