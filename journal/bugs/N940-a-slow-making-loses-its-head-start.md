# N940 A night whose forcing is slow to store begins twice

Status: fixed

Found by: [a run at full size](../where-the-time-goes.md#3-does-real-ground-fit-now-and-what-does-a-night-take).

Tests: `crates/simulator/src/story/scenes/long_work.rs::a_night_keeps_its_run_and_its_time_limit_however_long_its_review_takes`

**How it showed.** It cost time only. One warm night of three took 29 s, for 17 to 19. Its forcing took 9.2 s to make and store, beside the last night's spares. When it was then submitted, a second run was ordered, and the first was wasted.

**Cause.** That night was not traced, and our first reading was wrong: the 8 s are those for which a whole site may be silent. We found three ways to lose a run whose asker is still at work.
It was given up after 20 s or a tenth of its time limit, whatever was going on. So was its making, 20 s into a review. And a submission that was refused for a passing reason took it along.

**Fix.** The asker reminds the coordinator every 3 s, and the run lasts as long as that goes on. It outlives a refusal. Its head start counts towards the time limit with at most a tenth of that.
A request that fails as a whole, or a new coordinator, still begins again. The timeline's log now says why a run was given up.

**Cost.** One small request every 3 s. A coordinator that takes the job over counts all of the head start.
