# K7 Twelve seeds of the simulator fail

Status: open

Tests: `crates/simulator/tests/seeds.rs::the_seeds_in_which_a_job_steps_down_or_stalls_are_clean`

**How it showed.** In `--crowd` 71000855, `tiers` diverges on a wet basin of side 5 in 7 blocks. In `--crowd` 52703080 and in 74010510, Newton's steps swing for 30 steps from a random guess, and the job outlasts its user's minute. In 74038560 the tolerance is just at the floor. The other eight are K3 and K4.

**Cause.** The brake does not catch that divergence. Newton's steps are not damped, and the check takes "stalled" and "did not settle" for two causes.

**Proposed fix.** Mend those, K3 and K4, and then sweep `--crowd --varied` over 30,000 new seeds.

`--varied` 38850 was like the first on one build between `9350df9` and this: `tiers` diverged on a wetland of side 6 in 5 blocks, with workers slowed down, and the job stepped down. It is clean on `9350df9` and on this build, and is among the test's seeds.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. Any change to the protocol's timing sends a seed down another path, so their passing proves little by itself.
