# N180 Feet as rioxarray spells them were taken for metres, and gallons passed

Status: fixed

Found by: an independent attempt to break the readers, with files from other programs.

Tests: `tests/test_inherited_attributes.py::test_feet_as_rioxarray_spells_them_are_feet`, `tests/test_inherited_attributes.py::test_the_trades_own_units_are_known`, `tests/test_inherited_attributes.py::test_words_that_look_like_those_are_not`, `tests/test_inherited_attributes.py::test_units_that_the_array_itself_carries_count`

**How it showed.** rioxarray gives a State Plane grid the units "0.30480060960121924 metre". A model wholly in feet was refused, which `c3f1440b` solved, and one with `k` in metres passed.
So did wells in "gpm", "cfs", "L/s" or "acre-ft/d", recharge in "in/d" or "m/a", and pint's quantities in millimetres, beside a `k` in another unit. Each was solved as a bare number.

**Fix.** Units are compared by their sizes, with any factor. The table has the trade's own, and an array's own `units` count. See [N149](N149-stated-units-that-disagree-were-solved.md).

A night's units are [N157](N157-a-night-in-other-units-was-solved.md).
