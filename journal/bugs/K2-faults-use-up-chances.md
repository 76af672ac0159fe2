# K2 Faults used up a job's second chances, and it gave up

Status: fixed

Found by: `bench/faults` in an earlier independent review, most likely. It was traced by the independent review of failures that were already known at `9350df9`.

Tests: `crates/strategy/tests/jobs/faults.rs::a_centre_that_was_taken_while_a_successor_caught_up_does_not_end_the_job`, `crates/strategy/tests/jobs/faults.rs::steps_of_newtons_that_faults_spoilt_are_not_counted_as_futile`, `crates/strategy/tests/jobs/faults.rs::any_number_of_steps_may_be_ruined_by_faults`, `crates/strategy/tests/jobs/faults.rs::polishing_that_faults_interrupt_is_no_reason_to_step_down`, `crates/strategy/tests/jobs/ladder.rs::a_swing_that_a_fault_has_touched_does_not_shorten_the_steps`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** Four counts went on running on snapshots that a fault had spoilt: the lenience for a centre, the 20 futile steps of Newton's, the 3 excuses for a ruined step, and the 3 polishings. The first is the likely cause of `bench/faults --exacting --seed 5270008`. All four were shown only at the level of the strategy.

**Cause.** `Strategy::handle_upset` told only the supervisor and the pace.

**Fix.** One rule, in `strategy/src/calm.rs`: only an attempt that was calm from its start can fail. An attempt is all that a job does by one method, with its steps, polishings and fences. If any other ends badly, it is made again
from the best stored vector, with all its chances. Every step down and every giving up on a verdict goes through it. The excuses for Newton's steps and the supervisor's own verdict of a rewind are gone. The four tests failed before, and pass.

The same mistake was found by reading at three more places. Cells that a fault may have dried no longer send a job from `nonlinear-tiers` to Newton's steps. Trouble that a fault made no longer shortens the next attempt's patience.
And a coordinator that was itself paused does not take what it missed for calm.

A checkpoint that has lost a block is still a case of its own (`handle_spoilt_guess`). It stays lost, so no attempt from it would ever count as calm.

**Cost.** After a fault, a method that really fails does so twice before it is left. While faults come more often than an attempt lasts, such a job neither steps down nor ends, but by its time limit.

**Attempt to break it.** An independent review found that a *sound* job could be kept from ending. On a night when wells really fail, each solve that any fault or move had touched was thrown away and begun again, without limit.
One valley was solved three times with no fault staged, and four times under pauses. `nonlinear-tiers` is now excused once, and the job then comes down by Newton's steps, as it does with no fault. So two faults in two solves may still bring that about.
It also found that K7's shorter steps could be used up by a fault, and they now go through the rule. Both tests failed before. For hopeless jobs, see [K1](K1-bad-link-steps-a-job-down.md).
The deleted unit test of Newton's had two halves. That a calm step is not excused is still tested, in `newton.rs`. That excuses run out was this bug, and has no replacement: the cost above follows from it.
