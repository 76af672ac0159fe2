# M3 Dry cells carried the water, so wet heads were wrong by metres

Status: open

Tests: `tests/test_dry_cells.py::test_dry_gravel_does_not_drain_the_tight_rock_beneath_it`, `tests/test_dry_cells.py::test_nor_does_it_in_a_layered_model_with_a_layer_that_is_passed_through`, `tests/test_dry_cells.py::test_a_dry_ridge_of_gravel_holds_back_a_basin_of_tight_rock`

**How it showed.** Under `NEWTON`, with dry gravel over tight rock, the water table in the rock was certified at 50.3 m where MODFLOW has 79.8 m.

**Cause.** A dry cell kept a millionth of its transmissivity, which can exceed all of the rock's.

**Fix.** Where the cell beneath defines a dry cell's head, it [*seals*](../../docs/groundwater.md#dry-cells), and keeps 1e-14. The assembler decides that, for every door, and
notes it in numbers of the terms that were 0. So a model that was stored earlier is read, and keeps its old equations until it is loaded again.
The tests that are not expected to fail do fail on 9350df9, and the review's reproduction is gone.

**What is left.** A dry cell that does not seal still leaks a millionth. The error is about that times the contrast in transmissivity times the relief of the heads: 3 cm at 1e3 and 30 m. The first two cases have an expected failure.

1. *Nothing lies beneath*, as in a dry ridge of gravel beside a basin of tight rock.
2. *The standard formulation, over a confined cell.* That is the province, whose reference states the millionth. A window of it has 713 dry cells, so other equations
   would not pass the reference's check. If the reference changes, this is one line in `Cell::extent`.
3. *`PERCHED`, over a convertible cell*, by reading.

**Attempts that failed.** One small floor for every cell cures both. But on one-layer hills with no recharge, 1e-10 and 1e-14 lost every bound by `--max-error` that 1e-6 proves,
and with 1e-14 one of two hills was not solved in its 4 s: nothing else holds those heads, so a fence's trace of water moves them by metres.
Sealing over every cell broke the match with the province's reference, and lost the solution of one perched random aquifer and of one small MODFLOW model.
Those two are solved again now that a perched cell seals only over a confined one, and a face only between two that seal.

**An attempt that worked, and is not built.** Let a dry cell with nothing beneath it seal too, and gain `1e-6 · T · (bottom − h)`. It then rests at its bottom, where that carries nothing, and yet is held firmly enough for fences.
An independent review wrote this out under Newton as a `terms.npz`, with an Evapotranspiration term for the pull. The ridge's basin stood at 80.00 m, for 48.4 m now. On it and on three hills with no recharge, `--max-error 1e-3`
was proved, which sealing alone lost on all four, and every run was faster than now. The assembler does not do it yet, for want of time to settle three things. The pull is water from nowhere where a boundary lies under the cell's bottom,
and needs a line in the budget. A dry head would lie on the very line between wet and dry, for reports and for `nonlinear-tiers`. And the standard formulation, where a dry cell also shuts water out, was not tried.

**Why the proofs still hold.** Only the constant in `t = clip(h − bottom, least · thickness, thickness)` has changed. It is still positive, and both rows of a face read the same one,
so flows cancel. `Rounded` bounds the same operations. `reach` uses it only for the range in which the cell beyond is dry, and the argument for a gentle face holds for any `t > 0`.
`crates/model/tests/reach.rs` draws both floors. Leeways are only advice. `bench/residuals.py`, `bench/random_aquifers.py` and the simulator's exact arithmetic have the new rule.

**Cost.** In MODFLOW's examples `bcf2ss`, `bump`, `nwt-p02a` and `zaidel`, wet heads moved by 1.1e-4 at most, and the runs took no longer. A dry cell that seals, in a column that is dry to its base, is held only through that base.

**Attempt to break it.** An independent review drew 400 models of dry layers over tight rock, at up to 3,000 m. Under Newton all 183 that MODFLOW 6.7 finishes match it to 2e-3 m in wet cells.
Of 100 standard ones, 47 match, and in 50 MODFLOW takes out cells that are wet here. Started from our heads, it stays there in all 20 that were tried with convertible rock, and in 1 of 6 with confined rock.
The five, at up to 2.3 m, and the other 3, at 0.1 m, all lie over confined rock, as in case 2. For the perched ones see [R1](R1-a-dry-perched-cell-gave-water.md), and for exact arithmetic too.
It read `reach` and `Rounded` with both floors, and found that the proofs hold. On 600 new seeds of `bench/aquifers`, 592 were certified, as on 9350df9, though two needed more than 15 s on a loaded machine, and none falsely. The wetland's terms are unchanged.
