# N96 A time step that was sent started again from the heads of time 0

Status: fixed

Found by: an independent tester of the core.

Tests: `tests/test_pasts.py::test_a_step_that_is_sent_does_not_start_again_from_the_heads_of_time_0`, `tests/test_pasts.py::test_a_step_that_is_sent_pauses_if_its_past_is_lost_and_goes_on_when_that_returns`, `tests/test_pasts.py::test_a_step_that_loses_its_checkpoint_goes_back_to_its_past`

**How it showed.** With `simulate --send`, a well that the cluster's own steps supply was certified dry, 7.8 m too low. It came in 3 of about 140 random drying models.

**Cause.** A sent step was an ordinary job with a guess. So where a dry cell could be wet it gave that guess up, and its rows then start it at the store's `initial_head`.

**Fix.** A job on a sent step's model that starts from that step's past keeps to it, as any time step does (`JobRecord::starts_from_a_past`). The test fails on `dd2d9d99`.

**Cost.** None known.

**Attempt to break it.** An independent tester ran the first case again, and it passed 3 times of 3. But a sent step that loses both copies of its start goes on from time 0, where the cluster's own step pauses. In 4 runs of 4 an island was then certified 4.5 m too low, and in neither of 2 with nothing lost.
A first mend only had the job say that it was paused, and a second tester still got the wrong answer, 8 times of 8: its test's job could never end.
Now the blocks wait for the past too, and the step does not move to a twin. The tester's step pauses. The second test judges the answer, and fails on the first mend.
A third tester's step paused without its past, 3 times of 3. But a step that keeps its past and loses both copies of its checkpoint was certified with the island at its head of time 0: 6 times of 6 if it was sent, 3 of 3 as the cluster's own step, and in none of 3 with nothing lost.
So there is now one rule for every kind of step: a block that has no other guess waits for the past. The last test fails without that. A track's order has a field for it (wire 5).

An independent tester did not break that rule. In 15 simulations with workers killed or paused and 57 that lost a checkpoint, sent or not, on water tables and with `--max-error`, the heads were those of an undisturbed run, where an earlier build was 3.5 m off or more in 3 of 3 such losses.
Twelve more did not end, in runs that also deleted newer files than the checkpoint: the seven that were looked into had paused, as the earlier build did once on losing only such files. Of 11 that lost only checkpoints none paused, though one was still running at the tester's limit of 25 s.
