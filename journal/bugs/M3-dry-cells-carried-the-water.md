# M3 Dry cells carried the water, so wet heads were wrong by metres

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_dry_cells.py::test_dry_gravel_does_not_drain_the_tight_rock_beneath_it`, `tests/test_dry_cells.py::test_nor_does_it_in_a_layered_model_with_a_layer_that_is_passed_through`, `tests/test_dry_cells.py::test_nor_does_a_top_layer_that_lies_on_confined_rock`, `tests/test_dry_cells.py::test_nor_does_a_patch_of_it`, `tests/test_dry_cells.py::test_a_dry_ridge_of_gravel_holds_back_a_basin_of_tight_rock`, `tests/test_dry_cells.py::test_so_does_one_that_is_perched_over_a_water_table`, `tests/test_dry_cells.py::test_the_error_is_bounded_in_a_dry_ridge_too`, `tests/test_dry_cells.py::test_dry_gravel_gives_no_water_to_rock_that_lies_under_the_same_cell`, `tests/test_dry_cells.py::test_roots_that_reach_under_a_dry_hill_find_no_water_there`, `tests/test_dry_cells.py::test_a_drain_that_is_switched_off_does_not_take_the_support_from_under_a_dry_hill`, `tests/test_upgrading.py::test_a_model_that_cannot_be_restored_is_left_as_it_is_and_the_cure_is_named`, `tests/test_dry_cells.py::test_a_film_of_water_on_high_ground_is_not_taken_for_divergence`, `tests/test_dry_cells.py::test_a_step_that_blows_up_beside_sealed_cells_is_given_up`, `tests/test_identity_across_sites.py::test_whether_the_top_layer_seals_does_not_depend_on_whose_partial_copy_is_asked`

**The fix.** Every dry cell seals, in the province too, and `dry_cells_seal` is ignored. [Capped faces](../capped-faces.md) has the details. The rest of this page tells of the time before that.

**How it showed.** Under `NEWTON`, with dry gravel over tight rock, the water table in the rock was certified at 50.3 m where MODFLOW has 79.8 m.

**Cause.** A dry cell kept a millionth of its transmissivity, which can exceed all of the rock's.

**Fix.** A dry cell [*seals*](../../docs/groundwater.md#dry-cells), and keeps 1e-14. One whose head nothing else defines is *supported* at its bottom, by a new term that carries nothing at rest.
The assembler decides both, for every door. A model that was stored earlier is read, and keeps its old equations until it is loaded again.
The tests of gravel and of ridges fail without it, and the review's reproduction is gone. Sealing uncovered two faults, which the last two tests hold:

- At 3,000 m the bound on the rounding of `h − bottom` exceeded a sealed film's depth, so a face's bound was infinite, and the method was said to diverge.
- A Newton step that had both blown up and stalled was forgiven for ever.

The last resort also stood still on [N6](N6-the-last-resort-stands-still-in-blocks.md)'s valley, and under load it did so without sealing too: an owner fed a well only because its neighbour's copy of it kept drying. A copy that is wetted is now held for some sweeps.

**A second fix.** A top layer on a confined one at first kept the millionth in every store without `dry_cells_seal`. Now a load samples the columns (`layered/src/contrast.rs`). If in most of them the top cell is over 100 times as transmissive
as all beneath it, the model seals, and its layout remembers that. A sheet of gravel on confined rock was certified at 48 m for 65 by `6d137ec4`, and is now right. Of some 1,400 provinces of side 48 and 100, in both geologies, none has that contrast in over 18% of its columns.
It costs a flag in the layout (wire 5; earlier layouts are read without it), and nine small windows of four more variables at a load. An edit of conductivities keeps the model's verdict.

**What is left, and why it cannot be fixed.** Where that contrast holds only in patches, a dry cell of the top layer that lies on a confined one keeps the millionth, unless the store has `dry_cells_seal`.
The error is about a millionth of the contrast in transmissivity times the relief of the heads: 3 cm at 1e3 and 30 m. MODFLOW's models, by `modflow.solve` and by `import`, and every `aquifer.npz`, always seal.

Such a store is the province, whose reference states the millionth and checks the residual to 1e-8. On a window of its coast the sealed solution misses that check at 1.5e-4.
A floor that depends on the contrast does no better. For 2 mm it would have to fall from a contrast of about 100. But 31 of the window's 712 dry cells are over 100 times as transmissive as the cell beneath, and one is 6,000 times.
So the reference demands the millionth of the very ground in which it is wrong, and no rule that looks at the ground around a cell can meet both. If the reference changes, `top_layer_leaks` goes.
The window's rows have the same hash as before, and pass its check.

A last try was to seal just the columns whose contrast is beyond any that the province has. There is no such limit. Of 384,000 random columns of the full province, over eight seeds, 11 had over 1e4 and one 87,000; at side 160 one had 128,000. The full province has about a thousand times as many columns.
Of some 180 windows of its coasts, 45 had dry cells, with contrasts of up to 7,000. Sealing them moved the heads by over 2 mm in seven, and by 7 mm in the window with that contrast.
A limit of 1e5 would therefore put the nightly job's check at risk, and still leave errors of a tenth of the relief. It was measured, and not built.
For the province's own store the stated equations and the sealed ones have different solutions, and nothing in the store says which is wanted. So no default can end this bug, and no fix that could is left to try.

**Attempts that failed.** One small floor with no support lost every bound by `--max-error` on one-layer hills with no recharge: nothing held the dry heads, so a fence's trace of water moved them by metres.
A support at the very bottom made such hills take 2 to 7 s for 0.1 under the standard formulation, whose dry cells then traded films of water. One a hundredth lower lost the bounds under Newton. So each has its own.

**Why the proofs still hold.** Only the constant in `t = clip(h − bottom, least · thickness, thickness)` has changed. It is still positive, and both rows of a face read the same one for each cell,
so flows cancel. `reach` uses it only for the range in which the cell beyond is dry, and the argument for a gentle face holds for any `t > 0`. A support is continuous and reads only its own head, so it limits no reach.
The bound on the rounding of `t` is now at most `t / 4`. The true error is under `2 ε t`, since `t` is one difference of given numbers, clipped, or one product.
`bench/residuals.py`, `bench/random_aquifers.py` and the simulator's exact arithmetic have the new rule and the new term.

**Cost.** Of seeds 0 to 600 of `bench/aquifers`, with 8 s each, 590 are certified for 595 before, and none falsely. The five had been certified by the leak, with heads from 964 m above the land to 39,000 km below it.
So had one awkward MODFLOW model, at 3,525 m, whose rain is shut in by dry cells. Such jobs now fail, and say that heads have run away where rounding would otherwise be blamed.
Of 200 models of dry layers over tight rock, MODFLOW 6.7 finishes 192. All 92 under Newton match it to 2e-3 m. Of the other 100, 45 match for 42 before, none differs for 2 before, and in 50 MODFLOW takes out cells that are wet here.
But 5 were not certified in 6 s, for 2 before, and all are models that MODFLOW finishes. Under the standard formulation a supported dry cell is not at one head, so `--max-error` may find no bound there.
A dry head with nothing beneath it now lies at the cell's bottom. The rows of a water table with nothing beneath it have one more term.

**Attempt to break it.** Before there were supports, an independent review drew 400 models of dry layers over tight rock, at up to 3,000 m. Under Newton all 183 that MODFLOW 6.7 finishes match it to 2e-3 m in wet cells.
Of 100 standard ones, 47 match, and in 50 MODFLOW takes out cells that are wet here. Started from our heads, it stays there in all 20 that were tried with convertible rock, and in 1 of 6 with confined rock.
The five, at up to 2.3 m, and the other 3, at 0.1 m, all lie over confined rock, which did not then seal. For the perched ones see [R1](R1-a-dry-perched-cell-gave-water.md), and for exact arithmetic too.
It read `reach` and `Rounded` with both floors, and found that the proofs hold. On 600 new seeds of `bench/aquifers`, 592 were certified, as on 9350df9, though two needed more than 15 s on a loaded machine, and none falsely. The wetland's terms are unchanged.

A second review **broke the support**. Where one cell lay on two, as DISU allows, the support of dry gravel fed the rock beside it through the cell above: a model at rest at 40 m was certified at up to 64.6 m.
Evapotranspiration from a cell above also drew on it. A support now lies under every outlet of its stack, and a stack with a confined cell has none. The two tests of that fail without it.
On 400 new seeds of `bench/aquifers` none was then certified falsely, and in none did supports give 1e-7 of the flows. Five were missed that had been certified, four of them with heads over 500 m above the land or far below it.
Of 300 models of dry layers against MODFLOW 6.7, none differed unless MODFLOW had taken cells out. Of the last 100, 5 differed on 9350df9. Three perched ones no longer settle: see [N34](N34-perched-ponds-do-not-settle.md).
It read `reach`, the rounding of `t` and the support, and found that the proofs hold. The checkers share no code with the solver and are as strict as before, but they have the same rule for supports, so they could not have seen this.
`drying_ss_dis_150` must now fail, where it had to differ with a warning. MODFLOW 6.7 ends it with the two rained-on cells taken out, and 9350df9 had them at 3,525 m and the rest 1.5 m out. Every case that had to match still must.

Of six models that 9350df9 stored, a confined one, one like the province and the wetland were restored by a load under their names. One of two convertible layers, one with islands and a closed matrix were refused, and still solved afterwards.
The refusal advised deleting them. It now names the cause, and a cure that loses nothing.

A third review tried the support that lies under its stack's outlets. It put a drain, a river, a general head, a well and negative recharge in the cell above a dry one, under both Newton and the standard formulation, and none drew on the support.
But a drain with no conductance counted as an outlet, and one at -9,999 m cost a dry hill its bound by `--max-error`. What can take no water now counts for nothing, and the test of that fails without it.
It read `_support` in `bench/random_aquifers.py`: it has the same rule in other code, and no limit has changed, so it is as strict. Of 139 new seeds, 130 were certified in 2 s, none falsely, and all of those also pass with the supports left out of the check.

A fourth review **broke the second fix** with partial copies. Only the copy at the site that was asked was sampled, so the same store sealed or not by who was asked, and loading it again was refused as other data.
If a copy lacks any of the sample, every site is now asked, and a process that reads the store itself tries once more. They are put together column by column, since a first mend by whole windows lost those that straddle two sites. The test of that fails without it, with a seal and without.
Models that `9350df9` and `6d137ec4` had stored were verified, and took nights and edits with their old rows. A new one kept its verdict through a restart, a night, an edit and time steps.
But an old model that would now seal cannot be restored by a load, nor its simulation be run again, under its name. That refusal advised deleting it, and now names the cause and the cure that loses nothing.
The rows of the province of side 160 have the hash that `9350df9` gives them. In the reference's province no more than 6% of the sample has that contrast, over 39 seeds at each of the sides 160, 400, 2,340 and 21,400, but 44% of one window has. Of 599 seeds at each of six sides from 8 to 48 none would seal; at 24 one has 32%.
A fifth review gave the four sampled variables chunks of four sizes, and left each site only its own, with a seal and without, and with fill values of 0. Both sites made the rows of the whole copy. A load with the other site down was not held up.
A sixth review checked the changed test of a top layer on confined rock. It has the same ground and tolerance, and its old form passes. The expected failure that is left is a new, harder case.

**An independent attempt** ([the review](../review-of-one-answer.md)) checked karst, mines and dry gravel terraces by a water balance of its own, in which every dry cell seals. Every certified answer balanced.
