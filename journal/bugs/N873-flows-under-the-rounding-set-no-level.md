# N873 The faintest flows may leave a hollow at the wrong level

Status: open

Found by: the same test as [N872](N872-a-faint-boundary-leaves-a-level-to-the-guess.md).

Tests: none.

**How it shows.** On N872's model, rain of 1e-18 m/d under idle evapotranspiration leaves the hollow at its `initial_head` of 8 m, where its brink is at 15. Rain of 1e-17 fills it.
With a boundary's conductance near 1e-14, the level does not depend on the guess, but is up to 0.1 m off.

**Cause.** Not traced. We guess that such rain is rounded away when the row is assembled.
