# N693 A fence waits for a lucky step

Status: fixed

Found by: the simulator, on [N66](N66-two-crowded-stories-outlast-their-limits.md)'s seed with its users 4 ms late.

Tests: `crates/strategy/tests/jobs/newton.rs::a_first_fence_that_only_luck_would_find_is_soon_sought_further_out`, `crates/simulator/tests/seeds.rs::a_crowd_on_two_slow_machines_ends_within_its_story`

**How it showed.** In `--crowd` 96658840 a wetland's job by `tiers`, with a `max_error` of 0.44, outlasted its user's patience, and was then certified. Alone it takes 31 to 37 s.

**Cause.** Neither the crowd nor the story's one fault, which came before the job began. Its fences took over thirty steps of Newton's, all at the floor, where a retrial took three.
A fence's shift comes from the centre's residual. If that was a lucky draw, only as lucky a one finds the fence, and the shift was doubled only after ten futile steps, however much room the tolerance left.

**Fix.** Round a job's first centre the shift is doubled after one futile step at the floor. If the fences then stand too far apart, the job already has a second try, and that keeps its ten.

**Cost.** The bound that is proved may be looser than luck would have made it, though never than was asked. A job that asks for nearly the least may need its second try more often.
