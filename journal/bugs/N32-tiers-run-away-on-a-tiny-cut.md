# N32 The tiers run away on a cut whose patches are the whole model

Status: open

Tests: `crates/simulator/src/story/scenes/runaways.rs::the_tiers_do_not_run_away_where_every_patch_is_the_whole_model`

**How it showed.** In the new seeds `--crowd` 90002540 and `--sick` 92000803, a job stepped down from `tiers` to `plain`, which it did not in twelve retrials. Both jobs were certified.
Like [K7](K7-open-seeds.md)'s 71000855, each is a grid of side 5 in six or seven blocks at three sites, with an overlap of 8. The tiers run away there in peace too.

**Cause.** Not known. No patch has a ring, so each block's own problem is as ill-conditioned as the whole. In `rehearse` at one site, K7's basin reached 2e-8 in 11 sweeps with an overlap of 2, and stalled at 1e-7 with 8.

**So far.** The job starts again with its steps halved, up to three times, and a stall far from the floor after a runaway now counts as another. Both seeds then pass, and are in the suite.
But 92000803 can need all three halvings in peace, so timing may still decide whether such a job steps down.

**Proposed fix.** Narrow the overlap of a patch that would have no ring.
