# P10 An export waits while two sites are cut apart

Status: open

Tests: `tests/test_detours.py::test_an_export_goes_round_a_cut_between_two_sites`

**How it showed.** Two sites cannot reach each other, and the user is at the third. `fetch --out x.npy` works, and `fetch --out heads.zarr` waits for as long as the cut lasts. The outside check (`sick`, seed 27010801) also saw an export wait when one worker had no route out of its site, which by reading is the same.

**Cause.** A chunk on a border between sites has one writer, which asks the other site's holders directly (`api/src/client/export.rs`).

**Proposed fix.** As for P4.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
