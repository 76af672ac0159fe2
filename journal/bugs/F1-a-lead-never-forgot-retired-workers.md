# F1 A lead never forgot the workers that had retired

Status: fixed

Found by: an independent review of what a real fleet needs, at `c3f1440b`.

Tests: `crates/simulator/src/story/scenes/succession.rs::workers_that_have_left_the_roster_do_not_delay_the_next_lead`, `crates/simulator/src/story/scenes/succession.rs::a_worker_that_was_forgotten_while_it_was_paused_is_a_member_once_it_wakes`

**How it showed.** After 800 workers had joined a site of five and drained, a job took 38 s when the lead lost power, in place of 2.

**Cause.** A lead listed every worker that had ever followed it, and handed the list to its successor. The beat, the time to suspicion and the heirs' patience all grow with that list. It also went on calling each of them.

**Fix.** Whenever it reads the roster, the lead drops the workers that are not on it, and that were absent both when it asked and when it was answered. The first condition spares one that joined after the read.
The post stops probing such a peer until a frame comes from it.

**Not done.** Dropping the peer's link as well would free a few hundred bytes. But a worker that was only paused believes that its notices have arrived, and would never send its profile again. The second test holds that case.
The heirs' patience still grows with the *living* members, which is a matter of the design for large sites.
