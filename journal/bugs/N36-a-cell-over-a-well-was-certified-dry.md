# N36 A cell over a well in confined rock was certified dry, with no guess

Status: fixed

Tests: `crates/model/tests/wetting.rs::a_dry_cell_with_water_on_every_side_is_likely_to_fill_with_the_rock_beneath_it`

**How it showed.** A valley's wells took 0.9 of the most, from thin confined rock under the water table. In 2 of 24 runs with no guess, one cell was certified 143 m under its bottom, where the others had 8 m of water. It did so before [N13](N13-wells-under-a-dry-layer-do-not-settle.md)'s fix too.

**Cause.** `nonlinear-tiers` dried the cell on its way. [G9](G9-a-night-kept-yesterdays-dry-wells.md)'s trial holds the rock beneath still, and the cell has no well of its own, so it cast doubt only on a guess.

**Fix.** A cell whose head is under its bottom, with water above that on every side, now counts as a failed well does, and the job starts again from above. The test fails without that, and 80 more runs were all wet.

**Limits.** Two such cells side by side are not seen, since each has a lower side. So have the cells at the foot of a cliff, which must not start the province again every night: see [N3](N3-methods-differ-at-the-foot-of-a-cliff.md).

**Cost.** A model in which such a cell must be dry is solved twice. None of the 720 dry cells of the province's coast is one, and 17 other windows have no dry cell. The whole province was not looked at.

**Attempt to break it.** An independent review looked for cells of the province that meet the rule, since one would send the main job to `grid-tiers`. It solved every stretch, 48 cells deep, where land whose bottom is near sea level or above it
meets the edge of the box: at full size on seed 9202 and six others, and at side 2340 on seeds 8101 to 8103 and 8301. It also solved windows round the wells that take most for their ground, eight at full size and two on each small seed.
Of 186,000 dry cells in those 135 windows none meets the rule, and the nearest misses it by 4 cm. Round the wells no cell has under 25 m of water. The windows have closed sides and only the first night's stresses, so this is no proof for a whole province.
