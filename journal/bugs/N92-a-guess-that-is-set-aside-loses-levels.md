# N92 A guess that is set aside takes its islands' levels with it

Status: fixed

Found by: the random islands that checked the fix of [N72](N72-a-partly-dry-island-under-a-drain.md).

Tests: `tests/test_islands.py::test_an_island_is_at_its_initial_head_whatever_becomes_of_the_guess`, `tests/test_islands.py::test_an_island_stays_at_its_initial_head_whatever_the_guess`

**How it showed.** Under the standard formulation, a mainland had a dry hill, and two islands had initial heads of 20 and 14 m. From a guess of 25 m the job said that it started again from above, and certified the islands at 20 and 14 m. `9350df9` left them at 25.
An independent tester found it far commoner than that: under the standard formulation and the default method, a pinned island's own dry slope cost it its guess in 16 runs of 16.
Any level solves their equations, so the certificate is true, but an island is [meant to stay near the guess](../../docs/models.md#islands).

**Cause.** A job sets its guess aside if [dry cells could be wet](G9-a-night-kept-yesterdays-dry-wells.md), or if its method [goes astray from it](N39-nonlinear-tiers-cycle-from-a-random-guess.md). The next run has no guess at all, so each island starts at its `initial_head`.

The same happens to a job that is no time step and has lost both copies of its guess, as another tester showed 3 times of 3. Nothing then knows the level.

**An earlier attempt.** One was made (`8852c1ed`) and **undone**, since it brought a worse bug: see below. In it, that run's order still names the guess, but for levels alone. Each pin is held at its guessed head, and the census starts a drained island at the head of its firmest cell. All else starts from above, as before.
A cell that the guess leaves dry gives no level. So an island whose pin is dry there, or a drained one that is all dry, still goes to its `initial_head`: to hold it so low would fail its wells.

Of 60 random islands beside a dry hill, each with a guess, 12 were certified in 2 s, before and after. The old code left 9 of those over half a metre from their guesses, by up to 15 m. Now none is 7 cm out.
The tester's pinned slopes still have the job start again, but kept their guesses to a millimetre in 6 runs of 6.

**Cost.** None, now that it is undone.

**Attempt to break it.** An independent tester compared the programs from just before the fix with those that have it, and found two regressions. Both come from a guess that has an island wet, but too low to feed its well.
A drained island with two balanced wells was certified with the pumped cell dry and the island at its drain, 47 m higher than with no guess, in 8 of 9 such runs. Before the fix none of the 9 was.
A pinned island was not certified in 6 of 6 runs, with such a guess or one of 1e30, and before the fix all 6 were. Neither needs the dry hill.
With sound guesses the fix held: 47 jobs whose workers were killed or paused just after the guess was set aside, at times all at once, kept their islands within half a metre of it.
A well that is wrongly dry is worse than a level that solves the equations, so the fix was undone, and the test is an expected failure as before.
Not tried: giving no guessed level to an island that has a pumping well, and starting once more with no levels if the job goes astray.

**Fix.** The promise was the bug: a level that follows a guess depends on what becomes of the guess. An island [stands at its initial head](../free-levels.md), whatever the guess. The test is reversed, and asks a millimetre where it asked half a metre. It solves a mainland that set its guess aside and one that did not, and `c3f1440b` fails the second.
