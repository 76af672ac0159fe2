# N873 The faintest flows may leave a hollow at the wrong level

Status: fixed

Found by: the same test as [N872](N872-a-faint-boundary-leaves-a-level-to-the-guess.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_trace_of_rain_fills_a_hollow_to_the_roots_above_it`, `tests/test_levels_at_a_brink.py::test_a_faint_general_head_sets_the_level_of_a_hollow`, `tests/test_levels_at_a_brink.py::test_rain_that_is_too_faint_to_follow_is_not_certified`

**How it showed.** On N872's model, rain of 1e-18 m/d under idle evapotranspiration leaves the hollow at its `initial_head` of 8 m, where its brink is at 15. Rain of 1e-17 fills it.
With a boundary's conductance near 1e-14, the level does not depend on the guess, but is up to 0.1 m off.

**Cause.** The exact solve picks a solution by a trace of rain or loss, and that trace outweighed these flows. It counted all that idle roots ask as flow that might cancel, and had a fixed least size.
We had guessed wrongly that the rain was rounded away in assembly.

**Fix.** `levels/exact/traces.rs`. Sinks count only as far as water can come in to cancel them, and the least trace shrinks to 1e-5 of the faintest real flow. Where the solve's 31 digits cannot hold that, the job is refused.
A first try looked only at the rounding between bodies, and still certified rain of 1e-40 at the wrong level: a floor's rounding hid it.

**Cost.** A loose hollow whose only flows are that faint is not certified.
