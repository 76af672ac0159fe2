# N30 A store that is taken up again can mix two runs of a simulation

Status: fixed

Found by: the outside check of the promises at `ce2a59e`.

Tests: `tests/test_taking_up.py::test_a_simulation_that_begins_anew_does_not_leave_a_step_of_the_last_run_in_its_store`, `crates/layered/src/export/tests.rs::a_store_is_finished_with_a_state_or_that_is_taken_over_and_never_both`, `tests/test_taking_up.py::test_a_simulation_does_not_finish_a_store_in_which_another_run_has_taken_over_a_step`

**How it showed.** In the outside check at `ce2a59e`, `blackout` 27011215, against promises Z1 and Z2. `simulate --out X.zarr` had written its first step when a site went away. Run again, it loaded the model anew,
solved every step again and ended with 0. It named job 14515 for step 0, and the store as that job's `out`. But the store had the heads of the first run's job, 8527.
Those are certified too, and the store's attributes name them truly. Yet the store's step 1 did not go on from its step 0, and the command did not say so.

**Cause.** `Claim::open_state` (`layered/src/export/state.rs`) keeps a state that is recorded, whatever vector it is now offered. That came with [G8](G8-export-held-other-heads.md), so that a store can be taken up whose steps were deleted.

**Fix.** While the store is unfinished, another vector takes over a recorded state as it does a half-written one. A step whose job has gone is offered by nobody, and is kept.
The description is written only while every state has the vector that was read for it, and whoever opens a state then asks whether the store is finished. So of two commands that race, one gives way.
The first test fails without this. The test of G8 that demanded the old behaviour now demands only that the *same* vector keeps its record.

**Cost.** Steps that were solved again are written again. Finishing reads each state's file once more in a folder, and twice more at an object store.

**Attempt to break it.** An independent review stopped a run at its third step, had another take over the first step and fail, and ran the first again. That finished the store with the other's step, and ended with 0, which the fix had made possible.
Now a command says which vector it wrote for each step, or which job if that has gone, and the store is finished only with those. The last test failed before. If a step that was taken over has lost its job, the simulation must be solved anew.
G8's changed test is as strict on fencing, and its one reversed assertion was this bug. By reading, a store that is finished but not yet released keeps its one whole run, though a repeat has solved it anew.
A second review read `expected`, and ran its test. It stopped a run with `--here`, had a cluster's run take over the first step, and ran the first again: the store had just the three vectors that the command named.
A deleted step is held to nothing where the client takes the steps. No way was found to use that: `--here` solved every step anew, and `--send` writes no Zarr.
