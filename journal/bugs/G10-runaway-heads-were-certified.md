# G10 The default tolerance certified a model that has no solution

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_open_budgets.py::test_a_pumped_island_is_not_certified_at_any_datum`, `tests/test_open_budgets.py::test_a_boundary_too_stiff_for_the_budget_to_close_is_not_certified`, `tests/test_open_budgets.py::test_hills_beside_a_stiff_sea_near_the_datum_have_not_run_away`, `tests/test_open_budgets.py::test_an_aquifer_that_is_at_rest_or_barely_flows_still_is`, `tests/test_open_budgets.py::test_nor_does_it_from_a_guess_that_spreads_the_well_over_the_whole_island`

**How it showed.** A pumped island at 1,500 m was certified with heads of 2.6e9 m. A general head of conductance 1e20 was certified with 4,000 in and 800 out.

**Cause.** The tolerance gave way to a floor that grows with the vector, and with the stiffest row.

**Fix.** A tolerance that gives way makes one more demand, `Residual::closing_its_budget`. The residuals must sum to at most 1e-4 of the outer flows' sizes, unless no cell's flow is
real, which is rest. If a head is four times further from the datum than every level of the model, and over 1,000 from it, they must sum to 1e-8 of them, at rest or not. Nor is rounding blamed for such heads before the matrix has been looked at,
so a linear island is called singular and inconsistent at every datum. It only adds a demand, so no proof is touched. The first two tests fail on 9350df9, and the review's reproduction is gone.

That first refused a sound model, whose lake has a conductance of 1e15 at 1,000 m, and an existing test showed it. So the budget may also be open by what one rounding of the heads moves at the boundaries, up to 5% of the flows. At 1% that test still failed now and then: its budget is open by about 0.5%, either way.

**Each island's own budget.** The 1e-4 and the 5% are of the whole model. From a guess that spread a small well evenly over its island, `gauss-seidel` was certified. So a load now labels the cells of each [island](N4-layered-islands-get-any-level.md),
a tally sums their outer flows, and those must balance to 1e-4 of their own sizes and their own rounding (`crates/certificate/src/islands.rs`). The last test fails without that. An `aquifer.npz` refuses such an island when it is read.

**Limits.** Like any tolerance on a residual, it cannot see a source that is smaller than itself. A part that has a boundary has no budget of its own, even if that is a drain which is off. There a source may still pass that is under 1e-4
of all flows (or 5% beside so stiff a boundary) *and* within the floor, if the heads have not run away. The same goes for the islands of a model that was stored earlier.

**Cost.** A tally has three more numbers on the wire, and three for each island with flows, and no record changes. A model too stiff for its budget to close now ends as not certified, once its methods have stalled.

**Attempt to break it.** An independent review tried islands with a water table that are filled at 0.01 a day, at 1,500 and 5,000 m. 9350df9 certified heads of 1e14 m, and now none is certified, though one took 14 s to say so.
It found one sound model newly refused: hills of 36 m beside a sea at 1 m with a conductance of 1e13 were taken to have run away. Hence the 1,000, and its test.
The same coast at 1,520 m was still refused before that was allowed: one rounding of a shore cell's head moves 2 of its 400 a day.
A second review tried to pass under that 1%, at 1,500 m. Fifteen confined islands, pumped at 1 to 30 a day beside lakes of 1e10 to 1e15, were all called inconsistent. Of twelve with a water table none was certified, but they had only 3 s; two of them were given 25 s, and one was then still running.
A sound valley with a boundary of 1e11 to 1e13 was within 4e-9 m of its heads under a fixed one. At 1e14 and 1e15 it was not certified.
A third review, by reading, saw that the 5% is of the whole model, so that only the solver's own path keeps a small well on an island from passing under it. Of 48 such islands, given 4 s each, none was certified, and one is now a test.
That gap was real, and each island now has its own budget.
A fourth review gave an island two wells that differed by a thousandth, beside a mainland with rain, confined and with a water table. Neither was certified in 6 s, nor was a confined part with only a drain and a well of 0.001.
Balanced islands at 3,000 m were still certified. By reading, the budget only adds a demand.
