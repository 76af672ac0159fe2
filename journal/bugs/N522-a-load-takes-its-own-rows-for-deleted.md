# N522 A load takes its own rows for deleted

Status: fixed

Found by: the process tests, once, on an overloaded machine.

Tests: `tests/test_operating.py::test_an_upload_outlives_a_worker_that_fails_in_the_middle_of_it`

**How it showed.** The coordinator changed during a load, which ended with "the job or the model that was being read has been deleted". Nothing had been confirmed.

**Cause.** A new coordinator forgets loads under way, and the client then begins again. It did so when a site would not say where blocks go. But a worker that checks a right-hand side against its rows gets the same refusal,
and that one was passed on to the user. This is from reading, since the logs do not say which call was refused.

**Fix.** Whatever part of an upload finds something deleted, the client first asks whether its reservation still stands.

**Not shown.** The test meets that moment only by chance, and the failure was not reproduced.
