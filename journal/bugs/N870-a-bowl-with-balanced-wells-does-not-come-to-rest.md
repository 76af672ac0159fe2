# N870 A bowl with balanced wells does not come to rest

Status: fixed

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_stale_film_on_the_slopes_of_a_bowl_is_no_spring`

**How it shows.** Under upstream weighting, a bowl with a doublet was refused 7 times in 10, after 100 surveys. It came with the exact solve, and was in no release.

**Cause.** The method leaves a film of rounding on slopes that no source reaches. Those cells are not solved exactly, so they kept their heads, and to 31 digits each was a spring. That filled the bowl from 9 m to the
next ring of cells, at 9.6 m. Its anchor then carried water, the still cells were let go, and the method left another film.

**Fix.** Each block names its cells that could run into loose water and that no source reaches. They give that water nothing. 12 jobs of 12 were then certified, in 99 to 156 sweeps.
