# N59 A lead went back to the orders of a coordinator's earlier term

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/src/story/scenes/storage.rs::a_dead_dataset_is_not_made_again_on_the_orders_of_an_earlier_term`, `crates/simulator/tests/seeds.rs::the_orders_of_an_earlier_term_are_not_followed_again`

**How it showed.** In the new seed `--crowd` 96403823, a snapshot of a job that had ended 50 s before was stored again, and was still on the disks 90 s after the last job. Nothing was lost.

**Cause.** A lead follows the latest orders that it has heard from the worker which is coordinator. That worker had been cut off, and had taken the seat again, so those orders were of a term long past.
By them the dead snapshot was wanted. When new orders came it lay among the archive's numbers, where nothing had changed, and so nobody looked. Staging it showed that a worker likewise went back to its lead's briefing of an earlier term.

**Fix.** A lead follows only orders of the coordinator's present term, and until they come it keeps to those that it had (`lead/planning.rs`). A briefing now names its term, and is treated alike.
The first test fails without that. The seed has passed since other changes moved its timing, so no test is known to fail for want of the rule on orders alone.

**Cost.** A few bytes on the wire, in version 5.

**Attempt to break it.** An independent review looked for orders that would be ignored for ever, on real processes. It restarted all workers, and etcd with them; put etcd back to a lower revision while they were stopped; paused the coordinator of three sites
six times; and took over clusters from `9350df9` and `6d137ec4`. The next job was certified each time.
