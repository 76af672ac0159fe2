# N745 Some pockets with a surplus under the rounding still have any level

Status: fixed

Found by: trying variants of [N709](N709-a-pocket-with-a-faint-well-has-any-level.md).

Tests: `tests/test_budgets_of_parts.py::test_under_upstream_weighting_a_faint_surplus_fills_a_pocket_as_a_strong_one_does`

**How it shows.** With upstream weighting, N709's pocket should fill to the water outside, at 0.11 m. It was certified between −5 and 0.11 m, by the guess.

**Cause.** Its brink is then no sill, but the head of a dry cell outside, which the flood of brinks does not carry.

**Tried.** N709's fix was run on it, and does not lift it. A dry cell's head can be trusted only once it is known to be held, which the same flood is still finding out.

**By reading,** two more cases stand at the initial head: a surplus under the noise beside a well that is over it, and a pocket with a surplus in a model where another balances. The tally tells the survey only whether any does.

**Fix.** [An exact solve of the loose water](../exact-levels.md) replaces the search, and no vector is certified that it would move. It has the ledge's film and the dry cells outside in its network, so no brink need be carried. Its cost is on that page.
