# N1035 Relieving one host moved every block that was away from its home

Status: fixed

Found by: the forecast's weather, and a night of real ground at full size.

Tests: `crates/simulator/src/story/scenes/standbys.rs::relieving_one_host_sends_no_blocks_to_another_that_has_just_come_back`

**How it showed.** It cost time only. Simulated, a worker paused as a night began, and the job later stood still for 3 s: 10.4 s in all, for a calm 6.4. On a fleet, three machines whose disks had hesitated went on to lose 30 to 60 blocks each.

**Cause.** Homes change in mid-run without a move, when a worker comes back or is set aside for a moment. Relief weighed the hosts by those homes, and once it had acted, every block away from home got a hot standby there.

**Fix.** Relief starts from where blocks are running, and only those that it has sent get hot standbys. That simulated night takes 7.7 s.

**Cost.** A worker that comes back in mid-job gets blocks only from stragglers, or in the next job.
