# N84 With two of five members of etcd lost, neither could be replaced

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_operating.py::test_so_are_two_members_of_five`

**How it showed.** `etcd --replace` removed the first, and etcd refused to add it while the second was down. `--replace` of the second was then refused, since the first was missing from etcd's list.

**Cause.** A member that was being replaced looked like a line that had been added to the file. A newcomer was also started with the file's list, which must be etcd's.

**Fix.** A majority of the file's members on etcd's list is enough, and the newcomer starts with that list. A failure names the member that is down. `cluster up` removes all the lost ones first. The test fails on `dd2d9d99`.

**Cost.** By hand, the first `--replace` still fails after 30 s, and is run again after the second.

**Attempt to break it.** An independent tester started `--replace` at the same moment for two lost members of five, and for three of seven, once each. All joined, and the cluster then solved a job with as many of the old members down.
