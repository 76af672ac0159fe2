# N970 One block's move made every hot standby begin again

Status: fixed

Found by: a night of real ground at full size.

Tests: `crates/simulator/src/story/scenes/standbys.rs::one_move_makes_no_other_standby_begin_again`

**How it showed.** It cost time only. 3,888 blocks were begun 8,246 times, in bursts of 250 to 300 every five seconds, at all three sites at once. Setting up and settling took 10,300 thread-seconds, beside 21,400 for all sweeps.

**Cause.** A run was under way while every block had made two rounds, and only then may it have hot standbys. A standby may take over before it has made one. Until it had, the leads dropped all the others, which then began from nothing.

**Fix.** A run that has been under way stays so.

**Cost.** None.
