# N105 A step down keeps a cell that the tiers dried

Status: fixed

Found by: a search of random valleys, made to check the fix of [N36](N36-a-cell-over-a-well-was-certified-dry.md).

Tests: `tests/test_several_solutions.py::test_nor_if_the_job_steps_down_from_the_tiers`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** In a valley with deep drains and cells 1,500 m thick, in nine blocks with an overlap of 17, `nonlinear-tiers` stalled and the job stepped down to `grid-tiers`.
That certified one more cell dry than it does from above, 10 m low. It did so in 2 of 2 runs at `dd2d9d99`, and in 3 of 9 since N36's fix. No other of some 600 valleys showed it.

**Cause**, by reading. Newton's steps go on from the tiers' best vector, and so keep what those had dried. But only a tally of `nonlinear-tiers` weighs N36's presumptions and makes its trials.

**Fix.** The strategy notes whether its vector has come from `nonlinear-tiers`, and under any other method doubts that as it does a guess: a dry cell beside higher water starts the job again from above.
If Newton's steps then do not settle, it goes back to the tiers. A step down that has no stored vector to inherit has come from above already.
The second test fails every time without this. The first seldom does: the fault needs the tiers to stand still, and so to store a vector, before they step down. It showed in 1 of 23 more runs of the old code, 14 m low.

**Cost.** A night of the province that steps down from a stored vector is solved once more, since it has such cells every night. One that keeps to `nonlinear-tiers` is judged as before.
A new coordinator cannot tell where an inherited run of Newton's steps came from, so it too may start again once. Making the trials at the later tallies would spare both, but those methods keep no overlap to make them in.

**Attempt to break it.** An independent tester compared the programs from just before the fix with those that have it, on 109 hilly models, 23 slopes, 24 valleys, 47 jobs on the province's coast (nearly all with tolerances that neither could meet) and three on a small province.
No regression was found. Three jobs ran out of time only with the fix, and when repeated they were certified, or failed with the old code too. Of the hilly models, 27 stepped down and started again from above; all were certified, often in two or three times as long.
Fifteen jobs lost all their workers up to three times during Newton's steps, and all were certified. A new coordinator started such a job from above again nearly every time, so one that loses coordinators faster than it solves might not end. That was not shown.
On one slope the old code left a cell dry, 2 to 6 m low, in 9 of 9 runs, and the new code started again from above every time. But Newton's steps from above themselves end up to 2.4 m apart there from run to run (6 of 29 runs, and 7 of 29 before the fix).
The strategy's test fails without the fix and passes with it. The Python test passed in 6 of 6 runs, but it is weaker than its earlier body, which demanded a certificate, and it passes without the fix too. On crowded cores its job reached the time limit in 6 of 10 runs (5 of 10 before the fix), and then no heads are compared.

With [N101](N101-a-time-step-certified-a-sound-well-as-dry.md)'s fix, this one also sent a simulation's first step back to its past after a step down. The heads were right, but N101's first test failed for the event, in 8 of 32 crowded runs. Fallen rows are now left to be lifted.
