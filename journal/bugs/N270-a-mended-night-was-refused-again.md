# N270 A mended night is refused again

Status: fixed

Found by: an independent test of nights on real processes.

Tests: `tests/test_mended_nights.py::test_a_mended_night_is_accepted_under_the_key_that_was_refused`

**How it showed.** A night was refused for a well outside the grid. Its store was mended in place, and the same submission was sent again under the same key.
In 21 of 47 tries it was refused again, for the well that was no longer there. Where the store had been replaced during the first try, the second was refused because the recharge "has changed".
`dea0063c` accepts it every time. No wrong answer was given, since what was read is held against the store's hashes.

**Cause.** A worker kept its head start until a client asks for the same making. The first refusal ended the submission before every worker had been asked, and withdrawing the job left those head starts.
A repeat had the same recipe, reserved dataset and asker, and so was given the old outcome.

**The fix.** Each try draws a name for its head start. It goes out with the recipe, and a making is answered from a head start only if it bears that name. So no try is given what was read before it began.
The name must not count where crashes are counted, or a night that kills its workers would be new in each try. The anticipation therefore carries a hash of the work without it.

**What it costs.** A second try under one key has no head start, since a worker takes one commission for each reserved dataset. Its run may begin on the first try's blocks, and begins again when they are pinned otherwise.
