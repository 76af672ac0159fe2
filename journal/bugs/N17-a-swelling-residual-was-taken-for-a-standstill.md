# N17 A nonlinear run whose residual swelled for a while was taken to stand still

Status: fixed

Found by: the test of [H1](H1-the-province-stood-still.md), on a loaded machine. Who ran it is not recorded.

Tests: `crates/strategy/tests/jobs/pace.rs::a_nonlinear_run_that_gains_slowly_and_unevenly_is_left_alone_but_not_one_that_crawls_for_good`

**How it showed.** [H1](H1-the-province-stood-still.md)'s test of the coast failed in 1 of 10 runs on a loaded machine, and a few such jobs in a thousand said that they stood still. Each was certified.

**Cause.** In the three jobs that were traced the run was moving. Its residual swelled, once fortyfold over fifty laps, and then fell, as we believe while a cell left an unstable balance.
But two windows of four laps with little gain were a standstill. The new starts changed nothing, and two jobs used both, so that they were near to stepping down.

**Fix.** `crates/strategy/src/pace.rs`. The nonlinear tiers start again after two windows only if the residual has moved by less than 1% in each. Otherwise they have 25 windows.
Of 699 jobs on a loaded machine 4 were started again before, and of 706 none after. The test fails with the former patience. H1's tests are unchanged, and still fail if disputes are not settled.

**Cost.** A nonlinear run that crawls or swings for good is started again after 100 laps, for 8 before. One that stands still is started again as soon as it was.

**Attempt to break it.** An independent review read the change, and ran the reproductions of H1, K5 and G9 on it. None of 54 runs stood still, all 107 jobs ended, and every night was wet. It made no new attack.
It also read the change to `test_wells_that_can_just_be_fed_do_not_fail`, which holds the heads as before and now allows another method only after G9's start from above.

**Since then** the faces have been capped, and no balance is unstable. So `headway.rs` has taken the place of that rule: the residual must halve in 24 sweeps and 8 laps, however unevenly.
