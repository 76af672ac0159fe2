# R5 The page drew one job's heads under another's name

Status: fixed

Found by: the independent review of what the other reviews had not reached at `9350df9`.

Tests: `tests/test_page.py::test_one_jobs_heads_are_never_drawn_under_anothers_name`, `tests/test_page.py::test_a_job_that_is_gone_is_not_replaced_by_the_newest`

**How it showed.** Choosing a layer before the next job's layout had come drew the last job's heads as "The certified result". A deleted job in the address showed the newest one.

**Cause.** The list of layers kept the old job's handler, and `chosenJob` fell back in silence.

**Fix.** `close` takes the handler away and hides the list. A job that is named is never replaced, and the page says when there is none. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, and read the page's code for another way to draw after `close`. It found none.
