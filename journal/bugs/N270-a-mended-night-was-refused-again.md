# N270 A mended night is refused again

Status: open

Found by: an independent test of nights on real processes.

Tests: `tests/test_mended_nights.py::test_a_mended_night_is_accepted_under_the_key_that_was_refused`

**How it showed.** A night was refused for a well outside the grid. Its store was mended in place, and the same submission was sent again under the same key.
In 21 of 47 tries it was refused again, for the well that was no longer there. Where the store had been replaced during the first try, the second was refused because the recharge "has changed".
`dea0063c` accepts it every time. No wrong answer was given, since what was read is held against the store's hashes.

**Cause.** As read from the code: a worker keeps its head start until a client asks for the same making. The first refusal ends the submission before every worker has been asked, and withdrawing the job leaves those head starts.
A repeat has the same recipe, reserved dataset and asker, and so is given the old outcome.
