# D14 Under running batches a drain might never end

Status: fixed

Found by: the independent review of durability at `9350df9`.

Tests: `crates/simulator/src/story/scenes/repair.rs::a_drain_that_misses_its_first_chance_ends_though_new_results_never_stop_coming`

**How it showed.** With batches running, about one drain in three was not over after a minute, and ended when they were cancelled.

**Cause.** A worker was released only at an instant when the whole site had nothing short and nothing due in the archive.

**Fix.** It is released by its own blobs (`lead/release.rs`): each that is alive, readable or not, has been seen on two other machines that have answered since the drain began.
Datasets that are newer than any that it holds do not matter. The test fails with the lead of `9350df9` put back. In the review's reproduction ten drains took 1.8 to 2.4 s.

**Cost.** A worker's holdings name its newest dataset.

**Attempt to break it.** An independent review ran the reproduction again. At two sites, with witnesses, extracts, a nonlinear model and data of `9350df9`, it drained both leads under a batch in under 3 s, three times.
A drain did stall on a disk that hung: see [K10](K10-archive-on-a-hung-disk.md).
