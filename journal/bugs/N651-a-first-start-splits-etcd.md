# N651 A first start left the members of etcd with different tokens

Status: fixed

Found by: an independent test.

Tests: `tests/test_absent_members.py::test_one_that_cannot_write_to_its_folder_has_no_part_in_founding_etcd`

**How it showed.** One member could not create its folder. It founded an etcd with each of the others in turn, and nothing started after it was mended. With no fault, one member was left alone in 1 of 212 starts.

**Cause.** A member counted towards a majority before it had tried its folder. And both sides of a greeting spoke at once, so one could say that it had no token, and then draw one.

**Fix.** A newcomer tries its folder and its ports before it greets anybody. The side that is called listens before it speaks. A member starts with a token only once a majority hold it.

**Cost.** None. The token is still not stored before etcd starts: [the design](../founding-etcd.md) says what follows if a founder dies at that moment.
