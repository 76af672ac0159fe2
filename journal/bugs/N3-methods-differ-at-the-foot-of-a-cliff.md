# N3 Methods end at different solutions at the foot of a cliff

Status: open

Tests: `tests/test_several_solutions.py::test_two_methods_find_the_same_cells_dry_at_the_foot_of_the_provinces_cliffs`

**How it showed.** While [H1](H1-the-province-stood-still.md) was being fixed. On its window of the province, with no guess, `nonlinear-tiers` and `grid-tiers` are both certified, with heads that differ
by 5 to 11 m in a few cells of the first rows. Each leaves some cell dry that the other leaves wet. [The documents](../../docs/nonlinear.md#how-they-are-solved) promise the wet solution.

**Cause.** Under the standard formulation, a cell that stays wet on a steep slope drains those above it. So several cells change together from one solution to the next, and neither is the wetter everywhere.
No single cell of the tiers' answer has a higher root, which is all that [G9](G9-a-night-kept-yesterdays-dry-wells.md)'s rule asks.

**Fix.** None has been tried. Upstream weighting has one solution.

**Cost.** None.

**Attempt to break it.** Not yet made.
