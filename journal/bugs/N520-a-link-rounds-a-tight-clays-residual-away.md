# N520 A link rounds a tight clay's residual away

Status: fixed

Found by: [runs 11 to 15](../ten-seconds.md#15-which-points-swing-and-in-which-tier) at full size.

Tests: `crates/iteration/tests/hard_ground.rs::a_tight_clay_under_gravel_is_not_lost_in_the_rounding_of_a_slow_link`, `crates/iteration/src/rounding.rs::in_two_bytes_every_change_is_within_half_a_step_and_a_thirtieth_of_itself`

**How it showed.** A province of two billion cells was done in 14 s but for a few blocks, which swung for another 20 to 55 s or more. The answers that were certified were right.

**Cause.** Links send changes in two bytes, with one scale for each group of values. A coarse point in a clay had links of 1e-6, and the gravel in its column 1e4. So the change of its residual was rounded to nothing,
while that of its value arrived. The tier above applied the old residual to the new value, and moved the point again in each round. Those moves were then large enough to round away the gravel's values, which kept its residuals changing.
That had always been possible between sites. It became common when long letters within a site were rounded too.

**Fix.** A thirtieth of the codes are logarithms, so every change arrives to within a thirtieth of itself, down to 1e-22 of the largest beside it. In the test, two sites take 0.78 simulated seconds, for 1.79.
At full size the job's last blocks end with the rest.

**Wrong guesses.** A loosely held coast that two middle blocks share; inertia; the cut; the order of coarse columns; levels that misfit. Three changes were taken out on those guesses, and are back.
Logging each tier's numbers at the point that moved most showed the cause in one run.

**Limit.** An aquifer that is sealed on all sides by rock 1e15 times tighter than the model's most permeable did not converge in that rehearsal, before or after.
