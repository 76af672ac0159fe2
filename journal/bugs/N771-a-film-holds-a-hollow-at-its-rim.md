# N771 A film on a plateau holds a hollow at its rim

Status: fixed

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_the_film_on_a_plateau_does_not_hold_a_hollow_at_its_rim`

**How it shows.** Three hollows lie in a flat plateau at 25 m, under upstream weighting, and the last has wells that balance. With no guess all three were certified at 25 m, for 0.49, 15.74 and 13.35 m. `verify` agreed. It came with the exact solve, and was in no release.

**Cause.** The method leaves a film of micrometres on the plateau. The survey counted the support under a dry column as a boundary that holds the film against falling. The face from the film into the hollow passed that hold on, so the pumped water seemed pinned, and was never solved.

**Fix.** A support holds nothing in the survey, since it has no water to give. Its cost was not measured.
