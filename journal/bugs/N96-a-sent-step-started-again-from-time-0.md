# N96 A time step that was sent started again from the heads of time 0

Status: fixed

Found by: an independent tester of the core.

Tests: `tests/test_pasts.py::test_a_step_that_is_sent_does_not_start_again_from_the_heads_of_time_0`, `tests/test_pasts.py::test_a_step_that_is_sent_pauses_if_its_past_is_lost`

**How it showed.** With `simulate --send`, a well that the cluster's own steps supply was certified dry, 7.8 m too low. It came in 3 of about 140 random drying models.

**Cause.** A sent step was an ordinary job with a guess. So where a dry cell could be wet it gave that guess up, and its rows then start it at the store's `initial_head`.

**Fix.** A job on a sent step's model that starts from that step's past keeps to it, as any time step does (`JobRecord::starts_from_a_past`). The test fails on `dd2d9d99`.

**Cost.** None known.

**Attempt to break it.** An independent tester ran the first case again, and it passed 3 times of 3. But a sent step that loses both copies of its start goes on from time 0, where the cluster's own step pauses. In 4 runs of 4 an island was then certified 4.5 m too low, and in neither of 2 with nothing lost.
So a sent step now pauses without its past, and does not move to a twin. The second test fails without that.
Another independent tester found that this does not hold: the same case was still certified 4.5 m too low in 8 runs of 8, because nothing holds back the work of a step that should pause. With two machines of five only down for 10 s, all 10 runs were right, though in just one of them was part of the past out of reach.
