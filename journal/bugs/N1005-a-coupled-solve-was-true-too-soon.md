# N1005 A coupled solve was true while an observation outside its window moved

Status: fixed

Found by: an independent test of [coupling](../coupling.md), before its release.

Tests: `tests/test_coupling.py::test_a_solve_is_not_true_while_an_observation_outside_the_window_moves`

**How it showed.** A well outside the window followed an observation beside it. `solve` was true after two calls, at a rate of 600 where the two agree at 381.

**Cause.** It looked only at the window's heads, though wells and observations are exchanged wherever they are.

**Fix.** It looks at the observations too.

**Cost.** They are read at each solve.

The same test wrote 0 through a pointer that showed 0, and the model's own rate came back in the next step. No comparison can see such a write, and the manual now says so.
Giving the whole array to whoever takes its pointer would instead freeze the stresses of a coupler that sets one well.
