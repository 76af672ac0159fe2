# K1 A link that turned slow or lossy made a job step down

Status: fixed

Found by: an earlier independent review, most likely. It was traced by the independent review of failures that were already known at `9350df9`. Also by the outside check of the promises (as P5).

Tests: `crates/simulator/src/story/scenes/slowness.rs::a_link_that_turns_slow_makes_no_job_step_down`, `crates/strategy/tests/jobs/pace.rs::a_snapshot_that_shows_a_great_gain_condemns_no_method`, `crates/strategy/tests/jobs/faults.rs::a_verdict_long_after_a_fault_counts_only_when_a_calm_attempt_repeats_it`, `crates/protocol/src/host/rounds.rs::a_round_takes_a_crossing_however_many_letters_are_on_their_way`, `tests/test_bad_links.py::test_links_that_turn_lossy_make_no_job_step_down`, `crates/simulator/src/story/scenes/slowness.rs::hopeless_jobs_end_behind_a_link_that_stays_slow`, `crates/simulator/src/story/scenes/slowness.rs::hopeless_jobs_end_on_a_cluster_that_is_never_idle`

**How it showed.** A basin is certified by `grid-tiers` in 0.5 s. The links between sites then become congested, or lose 3% of packets, and the same job steps down. In one run none of 88 jobs stepped down in peace, and 4 of 26 on lossy links. The check of the promises found it again, as P5.
It also saw two jobs step down just after the coordinator's disk had hung, under a load of about 210 (`coordinators`, seed 27011110).

**Cause.** A lap was a round that took the link's least ever round trip. A round needed only some letter from each source, however old. Blocks that spin while they wait inflated the cost, and the verdict was fixed at the call.

**Fix.** The judges have a clock that no slowness can hurry (`host/rounds.rs`). Each letter says how many rounds its writer had made, and a unit makes a round only on letters from writers that had come as far as itself.
So nobody has to recognise a bad link, a starved processor or a neighbouring job, and one that stays is no obstacle to a verdict. Laps and the cost of a crawl are counted in those rounds, and the snapshot must bear the crawl out.
Whether a wait for a round is a fault is measured against the job's own waits, so that a link that stays slow comes to count as calm. Everything else is [K2](K2-faults-use-up-chances.md)'s rule.

The strategy's test and the lab's failed before. The review's scene did not, on the 30 seeds that were tried at `6996431`, where earlier changes had moved its play; nor did 12 seeds of links that keep changing. With the fix, 24 and 30 seeds of them are clean.

On real processes, with three other users and links of 100 ms that lose 1%, four hopeless jobs ended by themselves in 21 to 95 s, and 18 sound ones kept their method. A fifth, which stalls under the last method left to it, is given 1,000 rounds.
It ended after 58 s on a busy cluster with links of 40 ms. On the lossy links a round took about 0.6 s, and it had not ended when its limit of 330 s ran out.

The case of the hung disk has still not been reproduced. If values were stale, the clock covers it. If units moved or rounds stopped, K2's rule does, however long before the verdict that was.

The review also proposed to try a condemned job once with no other on its workers. That was not done: it would let each hopeless job stop all the others, and neighbours can no longer hurry a verdict.

**Cost.** A byte or two in each letter (wire 4). A method that really stalls is given up later behind a slow link, in proportion to the time that news takes to cross it. A step of Newton's lasts at least three crossings.

**Attempt to break it.** An independent review ran eleven hopeless jobs at once on real processes, beside `9350df9`. They stalled, diverged, had a part at rest, or asked for less than rounding.
All ended within 45 s in peace, with a worker paused for good, with one paused for 1.5 s in every 4.5, and on a busy cluster. With a worker stopped nine tenths of the time they took up to 69 s, against 34 s, and some attempts were made five times.
In `pace.rs` the rounds that were added equal the sweeps that the tests gave before, and no assertion changed, so they are as strict.
