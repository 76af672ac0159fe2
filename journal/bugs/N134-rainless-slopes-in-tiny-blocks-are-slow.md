# N134 Newton's steps often fail on rainless slopes with several layers

Status: fixed

Found by: `bench/one-answer`.

Tests: `tests/test_levels.py::test_newtons_steps_settle_on_rainless_slopes_with_several_layers`, `tests/test_levels.py::test_tables_of_such_slopes_are_cut_to_suit_the_default_method`

**How it showed.** On about half of that bench's aquifers, `grid-tiers`, `tiers`, `plain` and `krylov` by name are not certified in 5 s, and many of those say that their steps did not settle. They failed at `c3f1440b` too.
The default method meets this where the tiles are too small for `nonlinear-tiers`. It then steps down to the last resort, and may take over ten seconds for 1,500 cells. No answer was wrong.
A layered model is now always cut to suit that method, but an `aquifer.npz` is not. Seed 9014 in two blocks was not certified in 20 s, and in one block took a second.

**Cause.** Newton's steps have no safeguard. Each cell of a column is restrained by itself, which tears the column apart, and the slopes of a pond that nothing holds are singular.

**Fix.** A nonlinear aquifer in which a grid is found is now cut to suit `nonlinear-tiers`, as a layered model is. Four such aquifers in two and five blocks were certified in 0.1 to 2.6 s, where three of four jobs on the hardest two had run out of 10 s.
One that is stored keeps its cut. A method that is named has its vector [polished](N116-a-line-of-overdrawn-wells-creeps.md), which took 5 to 15 s on these. [The journal](../free-levels.md#dry-slopes) has what was tried on the steps themselves.

**Cost.** A tiny model may get fewer blocks than were asked for. The test of a named method had 10 s, and was not strict. It now counts the restarts instead, and compares the heads.
