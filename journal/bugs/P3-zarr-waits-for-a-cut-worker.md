# P3 A load from Zarr waits for one worker that is cut off

Status: open

Tests: `tests/test_detours.py::test_a_load_from_zarr_goes_round_a_worker_that_has_no_way_out`

**How it showed.** One worker of three loses its route to the other sites. A plain job is certified. A load from Zarr, a night with `--stresses` and a batch of nights wait for as long as the cut lasts.

**Cause.** `inventories` (`api/src/client/copies.rs`) gives every quick worker of a site a part of the store to hash, and waits for all. A worker that is reached by a detour counts as well.

**Proposed fix.** Give the part of a worker that has failed to another, as `Homes::go_round_failures` does for blocks.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test shows the load.
