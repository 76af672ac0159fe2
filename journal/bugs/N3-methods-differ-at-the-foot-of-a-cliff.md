# N3 Methods end at different solutions at the foot of a cliff

Status: fixed

Found by: the author of the fix of [H1](H1-the-province-stood-still.md).

Tests: `tests/test_several_solutions.py::test_two_methods_find_the_same_cells_dry_at_the_foot_of_the_provinces_cliffs`, `tests/test_capped_faces.py::test_two_like_wells_share_what_there_is_whichever_the_guess_favours`, `tests/test_capped_faces.py::test_a_cliff_passes_its_rain_at_the_peak_and_the_error_is_bounded`

**The fix.** [Capped faces](../capped-faces.md) leave one solution. The two methods agree to 1 mm on the coast. In the three cells below, both wells take the same: what can reach them. The rest of this page tells of the time before that.

**How it showed.** While [H1](H1-the-province-stood-still.md) was being fixed. On its window of the province, with no guess, `nonlinear-tiers` and `grid-tiers` are both certified, with heads that differ
by 5 to 11 m in a few cells of the first rows. Each leaves some cell dry that the other leaves wet. [The documents](../../docs/nonlinear.md#how-they-are-solved) promise the wet solution.

**Cause.** Under the standard formulation, a cell that stays wet on a steep slope drains those above it. So several cells change together from one solution to the next, and neither is the wetter everywhere.
No single cell of the tiers' answer has a higher root, which is all that [G9](G9-a-night-kept-yesterdays-dry-wells.md)'s rule asks.

**There need be no wettest solution.** Take three square cells in a row, with `K = 1`, their bottoms at 0 and their tops at 20. The middle one has a general head of 13, with a conductance of 10. Each of the others has a well of 30.
Beside a head `T`, a cell with a head `t` gains `2 t T (T − t) / (t + T)`, which is at most `0.344 T²`.

- The heads `(6, 10, 0)` are a solution: the boundary gives 30, the first cell gains `2 · 6 · 10 · 4 / 16 = 30`, and the last is dry. So are `(0, 10, 6)`.
- In none are both outer cells wet. If both wells had their 30, then `T = 7`, and a cell could gain 16.9 at most. A well that is failing takes `1,500 t`, and its cell gains under `26 t`, so that cell is dry.

So no solution is as wet as both of these, and the model is its own mirror image, so that nothing in it prefers one. No method can return *the* wet solution here, since there is none.
The coast looks the same. The tiers leave five or six cells dry that Newton's steps leave wet, and those leave five others dry. A guess that joined the wetter parts of both was solved to a third solution, with as many dry cells.

**An attempt that was not kept.** Methods can still be made to agree, on a solution that is no wetter. Newton's steps from above ended within 3e-10 m of each other in six runs, in 1 to 10 blocks, by `grid-tiers` and by `tiers`.
Four runs of `nonlinear-tiers` ended at three other solutions. So `Strategy::distrusts` could set aside whatever those find where any dry cell has higher water beside it. That is so every night in the province, which would then always
be solved again by Newton's steps. On the window they took 3.6 to 4.5 s, for 0.5 to 0.7, and each step waits for every block, so the main job would stop while a site is cut off.
That breaks a greater promise than it keeps, so the rule was measured in this way and not built. `--method grid-tiers` gives the same to whoever wants it, and upstream weighting has one solution. No other fix is known.

**Cost.** None.

**Attempt to break it.** An independent review worked the three cells through by hand, and the proof holds: two solutions, and none as wet as both. It does not prove that the coast has no wettest one.
Nor does it excuse a dry answer where a wetter one exists everywhere, and the review found one: [N36](N36-a-cell-over-a-well-was-certified-dry.md).

An independent tester later saw `grid-tiers` itself, in one block and with no fault, certify heads up to 2.4 m apart from run to run on one slope: in 6 of 29 runs, and 10 of 29 at `dd2d9d99`. The cause was not traced.

**An independent attempt** ([the review](../review-of-one-answer.md)) tried pits, fault blocks with barriers, and terraces, by two methods, several cuts and a guess. Heads that water reaches agreed to 1 mm.
