# N668 A founder of etcd that died at once left the other alone for good

Status: fixed

Found by: reading.

Tests: `tests/test_copied_members.py::test_a_founder_that_dies_before_etcds_first_write_strands_no_other`

**How it showed.** Two members agreed on a token, and one died before etcd had written anything. Started again, it waited for empty members, and the other for a majority.

**Cause.** The token was only in its memory.

**Fix.** A newcomer syncs the token before it tells of it, and takes it up again unless etcd has begun in its folder. It then counts a peer that runs etcd without a majority as holding it.

**Cost.** Two syncs at a first start. By reading, if that peer is an old member that missed the emptying, the founder starts alone, and its folder must be emptied again.
