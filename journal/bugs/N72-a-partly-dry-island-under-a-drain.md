# N72 A partly dry island under an idle drain was lifted, or not certified

Status: fixed

Found by: an independent review of the fix of [N45](N45-an-idle-outlet-leaves-an-island-at-any-level.md).

Tests: `tests/test_islands.py::test_one_that_is_partly_dry_does_not_follow_another_guess`, `tests/test_islands.py::test_nor_does_it_if_its_wells_balance`, `tests/test_islands.py::test_a_guess_sets_no_level_under_the_standard_formulation_either`, `tests/test_islands.py::test_one_that_is_partly_dry_is_certified_though_nothing_flows_anywhere`, `tests/test_islands.py::test_one_is_at_rest_too_if_the_guess_has_even_its_dry_cells_at_its_level`, `tests/test_islands.py::test_the_trickle_from_its_dry_cells_counts_once_against_a_tolerance_that_is_named`, `tests/test_islands.py::test_rain_runs_down_its_dry_slope_to_a_well_that_stays_at_its_initial_head`

**How it showed.** An independent review of [N45](N45-an-idle-outlet-leaves-an-island-at-any-level.md) took a drained island with no flows and an initial head of 14 m, on a slope that leaves most of it dry. Both parts were regressions on that model.

- Under upstream weighting, guesses of 10, 13, 14 and 14.01 m were certified with the island's water at 20 to 21 m. `9350df9` kept each guess, and `6d137ec4` took the three that it was given to the drain, at 60 m. Under the standard formulation the one guess that was tried was kept.
- With no flows on the mainland either, four jobs of four were not certified: the residual stood at 1.0e-10, where rounding excused 8.5e-11. `9350df9` and `6d137ec4` certified all four, but with the island 5 to 46 m from its level. With `--atol 1e-9` the two that were tried are certified.

**Cause.** Sealed dry cells and their supports ([M3](M3-dry-cells-carried-the-water.md)) gave the island water, which nothing took away again. The origin of each of Newton's steps was printed, and random islands showed the rest.

1. A guess has the dry cells under their supports. The first of them is level with the pond, so their face is open, and its support filled the pond: from 13 to 14.94 m in two steps.
2. A sealed cell still passes a trickle. A step balanced that with a film of a micrometre, which passes a million times as much, and the slopes do not conserve water where it is so thin. A wave of films ran down the slope and lifted the pond to 19.9 m, since only the idle drain's seepage held it.
3. Trimming a snapshot rounded dry heads up from their supports, and so made such films too.
4. Under the standard formulation a support's level was taken for water beside the dry cell downhill. So the job started again from above, without its guess.
5. The trickle has nowhere to go on an island, so no vector near its level has a smaller residual. With no flows anywhere, the tolerance was under that.

**Fix.** In the same order (`crates/iteration/src/islands/supports.rs`, `crates/model/src/remedy/supports.rs`):

1. An island's dry cells start on their supports.
2. Newton's steps and the last resort take a row that is *at rest*, with no flows but the trickle, as solved. A drained island that balances, and whose outlets are idle, is also pinned in each step's slopes. The blocks choose its firmest wet cell by their census.
3. An island that has supports is not trimmed.
4. The head of an island's column that is dry down to its support is no reason to think that its neighbour could be wet.
5. The residuals of rows at rest are summed apart, and the default tolerance gives way to that sum as it does to rounding. The certificate shows the `atol` that came of it. No bound on rounding changes.

An island whose guess is its level throughout was already shown at rest.

Of 240 random islands, drained or pinned, with 1 to 3 layers on smooth and rough slopes, under both formulations, in 1 to 6 blocks and by each method, `dd2d9d99` certified 34 over half a metre from their levels. Now one is, which is [N92](N92-a-guess-that-is-set-aside-loses-levels.md).
With 3 s each, 187 are certified for 156. Most of the rest named a method that does not suit their cut, or that does not settle on a dry slope. `9350df9`, whose dry cells leak, certifies many of those, at times tens of metres out.
Of 120 more, drawn after the last change, 17 had been so far out, and 3 are: two by N92, and one by 0.52 m, after Newton's steps did not settle and it stepped down. Of seeds 0 to 200 of `bench/aquifers` none is certified falsely, and the three that run out of 6 s did so before.

**Attempts that failed.** One showed islands at rest only under the grid's methods. `tiers` and `plain` then certified the island 6 and 11 m too high with no guess at all, so it was undone.

**Cost.** The blocks that share an island take a census before each of Newton's steps, and not only the first. Its message has two more fields, and a tally has one (wire 5). The results of an island that has supports pack less well.
Where dry cells part an island into ponds, only one is pinned. The others keep their levels if they are at rest.

**Attempt to break it.** Before this fix, an independent review tried the island whose guess is its level. It ran 24 partly dry islands on random slopes, under both formulations and in 1 to 6 blocks, each with its level for a guess, and found nothing. The 16 with no flows kept that level in their lowest cells, to a millimetre, for 8 at `a75dfef3` and 14 on `9350df9`.
None of the 8 with rain or a loss in one cell was taken to be at rest: seven ended as at `a75dfef3`, and one with a loss ran out of its 5 s on all three builds.

After the fix, an independent tester found no false certificate, but found regressions. What follows is of the fix as it was first committed.
Of 361 random partly dry models 218 were certified, for 150 before, and none had a residual over its tolerance in rational arithmetic. Of 248 jobs on a cluster, under 22 kills and 24 pauses, all kept their levels to a millimetre.
Of 100 seeds of `bench/aquifers`, 97 were certified, as before. The new tests passed in 18 runs of 18, 12 of them on starved cores. The changed tests had their time limits raised to 60 s, from 3 and 20, and passed three times of three with the old limits too.

- The trickle now counts three times against a limit. So of 19 results that the earlier programs had stored, all were read unchanged, but `verify` rejected 6, of which 4 had the default tolerance. Three models that had met an `rtol` of 1e-11 no longer did.
- Of 128 islands with wells, 100 were certified for 92, and 7 were over half a metre from their levels for 37. But two that `tiers` had certified now fail by it. By the default method in 6 blocks, one of those was certified once in three tries, in 22 s where it had taken one.
- A pinned island on a dry slope, under the standard formulation and the default method, lost its guess in 16 runs of 16, and the job said that it started again. That is [N92](N92-a-guess-that-is-set-aside-loses-levels.md).

**What came of that.**

- The trickle had been charged to the bound on rounding, and is now kept out of it. Nothing that is stored changes. All 19 results pass `verify`, and the three models meet their `rtol` again.
  Of 88 random models 52 are certified, for 48 with the first fix, and none is over its tolerance in rational arithmetic.
- One of the two islands had rain on its dry slope, which under the standard formulation can reach its well only if it rises by 11 m. Such an island is no longer pinned, and is certified in about a second again, 7 times of 7. The other was [N73](N73-an-island-drifts-by-centimetres.md)'s.
  Of 110 islands with wells, 90 are now certified for 82 before any fix, and 7 are over half a metre from their levels for 34. Two were lost. One only needs more than its 3 s at times.
  The other is overdrawn. `tiers` by name had certified it in 4 tries of 5, and since the first fix does not; why was not traced. The default method certifies it at once. That is [N115](N115-tiers-no-longer-certify-an-overdrawn-island.md).
- The pinned island still loses its guess, since the fix of N92 was undone.
- Both tests' time limits are now 20 s. On one core beside 12 busy loops, 18 of their solves took 0.4 to 1.4 s. So the old 20 s is safe, but the old 3 s, which only kept an expected failure short, would be chancy.

Another independent tester tried these mends. Of 129 random partly dry models 75 were certified, for 43 before any fix, and none was over its tolerance in rational arithmetic; all 37 results that two earlier versions had stored passed `verify`, and the new tests passed 12 rounds of 12, four on a starved core.
Of 114 islands with wells 84 were certified, for 74, but two are worse than before any fix, as they were before these mends. One drained island with balanced wells, which the default method had certified in 3 blocks in about a second, was not certified in 7 runs of 7, of 10 to 30 s. Another is certified at its drain, 136 m above its initial head, where it had been 38 m above. Neither was traced.
