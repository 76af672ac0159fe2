# N73 An island with a water table may end centimetres from its initial head

Status: fixed

Found by: a test of the project's own, which was run over and over on a crowded machine. Who ran it is not recorded.

Tests: `tests/test_islands.py::test_the_default_method_leaves_the_pond_in_a_dry_valley_at_its_initial_head`, `tests/test_islands.py::test_an_island_stays_at_its_initial_head_whatever_the_guess`, `tests/test_islands.py::test_newtons_steps_leave_all_of_a_water_table_at_its_initial_head`, `tests/test_islands.py::test_a_well_may_feed_another_across_a_ridge_that_is_dry_at_the_initial_head`

**How it showed.** The first test failed on a crowded machine, with an island 1.6 mm from its initial head where it allowed 1 mm. Of 900 starved solves by `tiers`, most were within 1e-10 m, and the worst was 2 mm out.
Under a load of 200 an independent review saw 5 of 15 over 1 mm, and up to 3.4 cm. With a guess it saw no drift. Any level solves the equations there, so the certificate is true. Before [N4](N4-layered-islands-get-any-level.md) was fixed, the island was 10 m out.

**Cause.** With no guess only the pinned cell started at the level, so the first of Newton's steps had to carry the rest of the island there. A step keeps the pin only as exactly as it is solved, and the next one takes the pin from where it then is.
On a slope that leaves part of the island dry, it ended up to 39 m out.

**An earlier attempt.** Only for a job that begins in Newton's steps. The whole island starts at its level. The blocks learn that by the census which they already took of drained islands, so nothing that is stored changes.
In 200 solves on starved cores the worst was 7e-11 m out, where `dd2d9d99` had 3.5 mm in 100.

**What that left.** A job that steps down from `nonlinear-tiers` goes on from its checkpoint, and keeps the pin where that has it. With the default options, a pond in a dry valley ends 2 to 17 cm from its level nearly every time, as it did before.
A partly dry island with wells may end metres from it, by Newton's steps too. Every such certificate is true.
No fix was tried. To drop the checkpoint would cost the aquifers that Newton's steps can finish but not start, and the job cannot yet tell that a pin has drifted.

**The tests.** For a time the first test allowed such an island half a metre, and an expected failure asked the millimetre. The first asks it again, and the other is gone. The second test fails every time without the fix.

**Cost.** With no guess, a block that has part of a pinned island waits to hear from the others that do, before its first step.

**Attempt to break it.** An independent tester found that the fix, as it was first committed, holds for Newton's steps on islands with no flows. Of 248 jobs by `tiers`, `plain` and `krylov`, on pinned and drained islands in 9 blocks, under 22 kills and 24 pauses, all kept their levels to a millimetre.
The two tests passed in 18 runs of 18, 12 of them on starved cores. The first asks all that the expected failure did, and the second failed 3 times of 3 on the earlier programs.
But what is open takes only the default method. With the second test's slope reversed, or made a valley, 5 runs of 8 ended 2 to 13 cm from the initial head, where the earlier programs had 8 of 8 at 3 to 11 cm.
Of 128 random islands with wells, two that were pinned and had no guess ended 2 to 7 m from their level, where they had been 17 and 19 m out.

**What came of that.** One island that `tiers` had certified now diverged. At its level a dry ridge parts it into two ponds, each with a well, whose slopes are singular.
Once the tiers have run away, a pinned water table with flows therefore starts from above, as it did before. That island is certified again, and as before 4 m over its initial head, where its ponds meet.

**Fix.** No method keeps a level any more, so none can lose one. A solution is [surveyed](../free-levels.md), and its still water is set from the stored initial heads. The census is deleted. The first test was the expected failure.
