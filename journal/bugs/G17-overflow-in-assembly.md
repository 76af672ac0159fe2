# G17 A value that overflows in assembly makes a job that never ends

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_odd_cells.py::test_a_value_that_overflows_is_refused_with_its_cell`, `tests/test_containment.py::test_a_job_whose_block_is_unsound_though_its_hash_is_right_ends_with_the_reason`

**How it showed.** One cell's recharge is −1.8e308, over a water table. The load succeeds. The job stays `running`, with "block 0 is damaged ... load the model again", which cannot help.

**Cause.** `Stress::check` sees the rate, and not rate times area. Rows that workers make are first checked when a job starts, and a block that fails that check is waited for.

**Fix.** A cell whose recharge, evapotranspiration or diagonal overflows is refused as it is assembled, by name (`groundwater/balance.rs`).
And a unit that cannot begin now ends its job as a panic does, with the reason (`host/task.rs`): its blobs are named by their hashes, so no other worker could do better. The separate report of such failures is gone.
The first test fails on `9350df9`. The review's reproduction is now refused at the load.

**Cost.** A job also ends, where it used to wait, if it meets a worker whose build lacks its kind. A worker's profile has one field less on the wire.

**Attempt to break it.** An independent review put the largest number in a cell's general head and its conductance, river, drain, wells, fixed head and `k`, confined and convertible. No worker died and no block was called damaged.
Most of those jobs end as diverged, without naming the cell. One well of −1.8e308 under a water table ended so after 8 s in four runs, but in one it was still under `gauss-seidel` when it was cancelled after 40 s; why was not found.
The new test is stricter than the old, which also took an ended job.
A second review ran that well ten times on one cluster, under load. Each job ended as diverged, in 9 to 20 s.
