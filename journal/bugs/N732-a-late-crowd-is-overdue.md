# N732 A crowd on two slow machines is overdue after a fault

Status: open

Found by: the simulator, on `--crowd` 96658840 with its users 4 ms late.

Tests: `crates/simulator/tests/seeds.rs::a_crowd_on_two_slow_machines_ends_within_its_story`, `crates/strategy/tests/jobs/newton.rs::a_step_that_is_far_rougher_than_an_earlier_one_is_not_the_centre`, `crates/strategy/tests/jobs/newton.rs::the_second_centre_is_the_first_step_that_is_fine_enough_and_is_not_the_last`

**How it showed.** The story may take a quarter longer than its median in peace, which comes to 565 s. It takes 703 s. Given that long, it is clean, and no job outlasts its user's patience. The test passed when N693 was fixed, and has failed since that was merged with other fixes.

**Cause.** Found for the last 117 s. The one fault heals at 0.7 s, and nothing in the replay points to it. At the floor, the worst scaled row of each of Newton's steps is a draw, from 3e-11 to 5e-8.
`makes_do_with` takes whichever comes. The last job took 2.4e-8 for its centre, a step after 8e-11, so its fences stood at 9.5 where 0.4 was asked.
Its second try asks for 2e-13, eased by 1.3 a step, which no step gave. So it took all 20 steps, in 80 s, though the second would have done, and made do with the twentieth.
By reading, a bad draw there would end the job as not certified.

With its users 0 to 4 ms late, the story takes 423, 396, 452, 543 and 597 s in peace. In the storm it takes 507, 540 and 703 s, for 0, 2 and 4 ms.

**Fix.** The first try passes over a step that is far rougher than an earlier one. The second takes the first step that is fine enough, going by the first fences.
If its fences still stand too far apart, a third waits for the finest, as the second used to.

The story had already come to end in time when J11's fix changed the messages, so it does not show this fix. The strategy's two tests do. The story's limit and seed are as they were.

**What is left.** Once N761's fix had added a flag to each job's record, the story failed again: one job outlasts its user's patience. So the fix does not cover all its draws. That run was not traced, and the test is expected to fail.
After the mends of [faults-in-the-forecast.md](../faults-in-the-forecast.md) the whole story was overdue again, as at first, with a job still yielding to higher priorities. That was not traced either.
With the present lengths of messages the story ends in time, so its test must pass again, with the same seed and limit. Nothing was mended for it, and no test now shows the bug.

**The test was wrong too.** One more field in a model's record made the story overdue again, this time with its users on time. In that replay both slow machines compute for 49 s of every 50, and the one fault is a crash of 60 ms.
The last jobs take Newton's steps at the floor, whose number is luck. The test held one such draw against the median of five in peace, and one of those five (597 s, for 565) would itself have failed it.
It now sums five stories in the storm, with the users 0 to 4 ms late, against the same five in peace, with the same seed and the same factor of 1.25. So the story that is 4 ms late needs no test of its own.
An independent review found that looser, since one storm could take 800 s. So the slowest storm is now held against the slowest story in peace too.

**Cost.** A job whose bound cannot be had may seek one more pair of fences before it says so.
