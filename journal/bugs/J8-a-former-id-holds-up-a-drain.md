# J8 A machine cannot be drained after its worker has got another id

Status: open

Found by: an independent reading of the journal and the manual.

Tests: `tests/test_odd_drains.py::test_a_machine_is_drained_after_its_worker_has_got_another_id`

**How it showed.** A worker was restarted at another address, which changes its id as taking away a gateway does. `drain MACHINE` failed, for the old id.

**Cause.** A drain waits for every worker that the roster has on that machine.

**What was tried.** `drain` forgot the entries whose folder's id had since been started under another worker of that machine. A copy has the same id, so that lost data (N730), and was undone.

**What was built.** Each entry of the roster also has a hash of the machine's boot, and of the device, inode and time of creation of the folder's `blobs`. No copy has that, nor has a clone of the machine.
`drain` forgets a silent entry if a later one has the same, unless it has had another folder that is not forgotten. So the case that showed is fixed, and N730's test still passes. `test_nor_one_that_has_gone_on_with_a_copy_and_left_the_original_to_another` has it the other way round.

**Cost.** An image of a disk that takes its place under the same device number, without a reboot, passes for it. So it does under the same id.

**What is left.** A new id that comes with a reboot, or with a move of the folder, which is the test's expected failure. The first looks like a clone, and the second like a copy.
