# O5 Adding members of etcd made a second cluster behind the same file

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_added_members.py::test_a_member_that_is_added_is_refused_and_its_sites_workers_use_the_others`, `tests/test_added_members.py::test_members_that_are_added_while_the_first_is_down_are_given_no_cluster`, `tests/test_added_members.py::test_the_doctor_finds_a_second_cluster_among_the_files_machines`

**How it showed.** Two sites with members were added to a cluster of one. There a certified job "did not exist", and `doctor` found no fault.

**Cause.** Two empty members of three are a majority, and found an etcd. A new worker gave an identity to whichever etcd answered first, and nobody compared identities.

**Fix.** An empty member asks the others first, and is refused if one is of an etcd without it. So is `--replace`, if the file names other members that etcd lacks. A worker with a new folder is refused if two members are of different etcds, and founds a cluster only once all have
answered, since a silent one may hold the true cluster. A worker that meets a member without its identity says so, where it used to advise emptying its folder. `doctor` compares the identity at each member, and of each
machine in the file. The three tests fail on `9350df9`, and the review's reproduction finds the bug gone.

**Cost.** A new cluster does not begin while one of its members of etcd is down. Processes still start in any order (promise O1), but the workers wait for the last member. A worker's first start takes up to 1.5 s longer if one hangs. `/v1/checkup` has a field more. There is still no way to add a member to a cluster of one or two.

**Attempt to break it.** An independent review started a worker with a new folder while the first of three members was paused, and again while it was dead, in case sound starts were now held up. It joined after 3.1 s and 0.3 s. It also read the three checks, and found no way round them.
