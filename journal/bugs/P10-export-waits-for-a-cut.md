# P10 An export waits while two sites are cut apart

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_detours.py::test_an_export_goes_round_a_cut_between_two_sites`, `tests/test_detours.py::test_a_simulation_and_a_batch_of_nights_go_round`

**How it showed.** Two sites cannot reach each other, and the user is at the third. `fetch --out x.npy` works, and `fetch --out heads.zarr` waits for as long as the cut lasts. The outside check (`sick`, seed 27010801) also saw an export wait when one worker had no route out of its site, which by reading is the same.

**Cause.** A chunk on a border between sites has one writer, which asked the other site's holders directly (`client/src/export.rs`).

**Fix.** The writer's calls now go round the cut, as [P4](P4-series-wait-for-a-cut.md) says. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** As for P4.

**Attempt to break it.** An independent review exported 28 times while cuts, lost routes and pauses moved about ([P4](P4-series-wait-for-a-cut.md)). Each store had the right heads and whole seals, the slowest after 5 s.
With a cut within every site, an export sent about as much between sites as in peace.
