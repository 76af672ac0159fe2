# F4 Reads waited for holders that had been forgotten

Status: fixed

Found by: an independent review of what a real fleet needs, at `c3f1440b`.

Tests: `tests/test_long_rosters.py::test_a_result_is_lost_for_good_once_both_of_its_holders_are_forgotten`

With both holders of a block written off, a read still waited, and advised starting them. The lead went on counting what they had last said that they held.
The cause and the fix are those of [F1](F1-a-lead-never-forgot-retired-workers.md).

**Independent attempt.** Of five workers, one was forgotten while paused and woke, one was killed and forgotten, one drained, both of those returned, and then three were forgotten at once and returned. Every result stayed the same, none was called lost, and each next job was certified.
