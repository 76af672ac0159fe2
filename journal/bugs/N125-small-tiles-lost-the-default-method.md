# N125 A nonlinear aquifer in small tiles was not solved by the nonlinear tiers

Status: fixed

Found by: `bench/regional`.

Tests: `crates/iteration/tests/hard_ground.rs::thin_soil_on_tight_rock_dries_and_fills_without_swinging`, `tests/test_regional_models.py::test_each_family_is_certified_by_the_first_method_and_its_heads_balance`

**How it showed.** 27,000 cells in 24 layers and 61 blocks were not certified in 20 s. Of 28 small steady models, 6 began with Newton's steps by `tiers`, and took 64 to 195 sweeps.

**Cause.** Tiles under 16 cells wide were not cut along the lines of any coarse grid, which multigrid on the grid needs.

**Fix.** A nonlinear layered model is always cut along such lines, and gets the overlap to reach the next. Its smallest tiles are then uneven. At first that held only from 10,000 cells on: see [N174](N174-a-small-model-in-a-few-blocks-failed.md).
