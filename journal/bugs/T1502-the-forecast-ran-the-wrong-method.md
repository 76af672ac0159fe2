# T1502 The forecast ran the wrong method

Status: fixed

Found by: an independent study of faults and scale.

Tests: `crates/forecast/tests/forecasts.rs::the_miniature_is_solved_by_the_method_of_the_full_size`

**How it showed.** The lab's main job, which takes about 2 s by `grid-tiers`, was forecast at five times that, by `tiers`. No job was certified on 54 machines.

**Cause.** The miniature was given an overlap of one coarse cell. The tiers of a grid need one line more, so the ladder began with the algebraic method, which was charged at the grid's prices.

**Fix.** The overlap has that line, and a miniature whose tiles are too small for it is refused. The prices are those of today's kernels.

**Cost.** `--shrink` cannot be as large as it could.
