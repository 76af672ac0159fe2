# L6 Slow readers killed every worker

Status: fixed

Found by: an independent review under heavy, ordinary use, at `c3f1440b`.

Tests: `tests/test_crowds.py::test_work_goes_on_beside_waiting_clients_slow_readers_and_stalled_uploads`, `tests/test_crowds.py::test_slow_readers_of_whole_answers_are_dropped_before_the_worker_is`, `tests/test_crowds.py::test_several_requests_for_the_most_values_are_answered`, `crates/api/src/server/admission/answers.rs::the_first_answers_stay_and_the_latest_displace_those_between`

120 clients that each read 11.5 MB slowly took three workers of 1,000 MB past their memory. A route gave its turn back before its answer was sent, and nothing counted answers.
Two requests for 8 million values by zones did the same, since the search for them took some eighty bytes a value.

**Fix.** Answers are held within a budget, ranges are sent in pieces, and zones are searched half a million values at a time. [The decision](../clients-and-memory.md) has the alternatives.

**Independent attempt.** Workers of 1,000 MB got 500 unread requests at once for each of heads, maps, budgets, verifications, inspections and checkups, and 50 to 500 for jobs with edits, stresses or conductivities and for gallery models. None passed its memory. Long lists in a body did: [N196](N196-json-swelled-when-it-was-parsed.md).
