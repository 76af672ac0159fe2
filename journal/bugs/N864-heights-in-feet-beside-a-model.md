# N864 A projection's unit of height is ignored beside a model

Status: fixed

Found by: an independent test.

Tests: `tests/test_projections.py::test_heights_in_another_unit_are_refused_beside_a_model`

**How it showed.** A night's `fixed_head`, a field and starting heads on `EPSG:26910+6360`, in feet, were taken as metres beside a model on `EPSG:26910+5703`.

**Cause.** A projection's heights counted only in a store with a `top`.

**Fix.** In any store that is opened beside a model they count if it has an elevation, and none that states its own unit. Written heads state theirs.

**Cost.** A night that inherits a projection in feet, from a model whose `top` overrules it, is refused until its elevations have `units` too.
