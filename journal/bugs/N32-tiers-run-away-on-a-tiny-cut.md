# N32 The tiers ran away on a cut whose patches are the whole model

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/src/story/scenes/runaways.rs::the_tiers_do_not_run_away_where_every_patch_is_the_whole_model`, `crates/iteration/tests/tiers.rs::tiny_blocks_do_not_run_away_behind_a_slow_link`

**How it showed.** In the new seeds `--crowd` 90002540 and `--sick` 92000803, a job stepped down from `tiers` to `plain`, which it did not in twelve retrials. Both jobs were certified.
Like [K7](K7-open-seeds.md)'s 71000855, each is a grid of side 5 in six or seven blocks at three sites, with an overlap of 8. The tiers ran away there in peace too.

**Cause.** The tiers rest on a share depending on nobody else's values, and in the hierarchy for networks it did. A block uses its parent's value at a coarse point that it does not hold.
That value drops out of the share if the links across the border are in the block's coarse matrix as they are, but they were thinned and softened with the rest.
So a part of the parent's answer came back to it, late by a crossing of the slow link. With the blocks kept at the solution, that loop ran away by itself. Tiny blocks are all border, so it was strongest there.

**Fix.** Links that touch such a point are neither thinned nor softened (`Border::new`). In `rehearse`, on basins of side 4 to 10 in 6 or 12 blocks with an overlap of 8, 9 of 80 had not converged in 1.5 s, with residuals up to 7e17. Now all of 160 have, those 80 among them.
The scene was an expected failure until now.

**Tried first.** Shorter steps ([K7](K7-open-seeds.md)) only hid it, and stay for other runaways. Not thinning left 8 of 40, and not softening 1 of 40.

**Cost.** In `rehearse`, one run each: a basin of 74,000 unknowns takes as long as before, and one of 295,000 and a mesh of 131,000 about 6% longer. No format changes.

**Attempt to break it.** An independent review rehearsed 120 new basins and cubes of side 3 to 11, in 3 to 12 blocks at three sites behind the test's slow link. All converged.
Both seeds are clean, as were 1,050 new ones: 600 plain, 300 `--sick` and 150 `--crowd`.
A second review only read the change, and found nothing. Each crossing is in just one of the two parts, and both are symmetric and positive by themselves.
