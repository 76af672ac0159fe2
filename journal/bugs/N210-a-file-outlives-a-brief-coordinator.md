# N210 A file outlives a coordinator that died as it began

Status: fixed

Found by: the simulator, in one of 3,000 storms from seed 2,710,800,000.

Tests: `crates/simulator/tests/seeds.rs::nothing_is_left_of_a_coordinator_that_died_as_it_began`, `crates/protocol/src/host/shelf.rs::a_worker_has_known_the_store_since_its_first_reply_if_that_came_before_its_orders`

**How it showed.** Every worker crashed and came back with an empty disk. The next coordinator lost its disk again after 0.11 s in office. Once all jobs and models had been deleted, a worker still held a blob with a number from that coordinator's time.
Nothing was lost, and no answer was wrong.

**Cause.** Workers [delete only on a record](../deleting-on-record.md). What a dead coordinator left open is recorded once half of the workers have run without a stop since its time.
Five of the nine had, and the simulator's operator rightly counted on the cluster. But two of them knew that coordinator only from replies to their clients, since their lead gave them no orders for two more seconds.
A worker dated its knowledge from its first orders, so the cluster counted three.

**Fix.** A worker dates it from its first reply, if that came sooner. It has remembered that lineage all along, and would have refused a store without it. It still vouches only once it has orders.

The cause was read from a trace of the seed. Other changes to the messages have since moved the seed off the case, so the fix was not run against it, and only the second test shows it.
