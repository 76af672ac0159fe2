# N72 A partly dry island under an idle drain is lifted, or not certified

Status: open

Found by: an independent review of the fix of [N45](N45-an-idle-outlet-leaves-an-island-at-any-level.md).

Tests: `tests/test_islands.py::test_one_that_is_partly_dry_stays_at_another_guess`, `tests/test_islands.py::test_one_that_is_partly_dry_is_certified_though_nothing_flows_anywhere`, `tests/test_islands.py::test_one_is_at_rest_too_if_the_guess_has_even_its_dry_cells_at_its_level`

**How it showed.** An independent review of [N45](N45-an-idle-outlet-leaves-an-island-at-any-level.md) took a drained island with no flows and an initial head of 14 m, on a slope that leaves most of it dry. Both parts are regressions on that model.

- Under upstream weighting, guesses of 10, 13, 14 and 14.01 m were certified with the island's water at 20 to 21 m. `9350df9` kept each guess, and `6d137ec4` took the three that it was given to the drain, at 60 m. Under the standard formulation the one guess that was tried was kept.
- With no flows on the mainland either, four jobs of four were not certified: the residual stood at 1.0e-10, where rounding excused 8.5e-11. `9350df9` and `6d137ec4` certified all four, but with the island 5 to 46 m from its level. With `--atol 1e-9` the two that were tried are certified.

**Cause.** An island that is away from its initial level makes the job start again by Newton's steps. Those lift this one; why was not traced.
By reading, in the second part the trickle from sealed dry cells counts as nothing for an island at rest, but not for a certificate that only rounding can excuse.

**Fix.** Only for a guess that is the island's level throughout, also in dry cells that a support holds above it. The island is then at rest, and stays at 14 m. That test fails without the change. The rest is open.

A failed attempt showed islands at rest only under the grid's methods. The two jobs of one block were then certified, within 0.5 m, and the two of three were not. But `tiers` and `plain` then certified the island 6 and 11 m too high with no guess at all, so it was undone.

**Cost.** None known.

**Attempt to break it.** An independent review ran 24 partly dry islands on random slopes, under both formulations and in 1 to 6 blocks, each with its level for a guess, and found nothing. The 16 with no flows kept that level in their lowest cells, to a millimetre, for 8 at `a75dfef3` and 14 on `9350df9`.
None of the 8 with rain or a loss in one cell was taken to be at rest: seven ended as at `a75dfef3`, and one with a loss ran out of its 5 s on all three builds.
