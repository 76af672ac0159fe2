# N92 A guess that is set aside takes its islands' levels with it

Status: open

Found by: the random islands that checked the fix of [N72](N72-a-partly-dry-island-under-a-drain.md).

Tests: `tests/test_islands.py::test_an_island_stays_at_a_guess_that_the_mainland_sets_aside`

**How it showed.** Under the standard formulation, a mainland had a dry hill, and two islands had initial heads of 20 and 14 m. From a guess of 25 m the job said that it started again from above, and certified the islands at 20 and 14 m. `9350df9` left them at 25.
Any level solves their equations, so the certificate is true, but an island is [meant to stay near the guess](../../docs/python.md#islands).

**Cause.** A job sets its guess aside if [dry cells could be wet](G9-a-night-kept-yesterdays-dry-wells.md), or if its method [goes astray from it](N39-nonlinear-tiers-cycle-from-a-random-guess.md). The next run has no guess at all, so each island starts at its `initial_head`.

**Fix.** None was tried. That run would need the guess for the levels of islands alone, which the orders of a run cannot say. An island's dry slope is no longer a reason by itself (N72), but the nonlinear tiers may still go astray on one, or dry a cell of its shore: 3 of 360 random islands lost their guesses, all pinned and under the standard formulation.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
