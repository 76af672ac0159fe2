# N210 A file outlives a coordinator that died as it began

Status: open

Found by: the simulator, in one of 3,000 storms from seed 2,710,800,000.

Tests: `crates/simulator/tests/seeds.rs::nothing_is_left_of_a_coordinator_that_died_as_it_began`

**How it showed.** Every worker crashed and came back with an empty disk. The next coordinator lost its disk again after 0.11 s in office. Once all jobs and models had been deleted, a worker still held a blob with a number from that coordinator's time.
Nothing was lost, and no answer was wrong.

**Cause.** Not traced. Workers [delete only on a record](../deleting-on-record.md), and none came for that number. The simulator's operator did not run `delete --unclaimed`, which it does only for a doubt that it judges can never be dispelled.
So either the cluster failed to dispel one, or the simulator counts the disks otherwise than it does.
