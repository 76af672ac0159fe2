# N559 A cut between racks stopped every job, though there was a way round

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_copy_reaches_the_other_rack_through_the_one_machine_that_has_a_path`

**How it showed.** Two of the three machines in one rack lost their paths to the other rack. No job ended until the cut was mended. The fix of [T206](T206-both-copies-in-one-rack.md) brought this in.

**Cause.** A receipt needs two racks, and blobs take no detour. Once both of those machines had a blob, only the other rack was asked to take it. Holders and takers also changed turn together, so some pairs were never tried.

**Fix.** The last turns of a late copy go to other machines in the holders' rack, which then pass it on. Every holder is tried with every taker. That alone took 2 to 48 s with processes, since each turn is twice as long as the last. So where the holders report detours, workers that report none come first.

**Cost.** A block whose copy to another rack is late may get a further one in its own. A cut that no worker has noticed still costs several turns.
