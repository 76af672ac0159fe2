# M3 Dry cells carried the water, so wet heads were wrong by metres

Status: open

Tests: `tests/test_dry_cells.py::test_dry_gravel_does_not_drain_the_tight_rock_beneath_it`, `tests/test_dry_cells.py::test_nor_does_it_in_a_layered_model_with_a_layer_that_is_passed_through`, `tests/test_dry_cells.py::test_a_dry_ridge_of_gravel_holds_back_a_basin_of_tight_rock`

**How it showed.** Under `NEWTON`, with dry gravel over tight rock, the water table in the rock was certified at 50.3 m where MODFLOW has 79.8 m.

**Cause.** A dry cell kept a millionth of its transmissivity, which can exceed all of the rock's.

**Fix.** Where the cell beneath defines a dry cell's head, it [*seals*](../../docs/groundwater.md#dry-cells), and keeps 1e-14. The assembler decides that, for every door, and
notes it in numbers of the terms that were 0. So a model that was stored earlier is read, and keeps its old equations until it is loaded again.
The tests that are not expected to fail do fail on 9350df9, and the review's reproduction is gone.

**What is left.** A dry cell that does not seal still leaks a millionth. The error is about that times the contrast in transmissivity times the relief of the heads: 3 cm at 1e3 and 30 m. Both cases have an expected failure.

1. *Nothing lies beneath*, as in a dry ridge of gravel beside a basin of tight rock.
2. *The standard formulation, over a confined cell.* That is the province, whose reference states the millionth. A window of it has 713 dry cells, so other equations
   would not pass the reference's check. If the reference changes, this is one line in `Cell::extent`.

**Attempts that failed.** One small floor for every cell cures both. But on one-layer hills with no recharge, 1e-10 and 1e-14 lost every bound by `--max-error` that 1e-6 proves,
and with 1e-14 one of two hills was not solved in its 4 s: nothing else holds those heads, so a fence's trace of water moves them by metres.
Sealing over every cell broke the match with the province's reference, and lost the solution of one perched random aquifer and of one small MODFLOW model.
Those two are solved again now that a perched cell seals only over a confined one, and a face only between two that seal.
Not tried: no floor at all, with a dry cell that has nothing beneath it drawn weakly up to its own bottom.

**Why the proofs still hold.** Only the constant in `t = clip(h − bottom, least · thickness, thickness)` has changed. It is still positive, and both rows of a face read the same one,
so flows cancel. `Rounded` bounds the same operations. `reach` uses it only for the range in which the cell beyond is dry, and the argument for a gentle face holds for any `t > 0`.
`crates/model/tests/reach.rs` draws both floors. Leeways are only advice. `bench/residuals.py`, `bench/random_aquifers.py` and the simulator's exact arithmetic have the new rule.

**Cost.** In MODFLOW's examples `bcf2ss`, `bump`, `nwt-p02a` and `zaidel`, wet heads moved by 1.1e-4 at most, and the runs took no longer. A dry cell that seals, in a column that is dry to its base, is held only through that base.

**Attempt to break it.** Not yet made.
