# K2 Faults use up a job's second chances, and it gives up

Status: open

Tests: `crates/strategy/tests/jobs/faults.rs::a_centre_that_was_taken_while_a_successor_caught_up_does_not_end_the_job`, `crates/strategy/tests/jobs/faults.rs::steps_of_newtons_that_faults_spoilt_are_not_counted_as_futile`, `crates/strategy/tests/jobs/faults.rs::any_number_of_steps_may_be_ruined_by_faults`, `crates/strategy/tests/jobs/faults.rs::polishing_that_faults_interrupt_is_no_reason_to_step_down`

**How it showed.** Four counts go on running on snapshots that a fault has spoilt: the lenience for a centre, the 20 futile steps of Newton's, the 3 excuses for a ruined step, and the 3 polishings. The first is the likely cause of `bench/faults --exacting --seed 5270008`. All four were shown only at the level of the strategy.

**Cause.** `Strategy::handle_upset` tells only the supervisor and the pace.

**Proposed fix.** As for K1: any verdict from a run that was not calm starts the same method again, and spends no chance. The review's trial of ten lines made these tests pass.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
