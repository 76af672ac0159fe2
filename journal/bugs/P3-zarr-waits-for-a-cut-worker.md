# P3 A load from Zarr waits for one worker that is cut off

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_detours.py::test_a_load_from_zarr_goes_round_a_worker_that_has_no_way_out`, `tests/test_detours.py::test_a_simulation_and_a_batch_of_nights_go_round`

**How it showed.** One worker of three loses its route to the other sites. A plain job is certified. A load from Zarr, a night with `--stresses` and a batch of nights wait for as long as the cut lasts.

**Cause.** `inventories` (`client/src/copies.rs`) gives every quick worker of a site a part of the store to hash, and waits for all. It called each directly, even one that was reached only by a detour.

**Fix.** The call now reaches that worker through another, as [P4](P4-series-wait-for-a-cut.md) says. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** As for P4.

**Attempt to break it.** An independent review loaded a store 21 times while cuts, lost routes and pauses moved about ([P4](P4-series-wait-for-a-cut.md)). Each load succeeded, the slowest in 7 s.
