# N59 A lead went back to the orders of a coordinator's earlier term

Status: fixed

Tests: `crates/simulator/tests/seeds.rs::the_orders_of_an_earlier_term_are_not_followed_again`

**How it showed.** In the new seed `--crowd` 96403823, a snapshot of a job that had ended 50 s before was stored again, and was still on the disks 90 s after the last job. Nothing was lost.

**Cause.** A lead follows the latest orders that it has heard from the worker which is coordinator. That worker had been cut off, and had taken the seat again, so those orders were of a term long past.
By them the dead snapshot was wanted. When new orders came it lay among the archive's numbers, where nothing had changed, and so nobody looked.

**Fix.** A lead follows only orders of the coordinator's present term, and until they come it keeps to those that it had (`lead/planning.rs`).

**Cost.** None that was seen.

**Attempt to break it.** Not yet made.
