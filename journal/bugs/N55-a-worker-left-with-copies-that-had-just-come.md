# N55 A drained worker left with copies that had come after its release

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/src/story/scenes/storage.rs::a_worker_does_not_leave_with_copies_that_came_after_its_release`, `crates/simulator/tests/seeds.rs::a_release_holds_only_for_what_the_lead_has_seen`

**How it showed.** In the new seed 96017673, a worker ended its drain while it held four blocks that only one other machine had. Nothing was lost. Had that machine died meanwhile, it would have left with the last copies.

**Cause.** Its lead released it by holdings that were empty. The copies that the lead had ordered just before were synced in the 2 ms that the release took to come.

**Fix.** A worker counts the blobs that it gains, and its holdings carry the count. A release names the count that it was given for, and the worker leaves only if that is still its own. The first test fails without that.

**Cost.** A few bytes on the wire, in version 5.

**Attempt to break it.** An independent review drained four of six machines in turn, by command and by signal, under a stream of loads and jobs, and three of five during a long job. Each drain ended within 2 s, and the last twelve results of the stream were verified.
