# N840 The live page hid danger, showed old news as live, and lost older jobs

Status: fixed

Found by: an independent test of `3ea999a3`, in Chromium.

Tests: `tests/test_page_safety.py::test_it_says_what_status_and_doctor_say_as_machines_are_lost`, `tests/test_page_safety.py::test_it_says_what_status_says_of_a_safe_result_and_the_tolerance_that_was_certified`, `tests/test_page_safety.py::test_old_news_is_marked_wherever_one_has_scrolled_to`, `tests/test_page_safety.py::test_any_job_can_be_found_and_opens_in_view`, `tests/test_page_safety.py::test_running_jobs_show_their_limits_and_leave_the_focus_alone`, `tests/test_page_safety.py::test_a_wrong_token_is_told_so_and_a_reader_what_was_not_checked`

**How it showed.** With four of six workers dead, an unreadable result stayed a green "certified". A hung worker or a hidden tab left old figures with no warning for 10 s, and then one line that scrolled away.
A tolerance of 1.4e-6 read 1e-6. A 51st job pushed the first out of reach. A wrong token got no message, and the keyboard's focus was lost at each refresh.

**Cause.** The page never asked `/v1/survival`. It knew of failed requests, but not of the age of its data. Limits were rounded to the nearest digit, and lists were rebuilt whole.

**Fix.** `safety.js` gives each result's outlook in the words of `status`, above all else. `feeds.js` has one rule: if any answer fails or is 3 s overdue, the whole page is grey under a bar that stays in view.
`list.js` has a search and pages. Limits are rounded up, and lists are patched in place.

**Cost.** An open page asks for `/v1/survival` every 2 to 5 s, and with an operator's token for one worker's checkup every 10 s. The outlook's wording is now in JavaScript as well as Rust.

**Not done.** A job's record has no date, so the list shows its key and user instead. Workers report the blocks of one job only, and the page now says which. Events still name a worker by its address.
