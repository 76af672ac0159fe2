# N157 A night's recharge in mm/day was solved as m/day

Status: fixed

Found by: an independent attempt to break the readers.

Tests: `tests/test_inherited_attributes.py::test_a_night_in_other_units_than_the_stored_model_is_refused`

**Cause.** Units were compared within one store, and a night's store has no `k`.

**Fix.** A model's record keeps the units that its store stated, and a derived model has its parent's. Opening a night compares with those as it does among its own variables.

| Other designs, none built | Why not |
| --- | --- |
| Keep them in the layout's `Origin` | It is positional, and is hashed into the names of derived models |
| Keep them in each block's annex | An attribute would change the matrix's hash |
| Open the model's store for each night | It may be gone or written over, and the night would wait for it |

**Limit.** A record of format 4 or earlier has no units, so its model takes any night until it is loaded again.

**An independent attempt** at `67acd9d7` sent 20 nights, with units on `recharge`, `well_rate` or `well_x`. The four that agreed were solved, and 15 of the other 16 were refused. `mmday-1`, in one word, is not known, and so was taken on trust.
A model that `c3f1440b` had stored refused `mm/d` once it was loaded again.
