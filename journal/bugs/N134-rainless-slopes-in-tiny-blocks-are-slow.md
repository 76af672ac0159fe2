# N134 Newton's steps often fail on rainless slopes with several layers

Status: open

Found by: `bench/one-answer`.

Tests: `tests/test_levels.py::test_newtons_steps_settle_on_rainless_slopes_with_several_layers`

**How it showed.** On about half of that bench's aquifers, `grid-tiers`, `tiers`, `plain` and `krylov` by name are not certified in 5 s, and many of those say that their steps did not settle. They failed at `c3f1440b` too.
The default method meets this where the tiles are too small for `nonlinear-tiers`. It then steps down to the last resort, and may take over ten seconds for 1,500 cells. No answer was wrong.
A layered model is now always cut to suit that method, but an `aquifer.npz` is not. Seed 9014 in two blocks was not certified in 20 s, and in one block took a second.

**Cause.** Newton's steps have no safeguard. Each cell of a column is restrained by itself, which tears the column apart, and the slopes of a pond that nothing holds are singular.

**Fix.** None. [The journal](../free-levels.md#dry-slopes) has what helped and by how much. Not tried: holding each row by its residual over a trust radius, as the local solves of `nonlinear-tiers` do.
