# N1016 Rounding was taken for a loose tolerance

Status: fixed

Found by: `bench/cascades --seeds 27013000:27014000`, on one model of the thousand.

Tests: `tests/test_cascades.py::test_a_pocket_that_a_faint_film_feeds_is_solved_for_though_all_flows_are_near_the_rounding`

**How it showed.** A confined pocket with a well of 6e-8 m³/d, which a film on a ridge feeds, was certified 1.8 cm too high. `a598f807` did the same.

**Cause.** A survey moves a head to see what holds it, and moves it further the larger the relative residual is, so as to allow for a looser tolerance.
Here all flows were so faint that the floor of rounding was 2e-4 of them. The head was moved by 100 m, the film answered enough to that, and the pocket was not solved exactly.

**Fix.** The move grows only with the residual over what the default tolerance accepts, its floor included. On the same seeds the largest error is then 0.8 mm, and 7 and 9 runs are refused, for 6 and 12.
`verify` repeats the survey by the new rule, so it may now fail a stored result of such a model whose level was out by over 0.1 mm.

**A wrong guess.** A tenfold margin for loose water changed nothing, since the doubt was already at its cap.
