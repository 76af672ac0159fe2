# N117 `tiers` diverged once its residual was exactly zero

Status: fixed

Found by: the author of [the capped face](../capped-faces.md), with a test of 48 aquifers of three cells each.

Tests: `tests/test_capped_faces.py::test_two_like_wells_share_what_there_is_whichever_the_guess_favours`, `tests/test_exactness.py::test_the_tiers_stay_at_an_answer_whose_residual_is_exactly_zero`

**How it showed.** `--method tiers` ended with "diverged" on a linear system of 48 dominant blocks of three rows, at the default tolerance, also at `c3f1440b`. No wrong answer was given.

**Cause.** The network cycle keeps its last correction in single precision, in a unit that follows the residual down, by at most a thousandth a sweep. With no residual left, the momentum falls by only 0.06 a sweep.
So it grew sixtyfold in that unit, and overflowed after 22 sweeps. A small system makes that many before its first snapshot.

**The fix.** The unit falls by at most twice the momentum's factor. No other cycle carries a correction between units.
