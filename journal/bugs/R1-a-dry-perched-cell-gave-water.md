# R1 Under `PERCHED` a dry cell went on giving water

Status: fixed

Found by: the independent review of what the other reviews had not reached at `9350df9`.

Tests: `tests/test_dry_cells.py::test_a_dry_cell_pours_nothing_down_a_gap_onto_a_full_aquifer`, `tests/test_dry_cells.py::test_a_confined_layer_lifts_water_only_while_the_cell_beneath_has_some`, `tests/test_dry_cells.py::test_a_confined_layer_lifts_from_a_wet_cell_as_in_modflow`, `crates/model/tests/reach.rs::a_fall_that_fails_as_a_cell_dries_is_as_smooth_and_takes_nothing_from_a_dry_cell`

**How it showed.** Dry cells at -22,000 km poured water down a layer that is passed through, and others sent it up to a confined layer. Wet heads were 2.8 m from MODFLOW's.

**Cause.** `Term::Fall` raised a dry cell's head to the lip, so that its outflow no longer depended on it.

**Fix.** A dry cell gives no water, in one formula (`fall.rs`) that the value, the slopes, the derivatives and the leeways share. Over a full cell, a dry one counts as no lower than that cell's *top*, so it can only gain.
What a confined cell lifts is MODFLOW's while the lower cell is wet, and fails over its lowest thousandth, as a well does. The first two tests fail on 9350df9, and the review's reproduction is gone.
MODFLOW takes out a cell that dries, where we leave it nearly dry and giving what reaches it. So there the heads may still differ, as they do round a well that fails, and `modflow.solve` warns of it.

**Why the proofs still hold.** Fences need a flow that is continuous, and never rises with the other cell's head. Downwards it is `C (max(u, top) − l)` or `C (u − l)` for `l ≥ top`, and for `l < top`
it is `C (u − lip)` times a part in [0, 1] that is 1 for `u ≥ lip` and never falls with `l`. Each is continuous, never falls with `u`, and never rises with `l`. At `l = top` they meet if `lip = top`.
If not, `reach` stops short of `top`, as before. Every branch compares given numbers, and the part is computed with `Rounded`.

**Cost.** The term's last number is now minus the lower cell's thickness where it was 0. A stored model with 0 there lifts as before, until it is loaded again.

**Attempt to break it.** An independent review checked each branch of `fall.rs` against the argument above, and `reach` at `top`, and found no gap. On 800 new seeds, exact arithmetic found none of 3,605 bounds false, of which 264 were fences round a water table.
The checkers that changed state the new formula on the same dice and limits, so they are as strict. Of 100 random perched models, 41 matched MODFLOW 6.7 to 2e-3 m, two were not certified at first (one is in [G9](G9-a-night-kept-yesterdays-dry-wells.md), one needed more time),
and in 57 MODFLOW took out cells that are wet here. Started from our heads in 24 of those, it stayed there in 20. In the other four water falls through a dry cell, which MODFLOW takes out, and `modflow.solve` warned.
