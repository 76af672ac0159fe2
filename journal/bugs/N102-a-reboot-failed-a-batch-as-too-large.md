# N102 A reboot failed a batch's members for good as too large

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_room.py::test_a_batch_waits_for_a_machine_that_reboots_if_it_needs_its_memory`

**How it showed.** A machine whose memory the model needed got SIGTERM. 29 to 39 of 60 members were refused as `too-large`. A crash of it failed none.

**Cause.** A lack of room was final unless some worker was down. One that drains was counted as there but not as room, and one that is drained leaves the roster.

**Fix.** A worker that is draining counts as down. And a lack of memory is waited out for a series that has had a certified member, or for a model that is derived for a series. The test fails on `dd2d9d99`. A single job on a site that has drained a machine is still refused, since the cluster cannot know that it will return.

**Cost.** A series at a site that has shrunk for good waits, and says why, until workers are added or it is cancelled.

**Attempt to break it.** An independent tester repeated the case, and 0 of 60 members failed. A batch that is begun from an earlier job while the machine is drained and away still failed all its 20 members as too large, 2 times of 2, and none after a crash. In about a dozen other reboots under a series the drain timed out, and once, under heavy load, 18 of 20 members then failed, the first for outgrowing its memory, which did not repeat.
So the job from which a batch starts now counts as one that has fitted, and the tester's batch had no failure. That is the test's second case. A lack of disk is still final, and so is one of memory for steps that a client drives, which can be run again.
A second tester ran that batch again, and none of its 20 members failed. The test's two cases passed 18 times of 18, ten of them on a shared core.
